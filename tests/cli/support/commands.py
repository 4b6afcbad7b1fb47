"""What can be told of a command from outside."""

import json
import signal
import time
from pathlib import Path


def has_ended(command):
    return command.process.poll() is not None


def hears_signals(command):
    """The program blocks them, to read them in its own time. Before that they kill it."""
    mask = Path(f"/proc/{command.pid}/status").read_text().partition("SigBlk:")[2].split()[0]
    return int(mask, 16) >> (signal.SIGUSR1 - 1) & 1


def happens_within(seconds, condition):
    end = time.monotonic() + seconds
    while not (has_happened := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    return has_happened


def ends(commands):
    return [command.end() for command in commands]


def spikes(lab, folder):
    return lab.call("spikes", folder).stdout


def stored_duration(lab, folder):
    return json.loads((lab.path / folder / "run.json").read_text())["options"]["duration"]
