"""A script that adopts orphans, as a container's first process does."""

import pytest
from test_nest_scripts import run_text

SWEEP = """
import ctypes, os, nest
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
own = os.posix_spawn("/bin/sh", ["sh", "-c", "exit 7"], {})
for trial in range(20):
    nest.ResetKernel()
    nest.Create("iaf_psc_exp")
    nest.Simulate(1)
assert os.waitstatus_to_exitcode(os.waitpid(own, 0)[1]) == 7
zombies = 0
while os.waitpid(-1, os.WNOHANG)[0]:
    zombies += 1
print(zombies)
"""


@pytest.mark.parametrize("options", [(), ("--out", "kept")])
def test_the_trials_of_a_sweep_pile_up_no_zombies(tmp_path, options):
    result = run_text(SWEEP, "--threads", "1", *options, folder=tmp_path)
    assert result.returncode == 0, result.stderr
    assert int(result.stdout) < 10
