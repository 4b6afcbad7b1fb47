"""Leavers' folders inside a machine's own never change with which machines a plain resume goes on."""

import shutil
import signal
import subprocess

import pytest
from cluster import Cluster, signal_all


def gather(lab, cluster, machines):
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 4
    for machine in machines:
        shutil.copytree(lab.path / f"disk{machine}", lab.path / f"run/from{machine}")


@pytest.mark.parametrize("machines, has_gone_on", [([1, 2, 3], True), ([1, 2, 3], False), ([1], False)])
def test_a_machine_with_subfolders_remembers_its_hosts(lab, machines, has_gone_on):
    cluster = Cluster(lab, 4)
    gather(lab, cluster, machines)
    if has_gone_on:
        cluster.finish()
    saved = lab.report()["last_step"]
    runs = [lab.start("resume", folder, "--duration", 120) for folder in cluster.folders]
    assert runs[0].end() == 0 and lab.report()["first_step"] == saved
    assert [run.end() for run in runs] == [0] * 4
    lab.check()


def test_copies_of_a_run_that_has_saved_since_are_left_over(lab):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    signal_all(runs[1], signal.SIGSTOP)
    subprocess.run(["cp", "-r", "disk1", "run/from1"], cwd=lab.path, check=False)  # a file may yet vanish
    signal_all(runs[1], signal.SIGCONT)
    for _ in range(4):
        runs[0].when_saved_again()
    cluster.stop(runs)
    saved, duration = lab.status()["last_saved_step"], lab.soon("run")
    runs = [lab.start("resume", folder, *duration) for folder in cluster.folders]
    assert runs[0].end() == 0 and lab.report()["first_step"] == saved
    assert "machine 0 of 2" in runs[0].log and runs[1].end() == 0
