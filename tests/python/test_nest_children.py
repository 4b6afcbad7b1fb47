"""A PyNEST script's own child processes."""

import pytest
import spikemux
from script_commands import run_text

START = """
import multiprocessing, os
import nest
neurons = nest.Create("iaf_psc_exp", 2, {"I_e": 500.0})
nest.Connect(neurons, neurons, syn_spec="stdp_pl_synapse_hom")
synapses = nest.GetConnections()
nest.Simulate(50)
neurons.I_e = 600.0
nest.Simulate(50)
"""
READING = "print(neurons.V_m, synapses.weight)"


def test_a_simulate_leaves_no_child_to_wait_for(tmp_path):
    result = run_text(START + "os.waitpid(-1, os.WNOHANG)", "--threads", "1", folder=tmp_path)
    assert "ChildProcessError" in result.stderr


@pytest.mark.parametrize("end", ["", "nest.ResetKernel()"])
def test_a_worker_reads_the_values_at_its_fork_after_the_script_has_gone_on(end, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    text = f"""{START}
context = multiprocessing.get_context("fork")
later = context.Event()
context.Process(target=lambda: later.wait() and {READING}).start()
for more in range(3):
    neurons.I_e = 700.0 + more
    nest.Simulate(50)
{end}
later.set()
"""
    result = run_text(text, "--threads", "1", folder=tmp_path)
    assert result.stdout == run_text(START + READING, "--threads", "1", folder=tmp_path).stdout != "", (
        result.stderr
    )
    assert not list(tmp_path.glob("spikemux-*"))


def test_the_runs_of_earlier_trials_go_although_their_workers_live(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    text = """
import glob, multiprocessing, os
import nest
context = multiprocessing.get_context("fork")
for trial in range(4):
    nest.Create("iaf_psc_exp")
    nest.Simulate(5)
    later = context.Event()
    worker = context.Process(target=later.wait)
    worker.start()
    nest.ResetKernel()
    later.set()
    worker.join()
print(len(glob.glob(os.environ["TMPDIR"] + "/spikemux-*/run*")))
"""
    result = run_text(text, "--threads", "1", folder=tmp_path)
    assert result.stdout == "0\n", result.stderr


SPAWNING = """
import multiprocessing, sys
import nest
from nest import random

def trial(current):
    nest.ResetKernel()
    neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": current}), nest.Create("spike_recorder")
    nest.Connect(neuron, recorder)
    nest.Simulate(100)
    return nest.__name__, recorder.n_events

if __name__ == "__main__":
    nest.Create("iaf_psc_exp")
    nest.Simulate(1)
    with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
        print(pool.map_async(trial, [400.0, 500.0, 600.0], 1).get(100))
"""


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_workers_that_import_the_script_anew_get_this_nest_and_its_options(method, tmp_path):
    result = run_text(SPAWNING, "--threads", "3", "--out", "kept", arguments=[method], folder=tmp_path)
    assert result.stdout == f"{[('spikemux.nest', each) for each in (3, 6, 8)]}\n", result.stderr
    reports = [spikemux.Run(tmp_path / f"kept/run-{number}").report() for number in range(1, 5)]
    assert [each["layout"]["threads"] for each in reports] == [3] * 4


def test_such_a_worker_writes_no_model(tmp_path):
    result = run_text(SPAWNING, "--write-model", "m.toml", arguments=["spawn"], folder=tmp_path)
    assert result.returncode == 2
    assert "simulating in a spawned worker" in result.stderr


BESIDE_NEST = """
import concurrent.futures, multiprocessing, os, subprocess, sys
sys.path.insert(0, os.path.abspath("installed"))
import trial

def in_worker(depth):
    if depth == 0:
        return trial.simulate()
    context = multiprocessing.get_context(sys.argv[1])
    context.set_forkserver_preload(sys.argv[2:])
    with concurrent.futures.ProcessPoolExecutor(1, context) as pool:
        return pool.submit(in_worker, depth - 1).result()

if __name__ == "__main__":
    print(in_worker(1), in_worker(2), flush=True)
    subprocess.run([sys.executable, "-c", "import nest; print(nest.__name__)"])
"""
TRIAL = """
import nest

def simulate():
    nest.Create("iaf_psc_exp")
    nest.Simulate(1)
    return nest.__name__
"""


@pytest.mark.parametrize("start", ["spawn", "forkserver", "forkserver nest", "forkserver trial"])
def test_only_workers_get_this_nest_where_another_comes_first_on_the_path(start, tmp_path, monkeypatch):
    (tmp_path / "installed").mkdir()
    (tmp_path / "installed/nest.py").touch()
    (tmp_path / "trial.py").write_text(TRIAL)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "installed"), prepend=":")
    options = ("--threads", "1", "--out", "kept")
    result = run_text(BESIDE_NEST, *options, arguments=start.split(), folder=tmp_path)
    assert result.stdout == "spikemux.nest spikemux.nest\nnest\n", result.stderr
    assert len(list(tmp_path.glob("kept/run-*/report.json"))) == 2


def test_an_option_gives_this_nest_to_a_python_that_a_command_starts(tmp_path, monkeypatch):
    (tmp_path / "installed").mkdir()
    (tmp_path / "installed/nest.py").touch()
    (tmp_path / "trial.py").write_text(TRIAL + "print(simulate())")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "installed"), prepend=":")
    driver = "import os, sys\nfor _ in range(2): assert os.system(f'{sys.executable} trial.py') == 0"
    result = run_text(driver, "--subprocesses", "--threads", "1", "--out", "kept", folder=tmp_path)
    assert result.stdout == "spikemux.nest\n" * 2, result.stderr
    assert len(list(tmp_path.glob("kept/run-*/report.json"))) == 2
