"""Brings an eviction about, and waits for one."""

from cluster import kill_all
from lab import ENDLESS, until

WAITS = "waits for a place"
EVICT = ("--evict-after", 2)


def evicts(run):
    return "trying to go on without" in run.log


def first_evicted(run):
    return until(lambda: run.status().get("evicted"), "an eviction")


def evict(runs, victims):
    """The last machine stays."""
    earlier = runs[-1].log.count("spikemux: going on without")
    kill_all([runs[victim] for victim in victims])
    until(lambda: runs[-1].log.count("spikemux: going on without") > earlier, "an eviction")
    runs[-1].when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")


def begin_with_spares(cluster, spares, *more):
    options = ("--threads", 1, "--checkpoint-every", 30, "--spares", spares, *EVICT, *more)
    runs = [cluster.run(each, *ENDLESS, *options) for each in cluster.all]
    runs[0].when_saved_again()
    for run in runs[len(runs) - spares :]:
        run.when_logged(WAITS)
    return runs
