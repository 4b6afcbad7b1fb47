"""Lets a simulation save, and temporary folders go, before a SIGTERM ends Python.

No handler outlasts a simulation: a forked worker would inherit it, and could miss its pool's SIGTERM.
"""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .forks import handling

before_sigterm: set[Callable[[], None]] = set()


def is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


@contextmanager
def sigterm_passed_on_to(terminate: Callable[[], None]) -> Iterator[None]:
    """A SIGTERM that would end this process at once calls `terminate`, and ends this one after the block."""
    if not is_main_thread() or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
        yield
        return
    came = threading.Event()

    def pass_on(*_: object) -> None:
        came.set()
        terminate()

    try:
        with handling(signal.SIGTERM, pass_on):
            yield
    finally:
        if came.is_set():
            for clean_up in list(before_sigterm):
                clean_up()
            signal.raise_signal(signal.SIGTERM)
