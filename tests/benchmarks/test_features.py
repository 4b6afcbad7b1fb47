import shutil
import subprocess
import sys

import features


def benchmark(*options):
    command = [sys.executable, features.__file__, "--spikemux", shutil.which("spikemux"), "--threads=2"]
    return subprocess.run([*command, "--size=0.01", *options], capture_output=True, text=True)


def test_times_and_checks_features_at_two_sizes():
    done = benchmark("from_file|^static_synapse|resume, STDP|one of 100|spikes, nest")
    assert done.returncode == 0, done.stderr
    units = [line.split(" | ")[1] for line in done.stdout.splitlines()[2:]]
    assert units == ["synapse built", "synapse built", "delivery", "synapse", "row", "spike"]


def test_notices_a_wrong_record(tmp_path):
    yardstick = tmp_path / "other_seed"
    yardstick.write_text('#!/bin/sh\nexec spikemux "$@" --seed 1\n')
    yardstick.chmod(0o755)
    done = benchmark("^iaf_psc_exp", "--yardstick", yardstick)
    assert done.returncode == 1
    assert "record_digest differs" in done.stderr
