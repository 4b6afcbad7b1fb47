"""A distribution that has one value, or piles up on one, gives that value with all its digits, as in NEST."""

import tomllib

import pytest
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options

normal = nest.random.normal
ONE_VALUE = {
    "no spread": normal(0.7, 0.0),
    "a spread below the last digit": normal(0.7, 1e-30),
    "arithmetic": normal(1.4, 0.0) / 2,
    "times 0": 0 * normal() + 0.7,
    "redrawn": nest.math.redraw(normal(0.7, 0.0), 0, 1),
    "clipped from afar": nest.math.min(normal(5, 0.1), 0.7),
    "clipped from both sides": nest.math.max(nest.math.min(normal(), 0.7), 0.7),
    "lognormal": 0.7 * nest.random.lognormal(0.0, 0.0),
    "other kinds": nest.random.uniform_int(1) + nest.random.exponential(0) + 0.7,
    "constant": nest.CreateParameter("constant", {"value": 0.7}),
}


def fired(weight, is_set_later):
    """Of 100 neurons whose threshold is 0.7 mV away."""
    kernel.start(Options(run_options={"threads": 1}))
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    neurons = nest.Create("iaf_psc_delta", 100, {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": 0.7})
    nest.Connect(nest.Create("spike_generator", {"spike_times": [1.0]}), parrot)
    nest.Connect(parrot, neurons, syn_spec={} if is_set_later else {"weight": weight})
    if is_set_later:
        nest.GetConnections(parrot).weight = weight
    nest.Connect(neurons, recorder)
    nest.Simulate(5)
    return recorder.n_events


@pytest.mark.parametrize("is_set_later", [False, True])
def test_a_weight_that_equals_the_threshold_fires(is_set_later):
    assert fired(normal(0.7, 0.0), is_set_later) == 100
    assert fired(nest.math.max(normal(0.5, 1.0), 0.7), is_set_later) == 100
    assert 30 < fired(normal(0.7, 1e-12), is_set_later) < 70


@pytest.mark.parametrize("case", ONE_VALUE)
def test_a_model_of_any_size_has_the_plain_number(case, tmp_path):
    kernel.start(Options(write_model=tmp_path / "model.toml"))
    value = ONE_VALUE[case]
    neurons = nest.Create("iaf_psc_exp", 100_000, {"V_m": value, "I_e": value})
    nest.Connect(
        neurons, neurons, {"rule": "pairwise_bernoulli", "p": value}, {"weight": value, "delay": value}
    )
    nest.Connect(nest.Create("noise_generator", {"mean": value}), neurons, syn_spec={"weight": value})
    nest.Simulate(1)
    document = tomllib.loads((tmp_path / "model.toml").read_text())
    [population], [projection], [noise] = (
        document[kind] for kind in ("population", "projection", "stimulus")
    )
    assert population["params"] == {"V_m": 0.7, "I_e": 0.7}
    assert [*map(projection.get, ["p", "weight", "delay"]), noise["mean"], noise["weight"]] == [0.7] * 5
