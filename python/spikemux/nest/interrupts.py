"""Keeps a Ctrl-C out of the few lines that change a script's state together."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from ..sigterm import is_main_thread


@contextmanager
def uninterrupted() -> Iterator[None]:
    """A SIGINT within the block acts after it."""
    if not is_main_thread() or not callable(signal.getsignal(signal.SIGINT)):
        yield
        return
    came = threading.Event()
    handler = signal.signal(signal.SIGINT, lambda *_: came.set())
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        if came.is_set():
            signal.raise_signal(signal.SIGINT)
