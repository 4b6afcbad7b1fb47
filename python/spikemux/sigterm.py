"""Lets a simulation save, and temporary folders go, before a SIGTERM ends Python."""

import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

before_sigterm: set[Callable[[], None]] = set()


def is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _clean_up_and_end(*_: object) -> None:
    for clean_up in list(before_sigterm):
        clean_up()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def _would_end_at_once() -> bool:
    """A handler of the user's own is left alone."""
    return is_main_thread() and signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, _clean_up_and_end)


def clean_up_at_sigterm(clean_up: Callable[[], None]) -> None:
    before_sigterm.add(clean_up)
    if _would_end_at_once():
        signal.signal(signal.SIGTERM, _clean_up_and_end)


@contextmanager
def sigterm_passed_on_to(process: subprocess.Popen[str]) -> Iterator[None]:
    """A SIGTERM that would end this process at once goes to `process`, and ends this one after the block."""
    if not _would_end_at_once():
        yield
        return
    came = threading.Event()

    def pass_on(*_: object) -> None:
        came.set()
        process.terminate()

    before = signal.signal(signal.SIGTERM, pass_on)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, before)
        if came.is_set():
            signal.raise_signal(signal.SIGTERM)
