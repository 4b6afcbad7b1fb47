"""The hosts that an eviction has left come together again after a further fault."""

import shutil
import signal

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import is_gone, until
from test_shared_votes import kill_all


@needs_gates
@pytest.mark.xfail(reason="bug 420: a host that lacks a mark no longer counts as remembering")
def test_a_new_disk_joins_beside_one_that_missed_the_last_mark(lab, monkeypatch):
    cluster, gates = Cluster(lab, 4), Gates(lab, monkeypatch)
    runs = cluster.start_endless(4, "--evict-after", 4)
    runs.pop().crash()
    runs[0].when_logged("going on without")
    for run in runs:
        run.when_saved_again()
    with gates.closed("sync", "disk2/record/saved") as reached:
        reached()
        until(lambda: lab.status("run")["last_saved_step"] > lab.status("disk2")["last_saved_step"])
        ranks = [pid for run in runs for pid in run.children()]
        for run in runs:
            signal_all(run, signal.SIGKILL)
            run.end()
        until(lambda: all(map(is_gone, ranks)))
    shutil.rmtree(lab.path / "disk1")
    runs = [cluster.resume(each, "--timeout", 20) for each in (0, 1, 2)]
    until(lambda: runs[0].process.poll() or "going on from" in runs[0].log, "an outcome")
    assert runs[0].process.poll() is None, runs[0].log
    runs[1].when_saved_again()


@pytest.mark.xfail(reason="bug 423: half of the last machines must count")
def test_two_of_three_rejoin_after_an_eviction_and_the_loss_of_their_disk(lab):
    cluster = Cluster(lab, 4)
    cluster.folders[2] = cluster.folders[1]
    runs = cluster.start_endless(4, "--evict-after", 4, "--timeout", 15)
    kill_all([runs.pop()])
    runs[0].when_logged("spikemux: going on without")
    for run in runs:
        run.when_saved_again()
    starts = runs[0].log.count("going on from")
    kill_all(runs[1:])
    shutil.rmtree(lab.path / "disk1")
    back = [cluster.resume(each, "--timeout", 15) for each in (1, 2)]
    until(lambda: runs[0].process.poll() or runs[0].log.count("going on from") > starts, "an outcome")
    assert runs[0].process.poll() is None, runs[0].log + back[0].log
