"""scripts/test keeps a signal that is meant for a dead process from hitting another test's."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts/test"
APART = ("unshare", "--pid", "--mount-proc", "--kill-child")
FEW_IDS = 1000
THREADS = 2 * FEW_IDS
COUNT_IDS = f"""
import threading
threads = [threading.Thread() for _ in range({THREADS})]
for thread in threads:
    thread.start()
    thread.join()
print(len({{thread.native_id for thread in threads}}))
"""


def require_a_limit_of_its_own() -> None:
    """Before Linux 6.14, a namespace's pid_max is that of the whole machine."""
    if [*map(int, re.findall(r"\d+", os.uname().release)[:2])] < [6, 14]:
        pytest.skip("needs Linux 6.14")
    if subprocess.run([*APART, "test", "-w", "/proc/sys/kernel/pid_max"]).returncode != 0:
        pytest.skip("needs process ids of its own")


def test_no_id_is_used_twice_although_the_machine_has_few(tmp_path: Path) -> None:
    require_a_limit_of_its_own()
    # The script refuses the stage, and its shell then counts where the tests would have run.
    hook = tmp_path / "hook"
    hook.write_text(shlex.join(["trap", shlex.join([sys.executable, "-c", COUNT_IDS]), "EXIT"]))
    with_few_ids = ("sh", "-ec", f'echo {FEW_IDS} > /proc/sys/kernel/pid_max; "$@"', "sh")
    command = [*APART, *with_few_ids, "env", f"BASH_ENV={hook}", SCRIPT, "no such stage"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stdout) == (2, f"{THREADS}\n")
    assert "Unknown argument 'no such stage'" in done.stderr
