"""The hosts that an eviction has left come together again after a further fault."""

import shutil
import signal

from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import is_gone, until


@needs_gates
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
    runs = [cluster.only([0, 1, 2]).resume(each, "--timeout", 20) for each in (0, 1, 2)]
    until(lambda: runs[0].process.poll() or "going on from" in runs[0].log, "an outcome")
    assert runs[0].process.poll() is None, runs[0].log
    runs[1].when_saved_again()
