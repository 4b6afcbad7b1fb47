"""Keeps a second start of a script away from the --out of one that still lives, also on another machine."""

import fcntl
import os
import shutil
import struct
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path
from weakref import finalize

WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
WITHOUT_A_RUN = {"script.lock", "lock", "status", "rendezvous"}  # What machines leave as they wait for one.


class OutLock:
    """It is on a file in the first run's folder, since NFS keeps the lock of a folder on each client."""

    def __init__(self, out: Path) -> None:
        self._file, self._owner = out / "run-1/script.lock", os.getpid()

    def take(self) -> bool:
        """Where nothing can be written or locked, the runs' own locks must do."""
        with suppress(OSError):
            while (has_it := self._try()) is None:
                continue
            return has_it
        return True

    def _try(self) -> bool | None:
        """None if a script that has just ended has removed the file."""
        self._file.parent.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(self._file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666)
        self._close = finalize(self, os.close, descriptor)
        self._close.atexit = False
        try:
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, WHOLE_FILE)
        except (BlockingIOError, PermissionError):
            self._close()
            return False
        if not (self._file.exists() and os.path.samestat(os.fstat(descriptor), self._file.stat())):
            self._close()
            return None
        os.register_at_fork(after_in_child=self._close)  # A worker may outlive a killed script.
        Finalize(None, self._release, exitpriority=-2)  # After the recorders' files are settled.
        return True

    def _release(self) -> None:
        if self._owner == os.getpid() and self._close.alive:
            with suppress(OSError):
                if set(os.listdir(self._file.parent)) <= WITHOUT_A_RUN:
                    shutil.rmtree(self._file.parent)
            self._close()
