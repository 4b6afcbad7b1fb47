"""A machine with a slow disk, which a newcomer calls."""

import signal
import time

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates


@needs_gates
@pytest.mark.xfail(reason="bug 363: the thread that answers calls syncs the folder for a newcomer")
def test_a_slow_disk_is_not_evicted_when_another_machine_is_resumed(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 4)
    with gates.closed("sync", "/disk1/") as reached:
        reached()
        signal_all(runs[0], signal.SIGKILL)
        runs[0].end()
        cluster.resume(0)
        time.sleep(9)
    assert "without" not in runs[2].log
