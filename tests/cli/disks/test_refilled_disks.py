"""A disk that `resume` has refilled is as good as the one that was lost."""

import os
import shutil

import pytest
from cluster import Cluster
from witnesses import LOST_STEPS


@pytest.mark.parametrize(
    ("weights_every", "lost", "processes"),
    [("checkpoint", "disk1", 2), ("checkpoint", "run", 3), (20, "run", 2), (20, "disk1", 3)],
)
def test_a_finished_run_can_fall_back_on_its_refilled_disk_alone(lab, weights_every, lost, processes):
    cluster = Cluster(lab, 2).run_until(60, "--checkpoint-every", 6, "--weights-every", weights_every)
    older = sorted({int(each.name[4:14]) for each in lab.path.glob("run/checkpoints/step*")})[-2]
    shutil.rmtree(lab.path / lost)
    cluster.resume_until(60, "--processes", processes)
    lab.call("resume", lost, "--hosts", "localhost")
    for file in (lab.path / lost).glob("checkpoints/step0000000600-*/*1.state"):
        os.truncate(file, 100)
    assert LOST_STEPS in lab.call("resume", lost, "--duration", 66, expect=2).stderr
    lab.call("resume", lost, "--duration", 66, LOST_STEPS)
    assert lab.report(lost)["first_step"] == older
    lab.check(lost)
