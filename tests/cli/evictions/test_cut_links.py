"""Several cut links, or cuts that come and go: whom they cost, and when."""

import time

from cluster import CableBetween, Cluster
from commands import happens_within
from evicting import evicts, first_evicted
from lab import ENDLESS


def start_unsaved(cluster, *options):
    layout = ("--threads", 1, "--workers", 1, "--shares", "equal")
    runs = [cluster.run(each, *ENDLESS, *layout, *options) for each in cluster.all]
    runs[0].when(lambda status: status["done_step"] > 0, "a step")
    return runs


def test_an_end_of_a_cut_link_that_only_copies_take_is_evicted(lab):
    cluster = Cluster(lab, 6)
    cable = CableBetween(cluster, 1, 4)
    cable.works.clear()
    runs = start_unsaved(cluster, "--evict-after", 5)
    assert happens_within(60, lambda: evicts(runs[0]))
    assert first_evicted(runs[0]) == [4]
    runs[0].when_saved_again()


def test_a_machine_with_two_cut_links_goes_although_the_run_uses_only_one(lab):
    cluster = Cluster(lab, 6)
    cables = [CableBetween(cluster, 1, far) for far in (2, 5)]
    runs = cluster.start_endless(6, "--evict-after", 5, "--shares", "equal")
    for cable in cables:
        cable.works.clear()
    assert first_evicted(runs[0]) == [1]
    runs[0].when_saved_again()
    assert runs[0].status()["evicted"] == [1]


def test_a_first_machine_with_two_cut_links_is_evicted(lab):
    cluster = Cluster(lab, 5)
    cables = [CableBetween(cluster, 0, far) for far in (1, 3)]
    runs = cluster.start_endless(5, "--evict-after", 2)
    for cable in cables:
        cable.works.clear()
    assert first_evicted(runs[2]) == [0]
    assert runs[0].end() == 3 and "was evicted" in runs[0].log
    runs[1].when_saved_again()
    cluster.stop(runs[1:])


def test_short_cuts_of_different_links_do_not_add_up_to_an_eviction(lab):
    """Machine 3 waits for one end of the early cut when it loses both, so the wait has no break."""
    cluster = Cluster(lab, 4)
    early, *late = (CableBetween(cluster, *ends) for ends in ((1, 2), (1, 3), (2, 3)))
    runs = start_unsaved(cluster, "--evict-after", 18, "--checkpoint-every", "never")
    for cut, seconds in (([early], 11), ([early, *late], 3), (late, 11), ([], 0)):
        for cable in (early, *late):
            cable.works.clear() if cable in cut else cable.works.set()
        time.sleep(seconds)
    done = runs[0].status()["done_step"]
    runs[0].when(lambda status: status["done_step"] > done + 300, "further steps")
    assert not evicts(runs[0])
