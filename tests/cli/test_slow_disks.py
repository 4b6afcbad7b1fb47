"""A machine whose syncs are slow is waited for, and evicted only if they hang."""

import signal
import time

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import send


@needs_gates
def test_a_slow_sync_of_the_history_evicts_nobody(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 4)
    with gates.closed("sync", "disk2/generation-") as reached:
        send(runs[0].status()["pids"], signal.SIGKILL)
        reached()
        wider = gates.folder / "wider"  # so that the saves wait too, and the others call
        wider.symlink_to("/disk2/")
        wider.replace(gates.folder / "sync")
        time.sleep(9)
    runs[0].when_saved_again()
    assert "without" not in runs[0].log


@needs_gates
def test_a_slow_look_at_the_last_save_holds_up_no_sign_of_life(lab, monkeypatch):
    """A folder with two marks is synced before one of them is believed."""
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 4)
    with gates.closed("sync", "/disk2/") as reached:
        reached()
        record = lab.path / "disk2/record"
        (record / "saved3-held0-recoveries0-epoch1.running").touch()
        send(runs[0].status()["pids"], signal.SIGKILL)
        time.sleep(10)
    runs[0].when_saved_again()
    assert "without" not in runs[0].log


@needs_gates
def test_a_hung_disk_is_evicted_though_the_progress_timeout_is_shorter(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 6, "--progress-timeout", 5)
    with gates.closed("sync", "/disk2/"):
        runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")


@needs_gates
@pytest.mark.xfail(reason="bug 399: a machine answers no call while it stores a new generation", strict=True)
def test_a_slow_sync_in_an_eviction_evicts_no_second_machine(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 5).start_endless(5, "--evict-after", 3)
    with gates.closed("sync", "disk2/generation-") as reached:
        runs[4].crash()
        reached()
        deadline = time.monotonic() + 120
        while "without" not in runs[0].log and runs[0].process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        assert "without" not in runs[0].log and runs[0].process.poll() is None
    runs[2].when_saved_again()
