"""A machine with a slow disk, which a newcomer calls."""

import signal
import time

from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import until


@needs_gates
def test_a_slow_disk_is_not_evicted_when_another_machine_is_resumed(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 4)
    with gates.closed("sync", "/disk1/") as reached:
        reached()
        signal_all(runs[0], signal.SIGKILL)
        runs[0].end()
        cluster.resume(0)
        cluster.when_listening([0])
        time.sleep(9)
    runs[2].when_saved_again()
    assert "without" not in runs[2].log


@needs_gates
def test_a_machine_with_a_slow_disk_takes_one_back_that_has_rebooted(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    first, second, _ = cluster.start_endless(3)
    second.crash()
    with gates.closed("sync", "/run/"):
        cluster.resume(1)
        cluster.when_listening([1])
        time.sleep(3)
    until(lambda: first.process.poll() or "going on from" in first.log, "an outcome")
    assert first.process.poll() is None
