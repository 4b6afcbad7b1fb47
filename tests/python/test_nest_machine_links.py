"""A script's machines link again, however often their connections end."""

import contextlib
import os
import signal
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


def test_a_machine_that_hears_nothing_of_the_script_does_not_stop_its_run(tmp_path):
    """The pause silences only the links to the script, like a cut of one that no spikes take."""
    text = NETWORK + "trial()\nrest()\ntrial()"
    with Machines(tmp_path, text, 2, late=[1]) as machines:
        wait_until(lambda: machines.processes(0, "crew"))
        machines.start(1, "--timeout", "12")
        with machines.resting():
            machines.signal(0, signal.SIGSTOP, "crew")
            time.sleep(16)
            machines.signal(0, signal.SIGCONT, "crew")
        assert machines.ends() == [alone(text, tmp_path), SERVED]
