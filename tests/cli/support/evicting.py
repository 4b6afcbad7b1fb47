"""Brings an eviction about, and waits for one."""

from cluster import kill_all
from lab import until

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
