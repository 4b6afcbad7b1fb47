"""A script's hosts that freeze, and keep their files open."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import spikemux
from test_nest_host_faults import START
from test_nest_hosts import PATIENCE_S, Hosts

QUICK = ("--evict-after", "2", "--timeout", "7")


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with suppress(spikemux.SpikemuxError, OSError):  # The run has not begun.
            if condition():
                return
        time.sleep(0.01)
    raise TimeoutError


def freeze(hosts, index):
    """Gives its processes. They are thawed before the test's end."""
    frozen = [hosts.processes[index].pid]
    for pid in frozen:
        os.kill(pid, signal.SIGSTOP)
        for file in Path(f"/proc/{pid}/task").glob("*/children"):
            frozen += map(int, file.read_text().split())
    hosts.callback(thaw, frozen)
    return frozen


def thaw(frozen):
    while frozen:
        os.kill(frozen.pop(), signal.SIGCONT)


def test_a_script_goes_on_in_a_shared_folder_after_a_frozen_host_was_evicted(tmp_path):
    out = tmp_path / "shared"
    text = START + "nest.Simulate(20000)\nnest.Simulate(20000)\n"
    with Hosts(tmp_path, text, 3, *QUICK, "--out", str(out), held=True) as hosts:
        wait_until(lambda: spikemux.Run(out / "run-1").status().done_step > 1000)
        freeze(hosts, 2)
        hosts.release()
        assert hosts.ends(2) == [(0, "")] * 2
        assert spikemux.Run(max(out.iterdir())).status().done_step == 400500
