"""Machines that wait outside a run, and take the places of evicted ones without a person."""

import re
import shutil

import pytest
from cluster import Cluster, kill_all
from lab import ENDLESS
from test_identity import ends
from test_old_disks import EVICT

WAITS = "waits for a place"


def begin(cluster, spares):
    options = ("--threads", 1, "--checkpoint-every", 30, "--spares", spares, *EVICT)
    runs = [cluster.run(each, *ENDLESS, *options) for each in cluster.all]
    runs[0].when_saved_again()
    for run in runs[len(runs) - spares :]:
        run.when_logged(WAITS)
    return runs


def when_taken_in(run, saved):
    run.when_logged("going on from step")
    assert int(re.search(r"going on from step (\d+)", run.log)[1]) >= saved
    run.when_saved_again()


def finish(cluster):
    """Only the machines that simulate write a report."""
    lab = cluster.lab
    duration = lab.soon(*(folder for folder in cluster.folders if lab.status(folder)))
    assert not any(ends([cluster.resume(each, *duration) for each in cluster.all]))
    lab.check()


@pytest.mark.parametrize(("shared_folder", "lost"), [(False, 0), (False, 2), (True, 1)])
def test_an_evicted_machine_that_is_resumed_is_taken_back(lab, shared_folder, lost):
    cluster = Cluster(lab, 3, shared_folder)
    runs = begin(cluster, 0)
    kill_all([runs[lost]])
    other = runs[lost - 1]
    other.when_logged("spikemux: going on without")
    saved = other.when_saved_again()["last_saved_step"]
    assert cluster.resume(lost, "--routing", "routed").end() == 2
    runs[lost] = cluster.resume(lost)
    when_taken_in(runs[lost], saved)
    assert "evicted" not in other.when_saved_again()
    cluster.stop(runs)
    cluster.finish()


@pytest.mark.parametrize(("machines", "shared_folder"), [(3, False), (4, True)])
def test_a_spare_takes_a_lost_machines_place_and_that_one_becomes_the_spare(lab, machines, shared_folder):
    cluster = Cluster(lab, machines, shared_folder)
    runs = begin(cluster, 1)
    for lost, spare in ((1, machines - 1), (0, 1)):
        saved = runs[lost].when_saved_again()["last_saved_step"]
        kill_all([runs[lost]])
        if not shared_folder:
            shutil.rmtree(lab.path / cluster.folders[lost])
        when_taken_in(runs[spare], saved)
        runs[lost] = cluster.resume(lost)
        runs[lost].when_logged(WAITS)
    cluster.stop(runs)
    assert "stopped without this machine" in runs[0].log
    saved = lab.status(cluster.folders[1])["last_saved_step"]
    finish(cluster)
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (saved, machines - 1)


@pytest.mark.parametrize("shared_folder", [False, True])
def test_spares_that_were_not_needed_end_with_the_run(lab, shared_folder):
    cluster = Cluster(lab, 4, shared_folder).run_until(50, "--spares", 2, *EVICT)
    assert lab.report()["layout"]["hosts"] == 2 and lab.status()["state"] == "finished"
    cluster.resume_until(70, "--spares", 0)
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (500, 4)
    lab.check()


@pytest.mark.parametrize(
    ("options", "reason"), [((1,), "needs --evict-after"), ((2, *EVICT), "fewer than two")]
)
def test_useless_spares_are_refused(lab, options, reason):
    cluster = Cluster(lab, 3)
    runs = [cluster.run(each, "--spares", *options) for each in cluster.all]
    assert ends(runs) == [2] * 3 and reason in runs[0].log
