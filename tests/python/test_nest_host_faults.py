"""Faults of a script's hosts around their meetings."""

import signal
import threading
import time
from contextlib import ExitStack

import pytest
from ports import reserve_ports
from spikemux.nest.round import Caller, Desk, Round
from test_nest_hosts import EVICTING, PATIENCE_S, Hosts

START = """
import os, pathlib, signal, sys, threading, time
import nest
HOST = int(sys.argv[1])
def wait(name):
    while not os.path.exists(name):
        time.sleep(0.05)
neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": 500.0}), nest.Create("spike_recorder")
nest.Connect(neuron, recorder)
nest.Simulate(50)
"""
REST = "neuron.I_e = 600.0\nnest.Simulate(50)\nprint(nest.biological_time, recorder.n_events > 0)\n"
FIRST, OTHER = (0, "100.0 True\n"), (0, "100.0 False\n")
STRUCK_IN_THE_MEETING = """
def strike():
    pathlib.Path("../struck").touch()
    os.kill(os.getpid(), signal.{})
if HOST == 0:
    wait("../struck")
    time.sleep(0.5)
elif HOST == {}:
    threading.Timer(1.5, strike).start()
"""


def test_a_pause_of_a_waiting_host_costs_only_time(tmp_path):
    with Hosts(
        tmp_path, START + STRUCK_IN_THE_MEETING.format("SIGSTOP", 1) + REST, 2, "--timeout", "40"
    ) as hosts:
        deadline = time.monotonic() + PATIENCE_S
        while not (tmp_path / "struck").exists() and time.monotonic() < deadline:
            time.sleep(0.05)
        time.sleep(12)
        hosts.processes[1].send_signal(signal.SIGCONT)
        assert hosts.ends() == [FIRST, OTHER]


@pytest.mark.parametrize(
    ("fault", "status"),
    [
        (STRUCK_IN_THE_MEETING.format("SIGKILL", 2), -signal.SIGKILL),
        ("if HOST == 2:\n    time.sleep(1.5)\n    raise OSError('the disk is full')\n", 1),
    ],
    ids=["killed while it waits", "an error"],
)
def test_a_majority_goes_on_without_a_host_whose_script_has_ended(fault, status, tmp_path):
    with Hosts(tmp_path, START + fault + REST, 3, *EVICTING, "--timeout", "30") as hosts:
        assert hosts.ends() == [FIRST, OTHER, (status, "")]


def test_without_eviction_a_failed_script_is_named(tmp_path):
    with Hosts(
        tmp_path, START + "if HOST == 1:\n    time.sleep(2)\n    1 / 0\n" + REST, 2, "--timeout", "30"
    ) as hosts:
        assert hosts.ends() == [(3, ""), (1, "")]
        assert "script on host 1" in hosts.errors[0]


def test_a_majority_goes_on_without_a_host_that_dies_between_the_meeting_and_the_run(tmp_path):
    fault = (
        "if HOST == 2:\n    sys.addaudithook(lambda event, _: event == 'subprocess.Popen' and os._exit(9))\n"
    )
    with Hosts(tmp_path, START + fault + REST, 3, "--evict-after", "2", "--timeout", "6") as hosts:
        assert hosts.ends() == [FIRST, OTHER, (9, "")]


def test_after_an_outage_the_others_get_time_to_link_again():
    with ExitStack() as stack:
        first = f"127.0.0.1:{reserve_ports(1, stack)}"
        own = Round(1, {0: first, 1: "", 2: ""}, b"the secret of this test", PATIENCE_S)
        desk = Desk(own)

        def come(index):
            caller = Caller(own, index)
            caller.request(["meet", "here"])
            caller.close()

        comers = [threading.Timer(after_s, come, [index]) for index, after_s in [(1, 4.2), (2, 4.8)]]
        for each in comers:
            each.start()
        present = desk.gather(4, lambda _: False, lambda others: len(others) > 0)
        desk.close(["go"], [1, 2], PATIENCE_S)
        for each in comers:
            each.join()
        assert sorted(present) == [1, 2]


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_new_first_host_takes_over_its_predecessors_file_but_no_other(is_shared, tmp_path):
    own_file = (
        "" if is_shared else "if HOST == 1:\n    open('spike_recorder-3-0.dat', 'w').write('precious')\n"
    )
    text = f"""{START}
nest.data_path = "{".." if is_shared else "."}"
file = nest.Create("spike_recorder", params={{"record_to": "ascii"}})
nest.Connect(neuron, file)
{own_file}nest.Simulate(20000)
if HOST == 1:
    print(len(open(file.filenames[0]).readlines()) - 3 == file.n_events > 1000)
"""
    with Hosts(tmp_path, text, 3, *EVICTING, held=True) as hosts:
        hosts.kill_in_the_long_run(0)
        assert hosts.ends()[1] == ((0, "True\n") if is_shared else (2, ""))
        if not is_shared:
            assert [each.read_text() for each in hosts.folders[1].glob("*.dat")] == ["precious"]
            assert any(str(folder) in hosts.errors[1] for folder in hosts.runs_left(1))


def test_a_script_that_avoids_checkpoints_goes_on_after_an_eviction(tmp_path):
    text = f"""{START}
if HOST == 2:
    os._exit(9)
nest.Simulate(50)
print(nest.biological_time, recorder.n_events)
"""
    with Hosts(tmp_path, text, 3, *EVICTING, "--checkpoint-every", "never") as hosts:
        assert hosts.ends()[:2] == [(0, "100.0 6\n"), (0, "100.0 0\n")], hosts.errors[0]


@pytest.mark.xfail(reason="bug 465: a refused first Simulate leaves no round open")
def test_a_busy_host_is_waited_for_after_a_refused_trial(tmp_path):
    text = """
import sys, time
import nest
for trial, v_reset in enumerate([-70.0, 0.0, -70.0]):
    nest.ResetKernel()
    nest.Create("iaf_psc_exp", params={"I_e": 500.0, "V_reset": v_reset})
    if trial == 2 and sys.argv[1] == "2":
        time.sleep(12)
    try:
        nest.Simulate(50)
    except Exception as error:
        if "V_reset" not in str(error):
            raise
print(nest.biological_time)
"""
    with Hosts(tmp_path, text, 3, "--evict-after", "5", "--timeout", "18") as hosts:
        assert hosts.ends() == [(0, "50.0\n")] * 3
