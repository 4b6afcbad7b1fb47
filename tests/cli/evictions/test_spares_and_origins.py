"""A spare is a member with an empty disk, and a machine without the state has no say in a branch."""

import shutil

import pytest
from cluster import Cluster, kill_all
from commands import ends
from earlier import DATA
from evicting import EVICT, WAITS, begin_with_spares
from lab import ENDLESS
from witnesses import LOST_STEPS, UnsharedCluster, crash_after_saves, expect_kept_steps, refusal, resume_all

SPARE = ("--spares", 1, *EVICT)


def branch(cluster, *options):
    """On the same disks, and other ports."""
    other = Cluster(cluster.lab, len(cluster.all))
    other.folders = [f"branch{each}" for each in cluster.all]
    return [
        other.start(each, "branch", origin, "--out", other.folders[each], *other.host_options(each), *options)
        for each, origin in enumerate(cluster.folders)
    ]


def test_a_waiting_spare_does_not_begin_the_run_anew(lab):
    cluster = Cluster(lab, 3)
    runs = begin_with_spares(cluster, 1)
    saved = crash_after_saves(runs[:2])
    for folder in cluster.folders[:2]:
        shutil.rmtree(lab.path / folder)
    runs[2].when(lambda status: status["waiting_for"], "the spare to miss the others")
    expect_kept_steps([cluster.resume(0), cluster.resume(1), runs[2]], saved)


def test_a_spare_that_came_with_a_resume_has_a_whole_folder(lab):
    cluster = Cluster(lab, 3)
    cluster.only([0, 1]).run_until(20, "--checkpoint-every", 30)
    runs = resume_all(cluster, *ENDLESS, "--processes", 3, *SPARE)
    runs[2].when_logged(WAITS)
    runs[0].when_saved_again()
    runs[0].stop()
    assert ends(runs) == [3] * 3
    duration = lab.soon("run", "disk1")
    assert ends([lab.start("resume", folder, *duration) for folder in cluster.folders]) == [0] * 3
    assert "took in 0 files of disk2" in lab.call("gather", *cluster.folders).stderr


def test_a_spares_disk_is_not_missing_when_the_run_gets_its_witness(lab):
    cluster = Cluster(lab, 3)
    for each, folder in enumerate(cluster.folders):
        shutil.copytree(DATA / f"hosts-0.8.2/host{each}", lab.path / folder)
    cluster.resume_until(70, *SPARE)
    assert (lab.report()["first_step"], lab.report()["layout"]["hosts"]) == (500, 2)


def test_a_spare_with_a_copy_of_another_disk_does_not_stand_for_the_missing_one(lab):
    cluster = Cluster(lab, 3)
    for each, folder in zip((0, 1, 1), cluster.folders, strict=True):
        shutil.copytree(DATA / f"hosts-0.8.2/host{each}", lab.path / folder)
    assert "only 2 of the run's 3 disks" in refusal(resume_all(cluster, "--duration", 70, *SPARE))


def test_a_spare_hears_of_a_refusal_and_of_a_failure(lab):
    cluster = UnsharedCluster(lab, 3)
    runs = [cluster.run(each, *SPARE) for each in cluster.all]
    refusal(runs)
    assert "--evict-after needs a witness" in runs[2].log
    assert not any((lab.path / folder).exists() for folder in cluster.folders)
    (lab.path / "kept").mkdir()
    runs = begin_with_spares(cluster, 1, "--witness", lab.path / "kept", "--progress-timeout", 10)
    (lab.path / "kept").rename(lab.path / "unmounted")
    assert ends(runs) == [3] * 3 and "the run has stopped without this machine" in runs[2].log


@pytest.mark.parametrize("origin_of_spare", ["as it is", "without an id"])
def test_the_origins_spare_takes_part_in_a_branch(lab, origin_of_spare):
    cluster = Cluster(lab, 3).run_until(20, *SPARE)
    if origin_of_spare == "without an id":  # as a start leaves it that has met nobody, and release 0.10.0
        shutil.rmtree(lab.path / "disk2")
        assert cluster.run(2, "--duration", 20, "--timeout", 1).end() == 3
    assert ends(branch(cluster, "--duration", 40, "--spares", 0, "--timeout", 20)) == [0] * 3
    assert (lab.report("branch0")["first_step"], lab.report("branch0")["layout"]["hosts"]) == (200, 3)


def test_a_live_origins_spare_has_no_say_in_a_kept_step(lab):
    cluster = Cluster(lab, 3)
    runs = begin_with_spares(cluster, 1, "--keep-every", 3000)
    runs[0].when(lambda status: 30000 in status.get("kept_steps", []), "a kept step")
    assert "is in use" in refusal(branch(cluster, "--from-step", 300, "--duration", 3010, "--timeout", 20))
    assert ends(branch(cluster, "--from-step", 30000, "--duration", 3010, "--timeout", 20)) == [0] * 3
    assert lab.report("branch0")["first_step"] == 30000


def test_a_waiting_machine_does_not_branch_from_its_old_step(lab):
    cluster = Cluster(lab, 3)
    runs = begin_with_spares(cluster, 1)
    runs[1].when_saved_again()
    kill_all([runs[1]])
    runs[2].when_logged("going on from")
    runs[2].when_saved_again()
    runs[2].when_saved_again()
    cluster.resume(1).when_logged(WAITS)
    words = ("branch", "disk1", "--out", "branch", "--hosts", "localhost", "--spares", 0, *lab.soon("disk1"))
    assert "may not be the origin's last" in lab.call(*words, expect=2).stderr
    assert not [*lab.path.glob("disk1/checkpoints/kept/step*")]
    lab.call(*words, LOST_STEPS)


@pytest.mark.parametrize("step", [150, 450])
def test_an_old_first_disk_does_not_shorten_a_branch(lab, step):
    cluster = Cluster(lab, 3).run_until(30, "--keep-every", 15)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(60)
    shutil.rmtree(lab.path / "run")
    (lab.path / "backup").rename(lab.path / "run")
    assert ends(branch(cluster, "--from-step", step, "--timeout", 20)) == [0] * 3
    assert (lab.report("branch0")["first_step"], lab.report("branch0")["last_step"]) == (step, 600)


def test_a_disk_that_lacks_a_kept_step_does_not_bar_it(lab):
    cluster = Cluster(lab, 3).run_until(30, "--keep-every", 15)
    cluster.resume_until(60, "--keep-every", "never")
    shutil.rmtree(lab.path / "run/checkpoints/kept")
    assert "which is after --from-step" in refusal(branch(cluster, "--from-step", 153))
    assert ends(branch(cluster, "--from-step", 150)) == [0] * 3
    assert lab.report("branch0")["record_digest"] == lab.report()["record_digest"]
