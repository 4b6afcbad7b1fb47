"""The temporary folder of a kernel's models and runs."""

import os
import shutil
import subprocess
import tempfile
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path

from ..forks import no_fork
from ..interrupts import uninterrupted
from ..sigterm import before_sigterm
from .orphans import leave_in_background

# Its input ends without a line if Python is ended by a signal. It goes into the background of a shell that
# ends at once, since a script may wait for all its children.
JANITOR = """trap '' HUP INT TERM; exec 3<&0; { read -r line <&3 || rm -rf -- "$0"; } &"""


class Scratch:
    """It goes when its process ends, also as a pool's worker or by a signal, but not with a forked child."""

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="spikemux-")).absolute()
        self._owner = os.getpid()
        command = ["/bin/sh", "-c", JANITOR, str(self.path)]
        with no_fork:
            shell = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        leave_in_background(shell)
        assert shell.stdin is not None
        self._janitor = shell.stdin
        self._at_exit = Finalize(None, self.remove, exitpriority=-1)  # After the workers have been joined.
        before_sigterm.add(self.remove)

    @property
    def is_own(self) -> bool:
        return self._owner == os.getpid()

    @property
    def holders(self) -> tuple[int, ...]:
        """After a signal has ended Python, the folder stays for as long as a process has these open."""
        return () if self._janitor.closed else (self._janitor.fileno(),)

    @uninterrupted()
    def remove(self) -> None:
        if not self.is_own:
            return
        shutil.rmtree(self.path, ignore_errors=True)
        self._at_exit.cancel()
        before_sigterm.discard(self.remove)
        with suppress(ValueError, BrokenPipeError), self._janitor:  # It may have been dismissed before.
            self._janitor.write(b"\n")
