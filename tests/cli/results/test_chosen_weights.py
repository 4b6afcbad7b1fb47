"""Summaries of the weights of a run whose checkpoints lie on several disks."""

import shutil

from cluster import Cluster
from lab import MODEL


def test_several_disks_give_the_summaries_of_one(lab):
    lab.call("run", MODEL, "--out", "whole")
    cluster = Cluster(lab, 3).run_until(
        200, "--processes", 3, "--checkpoint-every", 30, "--weights-every", 90
    )
    first, *others = (lab.path / folder for folder in cluster.folders)
    chosen = ("--projection", 0, "--sources", "3-30,41")
    assert "missing" in lab.call("weights", first, *chosen, "--means", expect=2).stderr
    for other in others:
        shutil.copytree(other / "checkpoints", first / "checkpoints", dirs_exist_ok=True)
    for summary in (), ("--histogram", 9), ("--means", "--group", "cued=1-10"):
        found, expected = (lab.call("weights", run, *chosen, *summary).stdout for run in (first, "whole"))
        assert found == expected and found.count("\n") > 4
