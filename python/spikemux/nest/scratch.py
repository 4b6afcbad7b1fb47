"""The temporary folder of a kernel's models and runs."""

import os
import shutil
import subprocess
import tempfile
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path

from ..sigterm import before_sigterm

# Its input ends without a line if Python is ended by a signal.
JANITOR = 'read -r line || rm -rf -- "$0"'


class Scratch:
    """It goes when its process ends, also as a pool's worker or by a signal, but not with a forked child."""

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="spikemux-")).absolute()
        self._owner = os.getpid()
        command = ["/bin/sh", "-c", f"trap '' HUP INT TERM; {JANITOR}", str(self.path)]
        self._janitor = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        self._at_exit = Finalize(None, self.remove, exitpriority=0)
        before_sigterm.add(self.remove)

    @property
    def is_own(self) -> bool:
        return self._owner == os.getpid()

    def remove(self) -> None:
        if self.is_own:
            shutil.rmtree(self.path, ignore_errors=True)
            self.keep()

    def keep(self) -> None:
        self._at_exit.cancel()
        before_sigterm.discard(self.remove)
        with suppress(ValueError):  # It has been dismissed before.
            self._janitor.communicate(b"\n")
