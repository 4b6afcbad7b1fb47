"""What the program calls saved would outlast a power loss, by the order of its own system calls."""

import errno
import re
import shutil
from pathlib import Path

from gates import needs_gates
from lab import MOCKS, MODEL
from synced_disk import Disk

PROCESSES = 2


def unsafe_claims(calls, run):
    """Each mark names its checkpoint as saved, and the end of the command all that it leaves."""
    disk, saved_steps, lost = Disk(), set(), []
    terms = [run / "run.json", *(run / "model").iterdir()]
    for call, *paths in calls:
        disk.follow(call, *paths)
        if call == "rename" and (mark := re.match(r"saved([1-9]\d*)-", paths[1].name)):
            saved_steps.add(step := int(mark[1]))
            parts = [name for name in disk.names if name.parent.name.startswith(f"step{step:010}-")]
            assert len(parts) == PROCESSES
            lost += disk.would_lose([*terms, *parts])
            lost += [] if paths[1] in disk.synced_files else [paths[1]]
    assert len(saved_steps) == 4
    return lost + disk.would_lose([run / "report.json", *run.glob("record/*"), *run.glob("checkpoints/*/*")])


def calls_of(lab, monkeypatch, *words):
    log = lab.path / "disk.log"
    monkeypatch.setenv("MOCK_DISK_LOG", str(log))
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libdisk_log.so"))
    lab.call(*words)
    lines = [line.split("\t") for line in log.read_text().splitlines()]
    return [(call, *map(Path, paths)) for call, *paths in lines]


@needs_gates
def test_all_that_is_called_saved_has_been_synced(lab, monkeypatch):
    run = lab.path.resolve() / "new" / "run"
    options = ("--processes", PROCESSES, "--duration", 120, "--checkpoint-every", 30)
    calls = calls_of(lab, monkeypatch, "run", MODEL, "--out", run, *options)
    assert unsafe_claims(calls, run) == []

    for left_out in (
        "part1.",
        "/model.toml",
        "run.json",
        ".spikes",
        "/record$",
        "/checkpoints$",
        "/run$",
        "/new$",
    ):
        fewer = [each for each in calls if each[0] != "sync" or not re.search(left_out, str(each[1]))]
        assert unsafe_claims(fewer, run), left_out


@needs_gates
def test_a_moved_run_syncs_its_model_before_it_calls_a_step_saved(lab, monkeypatch):
    lab.call("run", MODEL, "--out", "before", "--duration", 30)
    run = shutil.copytree(lab.path / "before", lab.path.resolve() / "run")
    terms = [*run.glob("run.json*"), *(run / "model").iterdir()]
    disk, marks = Disk(), 0
    for call, *paths in calls_of(lab, monkeypatch, "resume", run, "--duration", 60):
        disk.follow(call, *paths)
        if call == "rename" and paths[1].name.startswith("saved"):
            assert disk.would_lose(terms) == []
            marks += 1
    assert marks > 1


@needs_gates
def test_a_disk_that_turns_read_only_in_a_folders_sync_saves_nothing(lab, monkeypatch):
    monkeypatch.setenv("MOCK_FAILED_SYNC", f"{errno.EROFS} */step0000000600-*[0-9]")
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libdisk_log.so"))
    done = lab.call("run", MODEL, "--out", "run", "--duration", 90, "--checkpoint-every", 30, expect=3)
    assert "Read-only file system" in done.stderr
    assert lab.status()["last_saved_step"] == 300
