"""Readers whose disk answers more slowly than the run's."""

import errno
import os
import signal
import subprocess
from pathlib import Path

import pytest
from gates import Gates, needs_gates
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


@needs_gates
def test_weights_are_read_from_a_run_that_saves_faster_than_folders_are_listed(lab):
    lab.start_endless(1, every=1).when_saved_again()
    slow = os.environ | {"LD_PRELOAD": str(MOCKS / "libslow_listings.so")}
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    assert subprocess.run(words, cwd=lab.path, env=slow, capture_output=True, timeout=60, check=True).stdout


@needs_gates
@pytest.mark.parametrize("is_killed", [False, True])
def test_weights_are_read_on_nfs_although_the_run_removes_their_checkpoint(lab, is_killed):
    """The reader waits at a full pipe."""
    model = lab.path / "model.toml"
    model.write_text(MANY_WEIGHTS)
    run = lab.start("run", model, "--out", "run", *ENDLESS, "--threads", 1, "--checkpoint-every", 20)
    run.when_saved_again()
    (lab.path / "removed").symlink_to(str(errno.ESTALE))
    nfs = os.environ | {"LD_PRELOAD": str(MOCKS / "libbad_disk.so"), "MOCK_BAD_DISK": str(lab.path)}
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    with subprocess.Popen(words, cwd=lab.path, env=nfs, stdout=subprocess.PIPE, process_group=0) as reader:
        assert reader.stdout.readline().startswith(b"source")
        parts = list(lab.path.glob("run/checkpoints/**/*.state"))
        until(lambda: not any(map(Path.exists, parts)), "the run to remove what is read")
        if is_killed:
            send([-reader.pid], signal.SIGKILL)
        rows = sum(1 for _ in reader.stdout)
    assert is_killed or (reader.returncode, rows) == (0, 400_000)
    assert not list(lab.path.glob("run/reading-*"))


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
