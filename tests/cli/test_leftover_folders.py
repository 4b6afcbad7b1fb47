"""Leavers' folders inside a machine's own make a plain resume go on alone only if they hold the whole run."""

import shutil

import pytest
from cluster import Cluster


def gather(lab, cluster, machines):
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 4
    for machine in machines:
        shutil.copytree(lab.path / f"disk{machine}", lab.path / f"run/from{machine}")


@pytest.mark.parametrize("machines, has_gone_on", [([1, 2, 3], True), ([1], False)])
def test_a_machine_with_old_or_too_few_subfolders_remembers_its_hosts(lab, machines, has_gone_on):
    cluster = Cluster(lab, 4)
    gather(lab, cluster, machines)
    if has_gone_on:
        cluster.finish()
    saved = lab.report()["last_step"]
    runs = [lab.start("resume", folder, "--duration", 120) for folder in cluster.folders]
    assert runs[0].end() == 0 and lab.report()["first_step"] == saved
    assert [run.end() for run in runs] == [0] * 4
    lab.check()


def test_a_machine_with_the_folders_of_all_others_goes_on_alone(lab):
    gather(lab, Cluster(lab, 4), [1, 2, 3])
    lab.finish()
