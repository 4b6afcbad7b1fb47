"""Keeps signals out of the lines that change a script's state together."""

import _signal  # type: ignore[import]
import signal
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .forks import handling
from .sigterm import is_main_thread

SIGNALS = [int(each) for each in signal.valid_signals()]


@contextmanager
def uninterrupted() -> Iterator[None]:
    """A SIGINT within the block acts after it."""
    if not is_main_thread() or not callable(_signal.getsignal(signal.SIGINT)):
        yield
        return
    came: list[None] = []
    try:
        with handling(signal.SIGINT, lambda *_: came.append(None)):
            yield
    finally:
        if came:
            signal.raise_signal(signal.SIGINT)


@contextmanager
def handlers_put_off() -> Iterator[None]:
    """A script's own signal handlers run after the block, as they do after a call into NEST.

    A second Ctrl-C does not wait, but raises KeyboardInterrupt.
    """
    came: dict[int, None] = {}

    def note(number: int, _: object) -> None:
        if number == signal.SIGINT and number in came:
            raise KeyboardInterrupt
        came[number] = None

    # `signal.getsignal` would take longer for all signals than a short call does.
    handlers = map(_signal.getsignal, SIGNALS) if is_main_thread() else ()
    with ExitStack() as stack:
        stack.callback(lambda: list(map(signal.raise_signal, came)))
        for number, handler in zip(SIGNALS, handlers, strict=False):
            if callable(handler) and handler is not signal.default_int_handler:
                stack.enter_context(handling(number, note))
        yield


@contextmanager
def temporary_folder() -> Iterator[Path]:
    """Python's own removal can turn a Ctrl-C into an OSError, and leave half of the folder."""
    folder = tempfile.TemporaryDirectory(prefix="spikemux-")
    try:
        yield Path(folder.name)
    finally:
        with uninterrupted():
            folder.cleanup()
