"""Disks that were put back from a snapshot, or are of another try."""

import shutil

from cluster import Cluster
from disk_faults import put_back, take_snapshot


def test_an_old_disk_takes_shares_for_the_present_number_of_processes(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(machine, "--processes", 2) for machine in cluster.all]] == [
        0,
        0,
    ]
    take_snapshot(lab, "disk1")
    cluster.finish("--processes", 3)
    put_back(lab, "disk1")
    cluster.finish("--shares", "1,2,1", "--timeout", 10)


def test_a_first_disk_from_an_earlier_try_is_the_one_that_leaves(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    (lab.path / "run").rename(lab.path / "old")
    for folder in cluster.folders[1:]:
        shutil.rmtree(lab.path / folder)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    cluster.folders[0] = "old"
    runs = [cluster.resume(machine, "--duration", 300) for machine in cluster.all]
    assert runs[0].end() == 2
    cluster.folders[0] = "run"
    runs[0] = cluster.resume(0, "--duration", 300)
    assert [run.end() for run in runs] == [0] * 3


def test_a_shorter_list_goes_on_after_the_loss_of_a_disk(lab):
    pair = Cluster(lab, 3).run_until(50).only([0, 1])
    pair.resume_until(100)
    shutil.rmtree(lab.path / "disk1")
    pair.resume_until(150)
    assert lab.report()["first_step"] == 1000
    lab.check()
