"""Readers whose disk answers more slowly than the run's."""

import os
import subprocess

import pytest
from gates import needs_gates
from lab import MOCKS, PROGRAM


@needs_gates
@pytest.mark.xfail(
    reason="bug 321: the run removes each checkpoint before it is opened", raises=subprocess.TimeoutExpired
)
def test_weights_are_read_from_a_run_that_saves_faster_than_folders_are_listed(lab):
    lab.start_endless(1, every=1).when_saved_again()
    slow = os.environ | {"LD_PRELOAD": str(MOCKS / "libslow_listings.so")}
    words = [PROGRAM, "weights", "run", "--synapse-type", "learning"]
    assert subprocess.run(words, cwd=lab.path, env=slow, capture_output=True, timeout=4, check=True).stdout
