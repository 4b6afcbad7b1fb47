"""Each start makes sure of every machine's copy of a script's log."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from cluster import Cluster
from commands import ends
from earlier import ACCEPT, CONTINUED_BY_OWN_RELEASE, stored
from gates import needs_gates
from lab import MOCKS
from synced_disk import Disk


@pytest.fixture
def cluster(lab):
    stored(lab, "0.7.0/script")
    cluster = Cluster(lab, 2)
    cluster.resume_until(150, "--processes", 2, ACCEPT)
    return cluster


@needs_gates
def test_a_log_that_may_be_in_memory_only_is_written_anew_before_a_save(lab, cluster, monkeypatch):
    """After a failed sync, Linux keeps the pages but no longer writes them, and the next one succeeds."""
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libdisk_log.so"))
    monkeypatch.setenv("MOCK_DISK_LOG", str(lab.path / "calls"))
    cluster.resume_until(200)
    disk, logs = Disk(), [*lab.path.glob("*/model/changes.log*")]
    for call, *paths in map(str.split, (lab.path / "calls").read_text().splitlines()):
        if call == "rename" and Path(paths[1]).name.startswith("saved2000"):
            break
        disk.follow(call, *(lab.path / path for path in paths))
    assert len(logs) == 3 and {*logs} <= disk.names and not disk.would_lose(logs)


def test_a_log_that_ends_before_another_machines_checkpoint_is_refused_and_kept(lab, cluster):
    shutil.rmtree(lab.path / "run")
    log = lab.path / "disk1/model/changes.log"
    whole = log.read_bytes()
    log.write_bytes(damaged := whole.replace(b"-56.0", b"-57.0", 1))
    commands = [cluster.resume(each, "--duration", 450) for each in cluster.all]
    assert ends(commands) == [2, 2] and "changes before step 1500 are not known" in commands[0].log
    assert log.read_bytes() == damaged
    log.write_bytes(whole)
    cluster.resume_until(450)
    assert CONTINUED_BY_OWN_RELEASE["0.7.0/script"].items() <= lab.report().items()


@needs_gates
@pytest.mark.parametrize("folder", ["run", "disk1"])
def test_other_machines_replace_a_log_on_a_bad_sector(lab, cluster, monkeypatch, folder):
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    for log in lab.path.glob(f"{folder}/model/changes.log*"):
        inode = os.fstat(lab.enter_context(log.open()).fileno()).st_ino  # which no new file gets while open
        (lab.path / f"read-{inode}").symlink_to(str(errno.EIO))
    cluster.resume_until(450)
    assert lab.report()["first_step"] == 1500
    assert CONTINUED_BY_OWN_RELEASE["0.7.0/script"].items() <= lab.report().items()
