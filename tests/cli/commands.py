"""What can be told of a command from outside."""

import signal
from pathlib import Path


def has_ended(command):
    return command.process.poll() is not None


def hears_signals(command):
    """The program blocks them, to read them in its own time. Before that they kill it."""
    mask = Path(f"/proc/{command.pid}/status").read_text().partition("SigBlk:")[2].split()[0]
    return int(mask, 16) >> (signal.SIGUSR1 - 1) & 1
