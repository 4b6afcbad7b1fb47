"""A machine that has not rebooted refuses an old secret, though its folder has forgotten that it is old."""

import shutil

import pytest
from cluster import Cluster, kill_all
from lab import ENDLESS, until
from test_identity import ends
from test_old_disks import put_back, take_snapshot
from witnesses import LOST_STEPS, WITNESS_ONLY_HERE, expect_kept_steps, resume_all, resume_elsewhere

REFUSAL = "remembers that the run has gone on with a new secret"


def with_successors(old, stays):
    new = old.only(old.all).renew_secret()
    new.folders = ["run" if each == stays else f"successor{each}" for each in old.all]
    return new


def expect_refusal(run, words):
    until(lambda: run.process.poll() is not None or "going on from" in run.log, "an outcome")
    assert run.process.poll() == 2 and words in run.log


@pytest.mark.parametrize(
    ("machines", "stays", "fate"),
    [(2, 0, "put back"), (2, 1, "put back"), (3, 0, "lost"), (3, 1, "put back"), (3, 0, "lost, moved")],
)
def test_replaced_machines_take_no_step_back(lab, machines, stays, fate):
    old = Cluster(lab, machines)
    old.folders[0], old.folders[stays] = old.folders[stays], "run"
    old.run_until(50)
    take_snapshot(lab, "run")
    new = with_successors(old, stays)
    new.resume_until(70, *[LOST_STEPS] * (machines > 2))  # Two of three disks hold all copies of one rank.
    put_back(lab, "run") if fate == "put back" else shutil.rmtree(lab.path / "run")
    if "moved" in fate:
        old.folders[stays] = "elsewhere"
    runs = [old.resume(each, "--duration", 90) for each in old.all]
    # Under the same path, its last save already shows that the others are behind.
    expect_refusal(runs[stays], "needs a new secret" if fate == "lost" else REFUSAL)
    kill_all(runs)
    (new if machines > 2 else new.renew_secret()).resume_until(90)
    assert lab.report()["first_step"] == 700


def test_a_backup_that_was_tried_with_a_new_secret_bars_none_of_the_run(lab):
    cluster = Cluster(lab, 3).run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    trial = with_successors(cluster, 0)
    trial.folders[0] = "backup"
    trial.resume_until(60, LOST_STEPS)
    cluster.resume_until(70, LOST_STEPS)  # Those of the trial.


@pytest.mark.parametrize("begins_with_old_secret", [False, True])
def test_nor_does_one_that_was_tried_where_a_spare_later_joins(lab, begins_with_old_secret):
    cluster = Cluster(lab, 3).run_until(50)
    trial = cluster.only(cluster.all)
    trial.folders = [f"spare{each}" for each in cluster.all]
    for folder, copy in zip(cluster.folders, trial.folders, strict=True):
        shutil.copytree(lab.path / folder, lab.path / copy)
    if begins_with_old_secret:
        trial.resume_until(60)
    trial.folders[:2] = "other0", "other1"
    shutil.copytree(lab.path / "spare0", lab.path / "other0")
    trial.renew_secret().resume_until(80)
    shutil.rmtree(lab.path / "spare2")
    cluster.folders[2] = "spare2"
    cluster.resume_until(70, LOST_STEPS)  # Those of the trial.
    assert lab.report()["first_step"] == 500


def test_a_start_that_was_refused_bars_no_secret(lab):
    cluster = Cluster(lab, 7).run_until(50)
    few = cluster.only([0, 2, 3]).renew_secret()  # None has the state of machine 1.
    runs = [few.resume(each, "--duration", 70) for each in few.all]
    assert ends(runs) == [2] * 3 and "--accept-lost-steps" in runs[0].log
    cluster.resume_until(70)


def test_a_snapshot_takes_no_step_back_after_a_new_secret_that_was_not_asked_for(lab):
    old = Cluster(lab, 2).run_until(50)
    for folder in old.folders:
        take_snapshot(lab, folder)
        (lab.path / "snapshot").rename(lab.path / f"image-{folder}")
    old.only(old.all).renew_secret().resume_until(70)
    for folder in old.folders:  # The second is now the replaced machine, whose successor had its image.
        (lab.path / f"image-{folder}").replace(lab.path / "snapshot")
        put_back(lab, folder)
        shutil.rmtree(lab.path / "snapshot")
    expect_kept_steps(resume_all(old, "--duration", 90), 700)


@pytest.mark.parametrize("fate", ["lost", "old disk"])
def test_replaced_machines_take_no_step_back_with_one_whose_folder_was_copied(lab, fate):
    old = Cluster(lab, 3).run_until(50)
    (lab.path / "run").rename(lab.path / "old-disk")
    shutil.copytree(lab.path / "old-disk", lab.path / "run")
    shutil.copytree(lab.path / "disk1", lab.path / "successor1")
    new = with_successors(old, 0)
    new.resume_until(70)
    shutil.rmtree(lab.path / "run")
    if fate == "old disk":
        (lab.path / "old-disk").rename(lab.path / "run")
    runs = [old.resume(each, "--duration", 90) for each in old.all]
    expect_refusal(runs[0], REFUSAL)
    kill_all(runs)
    new.resume_until(90)
    assert lab.report()["first_step"] == 700


def test_a_trial_under_the_path_of_the_run_costs_only_a_new_secret(lab):
    cluster = Cluster(lab, 3).run_until(50)
    (lab.path / "run").rename(lab.path / "kept")
    shutil.copytree(lab.path / "kept", lab.path / "run")
    shutil.copytree(lab.path / "disk1", lab.path / "successor1")
    with_successors(cluster, 0).resume_until(60)
    shutil.rmtree(lab.path / "run")
    (lab.path / "kept").rename(lab.path / "run")
    cluster.renew_secret().resume_until(70, LOST_STEPS)  # Those of the trial.
    assert lab.report()["first_step"] == 500


def test_replaced_machines_that_still_wait_take_no_step_back(lab):
    old = Cluster(lab, 3)
    kill_all(old.start_endless(3)[:1])
    new = Cluster(lab, 3).renew_secret()
    new.folders[1:] = "successor1", "successor2"
    shutil.copytree(lab.path / "disk1/checkpoints", lab.path / "run/checkpoints", dirs_exist_ok=True)
    new.resume_until(lab.soon(*old.folders)[1])
    shutil.rmtree(lab.path / "run")
    _, hosts, *rest = old.host_options(0)
    hosts = hosts.replace("127.0.0.1", "localhost")
    run = lab.start("resume", "elsewhere", "--hosts", hosts, *rest, folder="elsewhere")
    expect_refusal(run, REFUSAL)


def test_a_drill_with_a_former_members_folder_does_not_keep_it_from_joining_waiting_machines(lab):
    first = Cluster(lab, 4).run_until(50, *WITNESS_ONLY_HERE)
    drill = Cluster(lab, 3).renew_secret()
    drill.folders = ["disk3", "spare1", "spare2"]
    shutil.copytree(lab.path / "disk1", lab.path / "spare1")
    real = first.only([0, 1, 2])
    runs = [real.resume(each, *ENDLESS, "--processes", 3, "--checkpoint-every", 30) for each in real.all]
    for run in runs:
        run.when_saved_again()
    kill_all(runs[2:])
    assert ends(resume_elsewhere(drill, "--duration", 60, "--processes", 3)) == [0] * 3
    real.folders[2] = "successor"
    run = real.resume(2)
    until(lambda: run.process.poll() is not None or "going on from" in run.log, "an outcome")
    assert "going on from" in run.log
