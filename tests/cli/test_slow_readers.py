"""Readers whose disk answers more slowly than the run's."""

import os
import subprocess

from gates import Gates, needs_gates
from lab import MOCKS, MODEL, PROGRAM


@needs_gates
def test_weights_are_read_from_a_run_that_saves_faster_than_folders_are_listed(lab):
    lab.start_endless(1, every=1).when_saved_again()
    slow = os.environ | {"LD_PRELOAD": str(MOCKS / "libslow_listings.so")}
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    assert subprocess.run(words, cwd=lab.path, env=slow, capture_output=True, timeout=60, check=True).stdout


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
