"""Reaps a shell's background processes, which fall to a script that is a container's first process."""

import os
import subprocess

from ..forks import no_fork

_groups: set[int] = set()


def leave_in_background(shell: "subprocess.Popen[bytes]") -> None:
    """Waits for a shell that leads a process group, and reaps those of the earlier groups that have ended."""
    shell.wait()
    with no_fork:
        _groups.add(shell.pid)
        for group in list(_groups):
            try:
                while os.waitpid(-group, os.WNOHANG)[0]:
                    pass
            except ChildProcessError:  # None is left, or another process has adopted them.
                _groups.discard(group)


os.register_at_fork(after_in_child=_groups.clear)
