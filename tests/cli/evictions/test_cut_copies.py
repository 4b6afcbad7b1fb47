"""A cut link that only the checkpoints' copies use."""

import contextlib
import socket
import time

from cluster import CableBetween, Cluster
from lab import ENDLESS, until

MUCH_STATE = """
[simulation]
seed = 7
step_ms = 0.1
duration_ms = 100

[[population]]
name = "E"
size = 60000
record = 10
model = "iaf_psc_exp"
params = { V_m = { distribution = "uniform", min = -70.0, max = -56.0 }, tau_m = 1e9 }

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 5
weight = 1.0
delay = 1.5
"""


class SlowCable(CableBetween):
    most_carried = 0

    def _carry(self, source, sink, gate, change):
        """At most 10 kB/s, without a pause."""
        carried = 0
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(500):
                sink.sendall(data)
                carried += len(data)
                self.most_carried = max(self.most_carried, carried)
                time.sleep(len(data) / 10_000)
            sink.shutdown(socket.SHUT_RDWR)


def test_a_run_saves_or_fails_if_a_link_is_cut_that_no_spikes_take(lab):
    cluster = Cluster(lab, 6)
    cable = CableBetween(cluster, 1, 4)
    layout = ("--processes", 6, "--threads", 1, "--workers", 1, "--shares", "equal", "--timeout", 30)
    runs = [cluster.run(each, *ENDLESS, *layout) for each in cluster.all]
    runs[0].when(lambda status: status["done_step"] > 0, "a step")
    cable.works.clear()
    done = runs[0].status()["done_step"]
    until(lambda: runs[0].process.poll() or runs[0].status()["last_saved_step"] > done, "a save or an end")
    assert runs[0].process.poll() in (None, 3)


def test_a_slow_link_that_only_copies_take_gets_nobody_evicted(lab):
    cluster = Cluster(lab, 6)
    cable = SlowCable(cluster, 1, 4)
    (lab.path / "large.toml").write_text(MUCH_STATE)
    layout = ("--threads", 1, "--workers", 1, "--shares", "equal", "--timeout", 60, "--evict-after", 3)
    first, *_ = (cluster.run(each, *ENDLESS, *layout, model="large.toml") for each in cluster.all)
    first.when(lambda status: status["done_step"] > 0, "a step")
    status = first.when(
        lambda status: status.get("evicted") or cable.most_carried > 200_000,
        "an eviction, or 20 s of copying",
    )
    assert not status.get("evicted")
