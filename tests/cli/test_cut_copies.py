"""A cut link that only the checkpoints' copies use."""

import socket
import threading

from cluster import PORTS_PER_MACHINE, Cable, Cluster
from lab import ENDLESS, until


class CableBetween(Cable):
    def __init__(self, cluster, one, other):
        self.works = threading.Event()
        self.works.set()
        for caller, callee in ((one, other), (other, one)):
            first = cluster.ports_seen_by[caller][callee] = cluster.new_ports()
            for offset in range(PORTS_PER_MACHINE):
                server = cluster.lab.enter_context(socket.create_server(("127.0.0.1", first + offset)))
                port, gates = cluster.ports[callee] + offset, (self.works, self.works)
                self._in_background(self._accept, server, port, gates, lambda _, data: data)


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
