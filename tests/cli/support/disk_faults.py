"""Disks that have bad sectors, are put back from a snapshot, or are mounted by the test."""

import errno
import os
import shutil

from lab import MOCKS

ALONE = ("--hosts", "localhost")

PRIVATE = ("unshare", "--map-root-user", "--mount", "sh", "-ec")


def goes_on_from_the_saved_step(lab):
    lab.call("resume", "run", "--duration", 70, *ALONE)
    assert lab.report()["first_step"] == 500
    lab.check()


def spoil_sectors(lab, monkeypatch, files):
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    for file in files:
        (lab.path / f"read-{file.stat().st_ino}").symlink_to(str(errno.EIO))


def take_snapshot(lab, folder, name="snapshot"):
    shutil.copytree(lab.path / folder, lab.path / name, copy_function=os.link)


def put_back(lab, folder, name="snapshot"):
    """The folder, its `record` and all files keep their inodes."""
    record = lab.path / folder / "record"
    for entry in {*record.parent.iterdir(), *record.iterdir()} - {record}:
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(lab.path / name, lab.path / folder, copy_function=os.link, dirs_exist_ok=True)
