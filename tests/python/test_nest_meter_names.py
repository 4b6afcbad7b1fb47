"""Each multimeter gets its own samples, whatever the hash of its name."""

import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import (
    no_program_is_left,  # noqa: F401
    start,
)

MODELS = ("m112949", "m210")  # As the first and the second section, they have one key.


def test_the_names_of_these_tests_collide():
    model = spikemux.Model(1)
    model.add_population("all", 1, "iaf_psc_exp")
    for number, name in enumerate(MODELS, 1):
        model.add_recorder(f"{name}_{number}", "multimeter", "all", record_from=["V_m"])
    with pytest.raises(spikemux.InputError, match="same key"):
        spikemux.plan(model)


@pytest.mark.parametrize("between_ms", [0, 5])
def test_multimeters_whose_names_collide_keep_their_samples_apart(between_ms):
    start()
    meters = []
    for neuron, name in zip(nest.Create("iaf_psc_exp", 2), MODELS, strict=True):
        nest.CopyModel("voltmeter", name)
        meters.append(nest.Create(name))
        nest.Connect(meters[-1], neuron)
        nest.Simulate(between_ms)
    nest.Simulate(15 - 2 * between_ms)
    assert [each.events["senders"].tolist() for each in meters] == [[1] * 14, [2] * (14 - between_ms)]
