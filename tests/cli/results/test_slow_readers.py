"""Readers whose disk answers more slowly than the run's."""

import contextlib
import errno
import os
import signal
import subprocess
from pathlib import Path

import pytest
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import ENDLESS, MOCKS, MODEL, PROGRAM, send, until

MANY_WEIGHTS = """
[simulation]
duration_ms = 100

[[population]]
name = "E"
size = 2000
model = "iaf_psc_exp"
params = { I_e = 700 }

[[synapse_type]]
name = "learning"
model = "stdp_synapse"

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 200
synapse_type = "learning"
weight = 0.01
"""
LEARNING = ("--processes", 1, "--threads", 1, "--checkpoint-every", 20, "--weights-every", "checkpoint")


@needs_gates
def test_weights_are_read_from_a_run_that_saves_faster_than_folders_are_listed(lab):
    lab.start_endless(1, every=1).when_saved_again()
    slow = os.environ | {"LD_PRELOAD": str(MOCKS / "libslow_listings.so")}
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    assert subprocess.run(words, cwd=lab.path, env=slow, capture_output=True, timeout=60, check=True).stdout


def start_learning(lab, *options):
    (lab.path / "model.toml").write_text(MANY_WEIGHTS)
    run = lab.start("run", "model.toml", "--out", "run", *ENDLESS, *LEARNING, *options)
    run.when_saved_again()
    return run


@contextlib.contextmanager
def slow_reader(lab, **variables):
    """It has given its first rows, and waits at a full pipe."""
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    with subprocess.Popen(words, cwd=lab.path, env=os.environ | variables, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline().startswith(b"source") and reader.stdout.readline()
        yield reader


def open_files(pid):
    return [os.readlink(link) for link in Path(f"/proc/{pid}/fd").iterdir()]


NO_ROOM = pytest.param(False, marks=open_bug(1361, "without a copy, the reader needs the run's files"))


@needs_gates
@pytest.mark.parametrize("has_room", [True, NO_ROOM])
def test_weights_are_read_on_nfs_although_the_run_removes_their_checkpoint(lab, has_room):
    start_learning(lab)
    (lab.path / "removed").symlink_to(str(errno.ESTALE))
    if not has_room:
        (lab.path / "free").symlink_to("100000")
    with slow_reader(lab, LD_PRELOAD=str(MOCKS / "libbad_disk.so"), MOCK_BAD_DISK=str(lab.path)) as reader:
        parts = list(lab.path.glob("run/checkpoints/**/*.state"))
        until(lambda: not any(map(Path.exists, parts)), "the run to remove what is read")
        rows = 1 + sum(1 for _ in reader.stdout)
    demand((reader.returncode, rows) == (0, 400_000))


@needs_gates
def test_a_reader_on_nfs_starts_again_whichever_read_loses_its_checkpoint(lab, monkeypatch):
    start_learning(lab)
    gates, table = Gates(lab, monkeypatch), lab.path / "table.csv"
    (lab.path / "removed").symlink_to(str(errno.ESTALE))
    monkeypatch.setenv("LD_PRELOAD", f"{MOCKS / 'libgates.so'} {MOCKS / 'libbad_disk.so'}")
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    for passes in range(100):
        table.unlink(missing_ok=True)
        with gates.closed("pread", "part0.state", passes):
            reader = lab.start("weights", "run", "--synapse-type", "learning", "--output", table)
            until(lambda reader=reader: gates.held("pread") or reader.process.poll() is not None)
            if not (part := gates.held("pread")):
                break
            until(lambda part=part: not part.exists(), "the run to remove what is read")
        assert reader.end() == 0, reader.log
        assert table.read_text().count("\n") == 1 + 400_000
    assert 2 < passes < 99


def test_weights_are_read_in_place_without_a_folder_for_the_copy(lab, monkeypatch):
    start_learning(lab).stop()
    words = ("weights", "run", "--synapse-type", "learning")
    copied = lab.call(*words)
    monkeypatch.setenv("TMPDIR", str(lab.path / "missing"))
    in_place = lab.call(*words)
    assert in_place.stdout == copied.stdout
    assert "TMPDIR" in in_place.stderr and "TMPDIR" not in copied.stderr


def test_a_slow_reader_takes_none_of_a_live_runs_room(lab):
    (lab.path / "model.toml").write_text(MANY_WEIGHTS)
    lab.call("run", "model.toml", "--out", "one", *LEARNING, "--duration", 20)
    checkpoint = sum(file.stat().st_size for file in lab.path.glob("one/checkpoints/step*/*"))
    silent = ("--set", "population.0.params.I_e=0")  # so that no record grows
    run = start_learning(lab, *silent, "--disk-budget", int(3.6 * checkpoint))
    with slow_reader(lab) as reader:
        for _ in range(4):
            run.when_saved_again()
        assert not [file for file in open_files(reader.pid) if "/checkpoints/" in file]
        assert sum(1 for _ in reader.stdout) == 400_000 - 1
    assert run.process.poll() is None, run.log


def test_a_reader_that_is_killed_with_all_its_processes_leaves_nothing(lab):
    start_learning(lab).stop()
    (lab.path / "tmp").mkdir()
    before = sorted(lab.path.rglob("*"))
    with slow_reader(lab, TMPDIR=str(lab.path / "tmp")) as reader:
        children = Path(f"/proc/{reader.pid}/task/{reader.pid}/children").read_text().split()
        send([*map(int, children), reader.pid], signal.SIGKILL)
    assert sorted(lab.path.rglob("*")) == before


@needs_gates
def test_weights_are_never_those_of_the_next_run_of_the_folders_name(lab, monkeypatch):
    words = ("weights", "run", "--synapse-type", "learning")
    tables = []
    for seed in (1, 2):
        lab.call("run", MODEL, "--out", "run", "--seed", seed, "--duration", 50)
        tables.append(lab.call(*words).stdout)
        (lab.path / "run").rename(lab.path / f"seed{seed}")
    gates, table = Gates(lab, monkeypatch), lab.path / "table.csv"
    for passes in range(0, 12, 2):  # Each look at the mark takes a few reads.
        table.unlink(missing_ok=True)
        (lab.path / "seed1").rename(lab.path / "run")
        with gates.closed("pread", "record/saved", passes) as reached:
            reader = lab.start(*words, "--output", table)
            reached()
            (lab.path / "run").rename(lab.path / "seed1")
            (lab.path / "seed2").rename(lab.path / "run")
        assert reader.end() != 0 or table.read_text() in tables
        (lab.path / "run").rename(lab.path / "seed2")
