"""A start needs every machine of its list, and prints the command with a shorter one."""

import shutil

import pytest
from cluster import Cluster, kill_all, with_shorter_list
from commands import ends
from evicting import EVICT


@pytest.mark.parametrize(("shared_folder", "lost"), [(False, 0), (False, 1), (True, 2)])
def test_a_resume_that_lacks_a_machine_prints_the_shorter_list(lab, shared_folder, lost):
    cluster = Cluster(lab, 3, shared_folder)
    assert ends([cluster.run(each, *EVICT, "--processes", 5) for each in cluster.all]) == [0] * 3
    runs = [
        cluster.resume(each, "--duration", 300, "--timeout", 8 + 3 * each)
        for each in cluster.all
        if each != lost
    ]
    assert ends(runs) == [3, 3] and not any("going on" in run.log for run in runs)
    assert ends([with_shorter_list(run, "--timeout", 300) for run in runs]) == [0, 0]
    report = lab.report(runs[0].folder)
    assert (report["first_step"], report["last_step"]) == (2000, 3000)
    assert report["options"]["processes"] == ("4" if lost == 2 else "3")
    lab.check(runs[0].folder)


def test_so_does_a_new_run(lab):
    alone = Cluster(lab, 2).run(1, "--timeout", 2)
    assert with_shorter_list(alone).end() == 0
    lab.check("disk1")


def test_so_does_a_run_that_stops_after_an_eviction(lab):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, *EVICT)
    runs.pop(1).crash()
    runs[0].when_logged("going on without")
    cluster.stop(runs)
    assert lab.status()["evicted"] == [1]
    duration = lab.soon()
    assert ends([with_shorter_list(run, *duration) for run in runs]) == [0, 0]
    assert "evicted" not in lab.status()
    lab.check()


def test_two_of_three_rejoin_after_an_eviction_and_the_loss_of_their_disk(lab):
    cluster = Cluster(lab, 4)
    cluster.folders[2] = cluster.folders[1]
    runs = cluster.start_endless(4, "--evict-after", 4, "--timeout", 15)
    kill_all([runs.pop()])
    runs[0].when_logged("spikemux: going on without")
    saved = max(run.when_saved_again()["last_saved_step"] for run in runs)
    kill_all(runs[1:])
    shutil.rmtree(lab.path / "disk1")
    back = [cluster.resume(each) for each in (1, 2)]
    back[0].when_logged("going on from")
    cluster.stop([runs[0], *back])
    cluster.only([0, 1, 2]).finish()
    assert lab.report()["first_step"] >= saved
    lab.check()


def test_the_votes_that_earlier_releases_have_stored_count_for_nothing(lab):
    cluster = Cluster(lab, 2).run_until(50)
    (lab.path / "run/generation-0.json").write_text("damaged")
    cluster.finish()
    assert not [*(lab.path / "disk1").glob("generation-*")]


@pytest.mark.parametrize(("given", "printed"), [("equal", "equal"), ("1,2", "auto")])
def test_the_shorter_list_keeps_shares_that_fit_any_list(lab, given, printed):
    alone = Cluster(lab, 2).run_until(20).resume(0, "--shares", given, "--timeout", 2, "--duration", 40)
    assert with_shorter_list(alone).end() == 0
    assert lab.report()["options"]["shares"] == printed
