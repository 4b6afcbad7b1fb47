"""A script that adopts orphans, as a container's first process does."""

import subprocess
import sys

import pytest
from script_commands import environment, run_text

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


POOL = """
import multiprocessing, os, pathlib, subprocess, threading, time
import spikemux.nest as nest
def trial(_):
    nest.ResetKernel()
    nest.Create("iaf_psc_exp")
    nest.Simulate(1)
def zombies():
    return sum(") Z " in each.read_text() for each in pathlib.Path("/proc").glob("[0-9]*/stat"))
assert os.getpid() == 1 and threading.active_count() == 1  # A script may wait for all threads.
own = [subprocess.Popen(["sh", "-c", "exit 7"], start_new_session=apart) for apart in (False, True)]
with multiprocessing.get_context("fork").Pool(2) as pool:
    pool.map(trial, range(10))
for _ in range(100):
    time.sleep(0.1)
    try:
        if (left := zombies()) <= len(own):
            break
    except OSError:  # One has just gone.
        pass
print(left, *(each.wait() for each in own))
"""
FIRST_PROCESS = ("unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child")


def test_a_pools_trials_pile_up_no_zombies_under_a_containers_first_process(tmp_path):
    if subprocess.run([*FIRST_PROCESS, "true"], check=False).returncode != 0:
        pytest.skip("it needs namespaces")
    command = [*FIRST_PROCESS, sys.executable, "-c", POOL]
    result = subprocess.run(
        command, cwd=tmp_path, env=environment(), capture_output=True, text=True, timeout=120, check=False
    )
    assert result.stdout.split() == ["2", "7", "7"], result.stderr
