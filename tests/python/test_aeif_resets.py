"""How often an aeif neuron fires if NEST's solver takes long steps up to its reset."""

import tarfile
from pathlib import Path

import pytest
from script_commands import python, run_text

MODELS = ["aeif_cond_alpha", "aeif_cond_exp", "aeif_psc_alpha", "aeif_psc_exp"]


def run(model, params, weight, folder):
    text = f"""import nest, numpy
cell = nest.Create("{model}", params={{"I_e": 1000.0}} | {params})
times = numpy.unique(numpy.random.default_rng(1).integers(5, 20_000, 1000)) / 10
drive = nest.Create("spike_generator", params={{"spike_times": times}})
nest.Connect(drive, cell, syn_spec={{"weight": {weight}}})
nest.Connect(cell, recorder := nest.Create("spike_recorder"))
nest.Simulate(2000.0)
print(recorder.n_events)
"""
    return run_text(text, folder=folder)


def spikes_of(*arguments):
    return int(run(*arguments).stdout)


@pytest.mark.parametrize("model", MODELS)
def test_with_a_low_peak_it_has_the_exact_solutions_spikes(tmp_path, model):
    """NEST 3.11 has 307."""
    assert spikes_of(model, {"V_peak": -48.0, "a": 0.0, "b": 0.0}, 0.0, tmp_path) == 311


FAST = {"Delta_T": 0.0, "V_reset": -52.0, "b": 0.0}


def weight_for(model):
    return 5.0 if "cond" in model else 250.0


@pytest.mark.parametrize(("model", "exact"), list(zip(MODELS, [1833, 1641, 1826, 1639], strict=True)))
def test_without_delta_t_it_has_the_exact_solutions_spikes(tmp_path, model, exact):
    """NEST 3.11 has 1787, 1590, 1792 and 1599."""
    assert spikes_of(model, FAST, weight_for(model), tmp_path) == exact


@pytest.mark.parametrize(("model", "nests"), list(zip(MODELS, [1197, 1125, 1195, 1124], strict=True)))
def test_without_delta_t_but_with_a_rest_it_has_nests_spikes(tmp_path, model, nests):
    assert spikes_of(model, FAST | {"t_ref": 0.5}, weight_for(model), tmp_path) == nests


@pytest.mark.parametrize("model", MODELS[1:3])
def test_a_neuron_whose_spikes_would_be_the_steps_of_nests_solver_is_refused(tmp_path, model):
    done = run(model, {"Delta_T": 0.0, "V_reset": -50.0}, weight_for(model), tmp_path)
    assert done.returncode != 0 and "a V_reset that is not below V_th" in done.stderr


def test_only_the_values_at_a_simulate_count(tmp_path):
    text = """import nest
cells = nest.Create("aeif_cond_exp", 2, {"Delta_T": 0.0, "V_reset": -50.0})
cells.t_ref = 1.0
nest.Simulate(1.0)
print("simulated")
cells[1].t_ref = 0.0
nest.Simulate(1.0)
"""
    done = run_text(text, folder=tmp_path)
    assert done.stdout == "simulated\n" and "a V_reset that is not below V_th" in done.stderr


def test_a_kept_script_of_0_11_0_goes_on_although_the_librarys_text_was_mended(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "data/mistakes-0.11.0/runs.tar.xz") as archive:
        archive.extractall(tmp_path)
    kept = python("-m", "spikemux.nest", "--out", "usual-script", "script.py", "1", "50", folder=tmp_path)
    anew = python("-m", "spikemux.nest", "script.py", "1", "50", folder=tmp_path)
    assert (kept.returncode, kept.stdout) == (0, anew.stdout), kept.stderr
