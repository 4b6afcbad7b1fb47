"""Ranks on an overloaded machine. Short pauses stand in for the lack of a core."""

import signal
import time

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import send


def starve(pids, seconds):
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


@needs_gates
def test_a_rank_that_is_named_now_and_then_costs_no_save_and_no_machine(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    gates = Gates(lab, monkeypatch)
    runs = cluster.start_endless(3, "--evict-after", 3)
    starved = runs[1].status()["pids"]
    with gates.closed("sync", "disk2/checkpoints") as reached:
        reached()
        runs[0].process.send_signal(signal.SIGTERM)
        for _ in range(4):
            starve(starved, 1.8)
            time.sleep(1.7)
    assert [run.end() for run in runs] == [3, 3, 3]
    assert lab.status()["state"] == "stopped" and "without" not in runs[0].log


@pytest.mark.xfail(reason="bug 147: each pause of its own begins the alarm anew")
def test_a_rank_that_gets_no_core_for_a_while_names_the_missing_one_in_time(lab):
    first, second = Cluster(lab, 2).start_endless(2)
    rank = first.status()["pids"]
    signal_all(second, signal.SIGSTOP)
    began = time.monotonic()
    for awake in (0.7, 0.3):
        time.sleep(awake)
        starve(rank, 0.45)
    first.when_waiting_for([1])
    assert time.monotonic() - began < 2.2
