"""The program keeps a frozen neuron's state. The expected values are NEST 3.11's."""

import pytest
import spikemux.nest as nest
from live_scripts import assert_equals_reference, no_program_is_left, start  # noqa: F401


def test_a_frozen_glif_neuron_has_no_currents_of_spikes():
    start()
    cells = nest.Create("glif_psc", 2, {"after_spike_currents": True})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 600.0}), cells)
    cells[0].frozen = True
    nest.Simulate(50.0)
    assert list(cells[0].ASCurrents) == [0, 0] and max(cells[1].ASCurrents) < 0


def test_a_neuron_that_is_frozen_again_has_its_latest_potential():
    start()
    cells = nest.Create("iaf_psc_exp", 3, {"I_e": 600.0})
    nest.Simulate(5.0)
    cells[0].frozen = True
    cells[0].frozen = False
    nest.Simulate(2.0)
    cells.V_m = -66.0
    cells[0].frozen = True
    nest.Simulate(3.0)
    assert cells[0].V_m == -66.0 < cells[1].V_m


@pytest.mark.parametrize("model", ["aeif_psc_exp", "iaf_psc_alpha_multisynapse", "hh_psc_alpha"])
def test_no_input_is_too_large_for_a_frozen_neuron(tmp_path, model):
    start(tmp_path, processes=2)
    cells = nest.Create(model, 70, {"I_e": 900.0})
    spikes = nest.Create("spike_recorder")
    nest.Connect(cells, spikes)
    nest.Simulate(3.0)
    before, frozen = cells.V_m[::3], cells[::3]
    frozen.set(frozen=True, I_e=1e15)
    spikes.n_events = 0
    nest.Simulate(50.0)
    assert frozen.V_m == before
    assert set(spikes.events["senders"]) == set(cells.tolist()) - set(frozen.tolist())
    nest.ResetKernel()
    assert_equals_reference(tmp_path / "run-1")
