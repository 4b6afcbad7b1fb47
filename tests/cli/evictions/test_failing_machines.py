"""One machine of several has a disk that fails or hangs, or a cut link."""

import errno
import os
import time

import pytest
from cluster import CableBetween, Cluster
from gates import Gates, needs_gates
from lab import ENDLESS, until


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
@pytest.mark.parametrize(
    ("bad", "call", "part", "error"), [(0, "write", "checkpoints", errno.ENOSPC), (2, "sync", "", errno.EIO)]
)
def test_a_machine_whose_disk_fails_leaves(lab, monkeypatch, bad, call, part, error):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 2)
    leaver = runs.pop(bad)
    with gates.closed(call, f"/{leaver.folder}/{part}", error=error):
        assert leaver.end() == 3 and os.strerror(error) in leaver.log and "this machine leaves" in leaver.log
    runs[0].when(lambda status: status.get("evicted") == [bad], "an eviction")
    runs[0].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


@needs_gates
def test_so_does_one_that_comes_back_with_such_a_disk(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 5)
    runs.pop().crash()
    with gates.closed("sync", "/disk2/record/", error=errno.EIO):
        leaver = cluster.resume(2)
        assert leaver.end() == 3 and "this machine leaves" in leaver.log
    runs[0].when(lambda status: status.get("evicted") == [2], "an eviction")
    runs[0].when_saved_again()


@needs_gates
@pytest.mark.parametrize(("machines", "shared_folder"), [(2, False), (3, True)])
def test_a_failing_disk_that_the_others_need_stops_all_at_once(lab, monkeypatch, machines, shared_folder):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, machines, shared_folder)
    runs = cluster.start_endless(machines, "--evict-after", 2)
    with gates.closed("sync", "/run/checkpoints/*part0.", error=errno.ENOSPC):
        assert [run.end() for run in runs] == [3] * machines
    assert all("No space left" in run.log for run in runs)
    cluster.finish()


@needs_gates
def test_a_machine_whose_status_file_stalls_stays(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 2)
    with gates.closed("write", "/disk2/status/") as reached:
        reached()
        for _ in range(8):  # twice as long as an eviction would take
            time.sleep(1)
            runs[0].when_saved_again()
    runs[2].when_saved_again()
    cluster.stop(runs)
    assert "without" not in runs[0].log


@needs_gates
@pytest.mark.parametrize(
    ("machines", "processes", "evict_after"), [(1, 1, "never"), (1, 3, "never"), (3, 3, 2)]
)
def test_the_only_disk_hangs_visibly_and_not_for_ever(lab, monkeypatch, machines, processes, evict_after):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, machines, shared_folder=True)
    runs = cluster.start_endless(processes, "--progress-timeout", 12, "--evict-after", evict_after)
    monkeypatch.delenv("LD_PRELOAD")  # `status` may sync too, and must not be held.
    with gates.closed("sync", "/run/"):
        runs[0].when(lambda status: status["state"] == "waiting" and status["waiting_for"], "a wait")
        assert [run.end() for run in runs] == [3] * machines
        assert any("waiting for the disk to sync run/" in run.log for run in runs)
        assert lab.status()["state"] == "failed"
    cluster.finish()


@needs_gates
def test_ranks_end_although_their_look_at_a_new_mark_hangs(lab, monkeypatch):
    """Whoever sees two marks syncs their folder."""
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 3, shared_folder=True)
    runs = cluster.start_endless(3, "--progress-timeout", 12)
    with gates.closed("remove", "/record/saved") as when_held:
        when_held()
        with gates.closed("sync", "/run/"):
            assert [run.end() for run in runs] == [3] * 3
    assert all("the disk does not answer" in run.log for run in runs)
    cluster.finish()


@pytest.mark.parametrize("ends", [(0, 1), (1, 3)])
def test_one_end_of_a_cut_link_is_evicted(lab, ends):
    cluster = Cluster(lab, 4)
    cable = CableBetween(cluster, *ends)
    runs = cluster.start_endless(4, "--evict-after", 2)
    cable.works.clear()
    evicted = runs.pop(ends[1])
    assert evicted.end() == 3 and "was evicted" in evicted.log
    runs[0].when_saved_again()
    cluster.stop(runs)
    cable.works.set()
    cluster.finish()
