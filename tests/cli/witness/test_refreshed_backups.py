"""A backup that was tried with `resume`, and later refreshed from the run, guards the run's saved step."""

import re
import shutil

from cluster import Cluster
from disk_faults import spoil_sectors
from gates import needs_gates
from lab import MODEL
from witnesses import LOST_STEPS

NEWEST = "run/checkpoints/step0000000600-*"


def epoch_of(folder):
    return max(int(re.search(r"epoch(\d+)", mark.name)[1]) for mark in folder.glob("record/saved*"))


def restore_refreshed_backup(lab, go_on, try_backup):
    run, backup = lab.path / "run", lab.path / "backup"
    shutil.copytree(run, backup)
    go_on()
    for _ in range(3):
        try_backup()
    assert epoch_of(backup) > epoch_of(run)
    shutil.copytree(run, backup, dirs_exist_ok=True)
    shutil.rmtree(run)
    backup.rename(run)
    assert lab.status()["last_saved_step"] == 600


def on_one_disk(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30, "--checkpoint-every", 6)
    restore_refreshed_backup(
        lab, lambda: lab.call("resume", "run", "--duration", 60), lambda: lab.call("resume", "backup")
    )


@needs_gates
def test_a_failed_read_takes_no_saved_step_back(lab, monkeypatch):
    on_one_disk(lab)
    with monkeypatch.context() as patch:
        spoil_sectors(lab, patch, lab.path.glob(f"{NEWEST}/part0.state"))
        assert "the steps up to 600 are kept" in lab.call("resume", "run", "--duration", 66, expect=3).stderr
    lab.call("resume", "run", "--duration", 66)
    assert lab.report()["first_step"] == 600
    lab.check()


def test_the_loss_of_the_saved_step_is_told(lab):
    on_one_disk(lab)
    next(lab.path.glob(f"{NEWEST}/part0.state")).unlink()
    assert "the checkpoint of step 600 is lost" in lab.call("resume", "run", "--duration", 66).stderr
    lab.check()


def test_machines_that_hold_the_saved_step_are_not_left_out_unasked(lab):
    cluster = Cluster(lab, 3).run_until(30)
    trial = Cluster(lab, 3)
    trial.folders = ["backup", "backup1", "backup2"]
    for machine in (1, 2):
        shutil.copytree(lab.path / cluster.folders[machine], lab.path / trial.folders[machine])
    restore_refreshed_backup(
        lab, lambda: cluster.resume_until(60), lambda: trial.resume_until(30, LOST_STEPS)
    )
    for other in trial.folders[1:]:  # so that the step of the trial lacks no part
        shutil.copytree(lab.path / other / "checkpoints", lab.path / "run/checkpoints", dirs_exist_ok=True)
    alone = ("resume", "run", "--hosts", "localhost", "--duration", 66)
    assert "step 600 needs machines that have left" in lab.call(*alone, expect=2).stderr
    lab.call(*alone, "--accept-lost-steps")
    lab.check()
