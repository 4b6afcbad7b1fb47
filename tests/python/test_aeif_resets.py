"""How often an aeif neuron fires if NEST's solver takes long steps up to its reset."""

import pytest
from known_bugs import demand, open_bug
from script_commands import run_text

MODELS = ["aeif_cond_alpha", "aeif_cond_exp", "aeif_psc_alpha", "aeif_psc_exp"]


def spikes_of(model, params, weight, folder):
    text = f"""import nest, numpy
cell = nest.Create("{model}", params={{"I_e": 1000.0}} | {params})
times = numpy.unique(numpy.random.default_rng(1).integers(5, 20_000, 1000)) / 10
drive = nest.Create("spike_generator", params={{"spike_times": times}})
nest.Connect(drive, cell, syn_spec={{"weight": {weight}}})
nest.Connect(cell, recorder := nest.Create("spike_recorder"))
nest.Simulate(2000.0)
print(recorder.n_events)
"""
    return int(run_text(text, folder=folder).stdout)


@pytest.mark.parametrize("model", MODELS)
def test_with_a_low_peak_it_has_the_exact_solutions_spikes(tmp_path, model):
    """NEST 3.11 has 307."""
    assert spikes_of(model, {"V_peak": -48.0, "a": 0.0, "b": 0.0}, 0.0, tmp_path) == 311


@open_bug(2589, "without an exponential current, it is reset only at the end of a step")
def test_without_delta_t_it_is_as_near_to_the_exact_solution_as_nest(tmp_path):
    spikes = spikes_of(MODELS[0], {"Delta_T": 0.0, "V_reset": -52.0, "b": 0.0}, 5.0, tmp_path)
    demand(1787 <= spikes <= 1833, spikes)  # NEST 3.11's, and the exact solution's
