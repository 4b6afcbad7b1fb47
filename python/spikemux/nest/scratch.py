"""The temporary folder of a kernel's models and runs."""

import os
import shutil
import tempfile
from multiprocessing.util import Finalize
from pathlib import Path

from ..sigterm import before_sigterm, clean_up_at_sigterm


class Scratch:
    """It goes when its process ends, also as a pool's worker or by SIGTERM, but not with a forked child."""

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="spikemux-"))
        self._owner = os.getpid()
        self._at_exit = Finalize(None, self.remove, exitpriority=0)
        clean_up_at_sigterm(self.remove)

    def remove(self) -> None:
        if self._owner == os.getpid():
            shutil.rmtree(self.path, ignore_errors=True)
        self.keep()

    def keep(self) -> None:
        self._at_exit.cancel()
        before_sigterm.discard(self.remove)
