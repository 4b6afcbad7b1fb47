"""OpenMP's binding of the caller does not pass on to the program."""

import os
import subprocess
import sys
from pathlib import Path

import spikemux

CALLER = """
import ctypes, os
from spikemux.program import supervise

ctypes.CDLL("libgomp.so.1")
assert len(os.sched_getaffinity(0)) == 1
supervise(["-c", "import os; print(sorted(os.sched_getaffinity(0)))"], echo=True, poll=None)
assert len(os.sched_getaffinity(0)) == 1
"""


def test_a_caller_that_openmp_has_bound_gives_the_program_all_its_cores():
    binding = {"OMP_PROC_BIND": "true", "OMP_PLACES": "threads"}
    paths = {"PYTHONPATH": str(Path(spikemux.__file__).parents[1]), "SPIKEMUX_PROGRAM": sys.executable}
    done = subprocess.run(
        [sys.executable, "-c", CALLER], env=os.environ | binding | paths, capture_output=True, text=True
    )
    assert (done.returncode, done.stderr) == (0, f"{sorted(os.sched_getaffinity(0))}\n")
