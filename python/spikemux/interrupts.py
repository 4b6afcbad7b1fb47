"""Keeps a Ctrl-C out of the few lines that change a script's state together."""

import signal
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .forks import handling
from .sigterm import is_main_thread


@contextmanager
def uninterrupted() -> Iterator[None]:
    """A SIGINT within the block acts after it."""
    if not is_main_thread() or not callable(signal.getsignal(signal.SIGINT)):
        yield
        return
    came = threading.Event()
    try:
        with handling(signal.SIGINT, lambda *_: came.set()):
            yield
    finally:
        if came.is_set():
            signal.raise_signal(signal.SIGINT)


@contextmanager
def temporary_folder() -> Iterator[Path]:
    """Python's own removal can turn a Ctrl-C into an OSError, and leave half of the folder."""
    folder = tempfile.TemporaryDirectory(prefix="spikemux-")
    try:
        yield Path(folder.name)
    finally:
        with uninterrupted():
            folder.cleanup()
