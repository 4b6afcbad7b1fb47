"""A fault of the leader itself, late in the wait for another machine's eviction."""

import signal
import time

from cluster import Cluster
from lab import send, until


def test_a_restart_of_the_leaders_agreement_process_ends_no_run(lab):
    first, _, last = Cluster(lab, 3).start_endless(3, "--evict-after", 8, "--timeout", 1)
    (agreement,) = set(first.children()) - set(first.status()["pids"])
    last.crash()
    time.sleep(7)
    send([agreement], signal.SIGKILL)
    until(lambda: first.process.poll() or "going on from" in first.log, "an outcome")
    assert first.process.poll() is None
