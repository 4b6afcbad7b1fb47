"""A process whose locks the file server has dropped changes nothing once another has taken its place."""

import fcntl
import itertools
import os
import shutil
import signal
import struct
from pathlib import Path

import pytest
from descriptors import copy_descriptor
from gates import Gates, needs_gates
from lab import MODEL, send, until
from trees import snapshot


def drop_locks(pid):
    """As at the end of its machine's lease."""
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        if entry.readlink().name == "lock":
            try:
                copy = copy_descriptor(pid, int(entry.name))
            except OSError as error:
                pytest.skip(f"this system lends no descriptors: {error}")
            with open(copy, "rb"):
                fcntl.fcntl(copy, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 0, 0))


def is_paused(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] in "TZ"


def stored_in(folder):
    """A sleeper may have left a draft, and may remove that."""
    files = snapshot(folder, leave_out=["status"])
    return {name: content for name, content in files.items() if ".tmp" not in name}


def wake_from_each_sync(lab, monkeypatch, prepare, *words):
    plain = dict(os.environ)
    gates = Gates(lab, monkeypatch)
    for passes in itertools.count():
        shutil.rmtree(lab.path / "run", ignore_errors=True)
        prepare()
        with gates.closed("sync", f"{lab.path}/run", passes):
            old = lab.start(*words, "--threads", 1)
            until(lambda old=old: gates.held("sync") or old.process.poll() is not None, "a sync or the end")
            if not (held := gates.held("sync")):
                assert old.end() == 0 and passes > 10
                return
            send([old.pid], signal.SIGSTOP)
            until(lambda old=old: is_paused(old.pid), "the pause")
            send(children := old.children(), signal.SIGSTOP)
            drop_locks(old.pid)
            lab.call("run", MODEL, "--out", "run", "--resume", "--threads", 1, "--duration", 30, env=plain)
            before = stored_in(lab.path / "run")
        send([*children, old.pid], signal.SIGCONT)
        assert old.end() in (0, 2, 3), held
        assert stored_in(lab.path / "run") == before, held
        lab.check()


@needs_gates
def test_one_that_wakes_in_a_first_start(lab, monkeypatch):
    wake_from_each_sync(lab, monkeypatch, lambda: None, "run", MODEL, "--out", "run", "--duration", 20)


@needs_gates
def test_one_that_wakes_in_a_resume(lab, monkeypatch):
    lab.call("run", MODEL, "--out", "begun", "--threads", 1, "--duration", 10)

    def prepare():
        shutil.copytree(lab.path / "begun", lab.path / "run")

    wake_from_each_sync(lab, monkeypatch, prepare, "resume", "run", "--duration", 20)
