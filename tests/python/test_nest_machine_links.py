"""A script's machines link again, however often their connections end."""

import contextlib
import os
import socket
import time
from pathlib import Path

import pytest
from descriptors import copy_descriptor
from script_machines import NETWORK, SERVED, Machines, alone, wait_until


def end_connections(pid):
    """Those over TCP. Gives their number."""
    ended = 0
    for entry in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):  # It listens, or has just been closed.
            if not str(entry.readlink()).startswith("socket:"):
                continue
            with socket.socket(fileno=copy_descriptor(pid, int(entry.name))) as end:
                if end.proto == socket.IPPROTO_TCP and end.getpeername():
                    end.shutdown(socket.SHUT_RDWR)
                    ended += 1
    return ended


def test_the_others_wait_for_a_script_that_lives_and_link_again(tmp_path):
    text = NETWORK + "rest()\ntrial()\nrest()\ntrial()"
    with Machines(tmp_path, text, 2, late=[1]) as machines:
        wait_until(lambda: machines.processes(0, "crew"))
        machines.start(1, "--timeout", "9")
        wait_until(lambda: machines.processes(1, "crew"))
        serving = machines.commands[1].pid
        try:
            os.close(copy_descriptor(serving, 1))
        except OSError as error:
            pytest.skip(f"this system lends no descriptors: {error}")
        for _ in range(2):
            with machines.resting():
                for _ in range(20):
                    time.sleep(0.5)
                    wait_until(lambda: end_connections(serving))
        assert machines.ends() == [alone(text, tmp_path), SERVED]
