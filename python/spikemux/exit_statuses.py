"""Keeps the exit status of a child where the calling process ignores SIGCHLD."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from .errors import SpikemuxError
from .forks import no_fork


class _Keeper:
    """The signal's handling is the whole process's, so there is one keeper, which counts its users."""

    def __init__(self) -> None:
        self._users = 0
        self._was_ignored = False

    @contextmanager
    def __call__(self) -> Iterator[None]:
        """With SIGCHLD ignored the kernel drops the status, and subprocess takes every end for a success."""
        with no_fork:
            if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
                if not _is_main_thread():
                    raise SpikemuxError("SIGCHLD is ignored, so only the main thread can call spikemux")
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                self._was_ignored = True
            self._users += 1
        try:
            yield
        finally:
            with no_fork:
                self._users -= 1
                if self._users == 0 and self._was_ignored and _is_main_thread():
                    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
                    self._was_ignored = False


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


keeping_exit_statuses = _Keeper()
