"""The temporary folder of a kernel's models and runs."""

import os
import select
import shutil
import subprocess
import tempfile
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path
from typing import ClassVar

from ..forks import no_fork
from ..interrupts import uninterrupted
from ..sigterm import before_sigterm

# Its input ends without a line if Python is ended by a signal. It goes into the background of a shell that
# ends at once, since a script may wait for all its children.
JANITOR = """trap '' HUP INT TERM; exec 3<&0; { read -r line <&3 || rm -rf -- "$0"; } &"""


class Claim:
    """Processes that are forked while it is held share it, until they end."""

    def __init__(self) -> None:
        self._watched, self._held = os.pipe()

    def release(self) -> None:
        os.close(self._held)

    def has_ended(self) -> bool:
        """After `release`."""
        watch = select.poll()
        watch.register(self._watched, select.POLLHUP)
        return bool(watch.poll(0))

    def close(self) -> None:
        os.close(self._watched)


class Scratch:
    """It goes when its process ends, also as a pool's worker or by a signal, but not with a forked child."""

    _still_read: ClassVar[list["Scratch"]] = []  # Closed ones, which outlive their kernels.

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="spikemux-")).absolute()
        self._owner = os.getpid()
        self._claims: dict[Path, Claim] = {}  # On runs, from which a forked child may read.
        self._released: dict[Path, Claim] = {}
        command = ["/bin/sh", "-c", JANITOR, str(self.path)]
        with no_fork:
            shell = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        shell.wait()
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

    def claim(self, folder: Path) -> None:
        """For a run. Those that the user keeps elsewhere are never discarded."""
        if folder.parent == self.path:
            self._claims[folder] = Claim()

    @uninterrupted()
    def discard(self, folder: Path) -> None:
        """A run that a forked child knows stays for as long as that lives."""
        if not self.is_own or folder not in self._claims:
            return
        claim = self._released[folder] = self._claims.pop(folder)
        claim.release()
        self._remove_unused()

    def _remove_unused(self) -> None:
        for unused in [each for each, claim in self._released.items() if claim.has_ended()]:
            self._released.pop(unused).close()
            shutil.rmtree(unused, ignore_errors=True)

    @uninterrupted()
    def close(self) -> None:
        """If a forked child may still read, the rest goes with a later kernel's, or with this process."""
        for folder in list(self._claims):
            self.discard(folder)
        closed = [each for each in (*Scratch._still_read, self) if each.is_own]
        for each in closed:
            each._remove_unused()
            if not each._released:
                each.remove()
        Scratch._still_read = [each for each in closed if each._released]

    @uninterrupted()
    def remove(self) -> None:
        if self.is_own:
            shutil.rmtree(self.path, ignore_errors=True)
            self.keep()

    def keep(self) -> None:
        self._at_exit.cancel()
        before_sigterm.discard(self.remove)
        with suppress(ValueError, BrokenPipeError), self._janitor:  # It may have been dismissed before.
            self._janitor.write(b"\n")
