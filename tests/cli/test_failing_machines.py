"""One machine of several has a disk that fails or hangs."""

import errno
import signal

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import ENDLESS, send, until


@needs_gates
def test_a_history_that_cannot_be_stored_stops_all(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    with gates.closed("sync", "/disk1/generation-", error=errno.EIO):
        send(runs[2].status()["pids"], signal.SIGKILL)
        assert [run.end() for run in runs] == [3, 3, 3]
    assert "generation-1.json" in runs[1].log and "Input/output error" in runs[1].log
    cluster.finish()


@needs_gates
@pytest.mark.parametrize("hung, impatient", [(0, 2), (2, 1)])
def test_a_hung_disk_is_evicted_before_the_least_patient_machine_gives_up(lab, monkeypatch, hung, impatient):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    options = (*ENDLESS, "--workers", 1, "--checkpoint-every", 30, "--evict-after", 2, "--progress-timeout")
    runs = [cluster.run(each, *options, 12 if each == impatient else 600) for each in cluster.all]
    first = runs[impatient]
    first.when_saved_again()
    with gates.closed("sync", f"/{cluster.folders[hung]}/") as reached:
        reached()
        until(lambda: first.process.poll() or "going on without" in first.log, "an outcome")
        assert first.process.poll() is None


@needs_gates
@pytest.mark.parametrize("machines, failing", [(5, 2), (5, 0), (3, 1)])
def test_a_history_that_cannot_be_stored_in_an_eviction_stops_all(lab, monkeypatch, machines, failing):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, machines)
    runs = cluster.start_endless(machines, "--evict-after", 3)
    with gates.closed("sync", f"/{cluster.folders[failing]}/generation-", error=errno.EIO):
        runs.pop().crash()
        assert [run.end() for run in runs] == [3] * len(runs)
    assert f"generation-{failing}.json" in runs[failing].log
    assert not any("going on without" in run.log for run in runs)
    cluster.finish("--evict-after", "never")


@needs_gates
@pytest.mark.xfail(reason="bug 460: at a start, such a machine leaves without a word", strict=True)
def test_a_history_that_cannot_be_stored_at_a_resume_stops_all(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    cluster.stop(cluster.start_endless(3))
    with gates.closed("sync", "/disk1/generation-", error=errno.EIO):
        runs = [cluster.resume(each, "--evict-after", 3, "--timeout", 12) for each in (0, 1)]
        assert [run.end() for run in runs] == [3, 3]
    assert "generation-1.json" in runs[1].log
    assert "stopped on request" in runs[0].log
