"""What the script of a host that is gone, or that the others have evicted, still does to them."""

import signal

import pytest
import spikemux
from test_nest_frozen_hosts import wait_until
from test_nest_host_faults import START
from test_nest_hosts import EVICTING, Hosts, alone


@pytest.mark.parametrize("afterwards", ["pass", "nest.ResetKernel(), build()"], ids=["goes on", "resets"])
def test_a_first_host_that_finishes_after_its_eviction_leaves_its_successors_file_alone(afterwards, tmp_path):
    text = """
import os, sys, time
import nest

def finish_unaware(run, **_):
    "As a launcher does that was paused just before its last message."
    while not os.path.exists("../wake"):
        time.sleep(0.05)
    return run

if sys.argv[1] == "0":
    nest.runner.resume = finish_unaware
def build():
    nest.set(data_path="..", overwrite_files=True)
    recorder = nest.Create("spike_recorder", params={"record_to": "ascii"})
    nest.Connect(nest.Create("iaf_psc_exp", params={"I_e": 500.0}), recorder)

build()
nest.Simulate(1)
try:
    nest.Simulate(49)
    print(nest.Rank())
finally:
    AFTERWARDS
    nest.Simulate(0)  # It begins the file anew, also in a script that goes on after an error.
    nest.Simulate(50)
""".replace("AFTERWARDS", afterwards)
    with Hosts(tmp_path, text, 3, "--evict-after", "4", "--timeout", "12") as hosts:
        wait_until(lambda: all(each.poll() is not None for each in hosts.processes[1:]))
        file = tmp_path / "spike_recorder-1-0.dat"
        written = file.read_text()
        (tmp_path / "wake").touch()
        ends = hosts.ends()
        assert file.read_text() == written and len(written.splitlines()) == 3 + 3
        assert ends == [(3, ""), (0, "0\n"), (0, "2\n")]


def test_an_evicted_first_host_that_catches_the_error_is_not_rank_0(tmp_path):
    text = """
import os, sys, time
import nest, spikemux

def stop_when_evicted(*_, **__):
    while not os.path.exists("../wake"):
        time.sleep(0.05)
    raise spikemux.RunStopped("evicted")

if sys.argv[1] == "0":
    nest.runner.resume = stop_when_evicted
nest.Create("iaf_psc_exp")
nest.Simulate(1)
try:
    nest.Simulate(49)
except Exception:
    pass
print(nest.Rank())
"""
    with Hosts(tmp_path, text, 3, "--evict-after", "4", "--timeout", "12") as hosts:
        wait_until(lambda: all(each.poll() is not None for each in hosts.processes[1:]))
        (tmp_path / "wake").touch()
        assert hosts.ends() == [(3, ""), (0, "0\n"), (0, "2\n")]


@pytest.mark.parametrize("victim", [0, 2])
def test_the_others_go_on_if_only_a_hosts_python_is_killed_in_a_simulate(victim, tmp_path):
    text = START + "nest.Simulate(20000)\nprint(recorder.n_events)\n"
    with Hosts(tmp_path, text, 3, *EVICTING, held=True) as hosts:
        wait_until(
            lambda: any(spikemux.Run(run).status().done_step > 1000 for run in hosts.runs_left(victim))
        )
        hosts.processes[victim].kill()
        hosts.release()
        left = [end for index, end in enumerate(hosts.ends()) if index != victim]
        assert left == [(0, alone(text, tmp_path)), (0, "0\n")]
        assert not hosts.runs_left(victim)


def test_a_sigterm_of_one_hosts_python_in_a_simulate_makes_all_save_and_stop(tmp_path):
    with Hosts(tmp_path, START + "nest.Simulate(1e8)\n", 3, "--evict-after", "60", "--out", "kept") as hosts:
        runs = [spikemux.Run(folder / "kept" / "run-1") for folder in hosts.folders]
        wait_until(lambda: all(run.status().done_step > 1000 for run in runs))
        hosts.processes[2].terminate()
        assert hosts.ends() == [(3, ""), (3, ""), (-signal.SIGTERM, "")]
        assert runs[0].status().last_saved_step > 1000
