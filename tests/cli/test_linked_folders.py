"""checkpoints/ and record/ may be links to other disks."""

import shutil

import pytest
from cluster import Cluster
from lab import MODEL
from trees import snapshot

NAMES = ["checkpoints", "record"]


def link(lab, folder, name, target):
    for each in (folder, target):
        (lab.path / each).mkdir(exist_ok=True)
    (lab.path / folder / name).symlink_to(lab.path / target)


def ends(commands):
    return [command.end() for command in commands]


def test_a_new_run_takes_links_to_empty_folders(lab):
    for name in NAMES:
        link(lab, "run", name, name)
    lab.call("run", MODEL, "--out", "run", "--audit", "--processes", 2)
    lab.check()
    link(lab, "second", "record", "record")
    assert "already holds a run" in lab.call("run", MODEL, "--out", "second", expect=2).stderr


@pytest.mark.parametrize("name", NAMES)
def test_machines_that_share_only_one_of_them_are_refused(lab, name):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    first, second = (lab.path / folder / name for folder in cluster.folders)
    second.rename(lab.path / "own")
    second.symlink_to(first)
    before = [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES]
    refused = [cluster.resume(each, "--duration", 210) for each in cluster.all]
    assert ends(refused) == [2, 2] and all("share only one of" in each.log for each in refused)
    assert [snapshot(lab.path / folder / each) for folder in cluster.folders for each in NAMES] == before
    second.unlink()
    second.symlink_to(lab.path / "own")
    cluster.finish()


@pytest.mark.parametrize("name", NAMES)
def test_a_link_to_a_wiped_disk_says_how_to_go_on(lab, name):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    shutil.rmtree(lab.path / "disk1" / name)
    (lab.path / "disk1" / name).symlink_to(lab.path / "wiped")
    refused = cluster.resume(1, "--duration", 210, "--timeout", 5)
    assert refused.end() == 2 and "wiped, which is missing" in refused.log
    (lab.path / "wiped").mkdir()
    cluster.finish()


@pytest.mark.parametrize("name", NAMES)
def test_a_copy_never_writes_into_its_originals_files(lab, name):
    link(lab, "run", name, "large")
    lab.call("run", MODEL, "--out", "run", "--audit")
    before = snapshot(lab.path / "large")
    shutil.copytree(lab.path / "run", lab.path / "shallow", symlinks=True)
    assert "cp -aL" in lab.call("resume", "shallow", "--duration", 210, expect=2).stderr
    shutil.copytree(lab.path / "run", lab.path / "deep")
    lab.call("resume", "deep", "--duration", 210)
    assert snapshot(lab.path / "large") == before
    (lab.path / "run").rename(lab.path / "moved")
    lab.call("resume", "moved", "--duration", 210)
    lab.check("moved")
