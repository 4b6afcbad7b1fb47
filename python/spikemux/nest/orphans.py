"""Reaps a shell's background processes, which fall to a script that is a container's first process."""

import _thread
import os
import signal
import subprocess
import time
from contextlib import suppress

PERIOD_S = 1

_first_session = os.getsid(0)


def leave_in_background(shell: "subprocess.Popen[bytes]") -> None:
    """Waits for a shell that leads a session, and reaps what earlier ones have left."""
    shell.wait()
    _reap()


def _reap() -> None:
    """The script's own children share its session or lead one. So nobody else waits for the others."""
    with suppress(OSError):  # It may have no child, or no /proc.
        if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            return
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):  # It has gone, or is another's child.
                if os.getsid(pid) not in (pid, _first_session, os.getsid(0)):
                    os.waitpid(pid, os.WNOHANG)


def _keep_reaping() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # They must wake the script's thread.
    while True:
        time.sleep(PERIOD_S)
        _reap()


if os.getpid() == 1:  # It gets its workers' orphans too, and may start no helper itself.
    _thread.start_new_thread(_keep_reaping, ())  # Unlisted, since a script may wait for all threads.
