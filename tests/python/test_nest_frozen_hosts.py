"""A script's host that freezes, and keeps its files open."""

import os
import signal
import time
from pathlib import Path

import pytest
import spikemux
from test_nest_host_faults import START
from test_nest_hosts import Hosts


def wait_until_it_simulates(folder):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        try:
            if spikemux.Run(folder).status().done_step > 1000:
                return
        except spikemux.SpikemuxError:  # It has not begun.
            time.sleep(0.01)


@pytest.mark.xfail(reason="bug 364: the next Simulate finds the folder in use")
def test_a_script_goes_on_in_a_shared_folder_after_a_frozen_host_was_evicted(tmp_path):
    out = tmp_path / "shared"
    text = START + "nest.Simulate(20000)\nnest.Simulate(20000)\n"
    with Hosts(tmp_path, text, 3, "--evict-after", "2", "--timeout", "7", "--out", str(out)) as hosts:
        wait_until_it_simulates(out / "run-1")
        frozen = [hosts.processes[2].pid]
        try:
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
                for file in Path(f"/proc/{pid}/task").glob("*/children"):
                    frozen += map(int, file.read_text().split())
            errors = [each.communicate(timeout=60)[1] for each in hosts.processes[:2]]
        finally:
            for pid in reversed(frozen):
                os.kill(pid, signal.SIGKILL)
        assert [each.returncode for each in hosts.processes[:2]] == [0, 0], errors[0]
