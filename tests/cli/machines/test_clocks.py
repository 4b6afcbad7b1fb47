"""The machines' calendar clocks need not agree."""

import signal

import pytest
from cluster import Cluster, signal_all
from gates import needs_gates
from lab import ENDLESS, MOCKS, MODEL

SET_BACK = str(MOCKS / "libclock.so")
BEHIND = f"{SET_BACK} {MOCKS / 'libother_boot.so'}"


@needs_gates
def test_status_names_no_healthy_rank_whose_clock_is_behind(lab, monkeypatch):
    cluster = Cluster(lab, 2, shared_folder=True)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 30)
    first = cluster.run(0, *options)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", BEHIND)
        cluster.run(1, *options)
    first.when(lambda status: status["last_saved_step"] > 0, "a save")
    assert any(first.status()["state"] == "running" for _ in range(30))


@needs_gates
def test_status_names_a_paused_rank_whose_clock_is_behind(lab, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", BEHIND)
        run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, "--checkpoint-every", 30)
    run.when(lambda status: status["last_saved_step"] > 0, "a save")
    signal_all(run, signal.SIGSTOP)
    run.when_waiting_for([0])


@needs_gates
@pytest.mark.parametrize("clock", [BEHIND, SET_BACK], ids=["other machine", "set back"])
def test_status_tells_a_paused_rank_from_a_healthy_one_if_their_clock_is_ahead(lab, monkeypatch, clock):
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, "--checkpoint-every", 30)
    monkeypatch.setenv("LD_PRELOAD", clock)  # for the reader
    run.when(lambda status: status["state"] == "running" and status["last_saved_step"] > 0, "a save")
    signal_all(run, signal.SIGSTOP)
    assert any(run.status()["waiting_for"] == [0] for _ in range(3))
