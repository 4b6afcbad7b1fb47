import re
import shutil
import subprocess
import sys
from pathlib import Path

import features
import pytest


def benchmark(*options):
    command = [sys.executable, features.__file__, "--spikemux", shutil.which("spikemux"), "--threads=2"]
    return subprocess.run([*command, "--size=0.01", *options], capture_output=True, text=True)


def rows(pattern):
    done = benchmark(pattern)
    assert done.returncode == 0, done.stderr
    return [line.removeprefix("| ").split(" | ") for line in done.stdout.splitlines()[2:]]


def test_times_and_checks_features_at_two_sizes():
    units = [row[1] for row in rows("from_file|^static_synapse|STDP, brief|one of 100|spikes, nest")]
    assert units == ["synapse built", "synapse built", "delivery", "synapse", "row", "spike"]


@pytest.mark.parametrize(
    "pattern", ["^(branch|multimeter|traces|plan|rehearse|noise)", "^Python", "^Library(?!.*MPI)", "MPI"]
)
def test_each_case_gives_figures(pattern):
    program = Path(shutil.which("spikemux")).with_name("bench_bare_exchange")
    if pattern.startswith(("^Library", "MPI")) and not program.exists():
        pytest.skip("the benchmarks are not built")
    if pattern == "MPI" and b"--mpi" not in subprocess.check_output([program, "--help"]):
        pytest.skip("the build has no MPI")
    if pattern == "^Python":
        pytest.importorskip("neo")
    names = {name for name in features.CASES if re.search(pattern, name)}
    assert {row[0] for row in rows(pattern)} == names != set()


def test_notices_a_wrong_record(tmp_path):
    yardstick = tmp_path / "other_seed"
    yardstick.write_text('#!/bin/sh\nexec spikemux "$@" --seed 1\n')
    yardstick.chmod(0o755)
    done = benchmark("^iaf_psc_exp", "--yardstick", yardstick)
    assert done.returncode == 1
    assert "record_digest differs" in done.stderr
