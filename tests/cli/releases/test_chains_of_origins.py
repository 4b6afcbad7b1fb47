"""A branch of an earlier release takes its doubts from its chain of origins."""

import ctypes
import os
import shutil
import struct

import pytest
from earlier import DATA

IN_OPEN, IN_CLOSE_NOWRITE = 0x20, 0x10


@pytest.fixture(autouse=True)
def stored_runs(lab):
    shutil.copytree(DATA / "chain-0.8.2", lab.path, dirs_exist_ok=True)


def test_a_project_keeps_its_doubts_under_another_path(lab):
    assert "other sign" in lab.call("resume", "trials/2", "--duration", 50, expect=2).stderr


def openings_of(file, action):
    """It watches the closings too, since equal events in a row would count as one."""
    libc = ctypes.CDLL(None)
    watch = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watch, bytes(file), IN_OPEN | IN_CLOSE_NOWRITE) >= 0
    action()
    with os.fdopen(watch, "rb") as events:
        return sum(mask == IN_OPEN for _, mask, _, _ in struct.iter_unpack("iIII", events.read() or b""))


def test_an_origin_is_judged_no_more_often_from_further_away(lab):
    shutil.copytree(lab.path / "turned", lab.path / "trials/turned")  # where 0.10.0 finds it too
    shutil.rmtree(lab.path / "turned")
    file = lab.path / "trials/turned/model/model.toml"
    near, far = (openings_of(file, lambda name=name: lab.call("status", f"trials/{name}")) for name in (1, 2))
    assert far == near > 0
