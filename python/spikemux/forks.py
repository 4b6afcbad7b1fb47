"""Keeps a call's pipes and signal handlers out of workers that another thread forks meanwhile.

A pool's own thread does that whenever it replaces a worker.
"""

import _signal  # type: ignore[import]
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

# Held while a process is started. A worker that got the writing end of its pipes would keep them from ending.
no_fork = threading.RLock()
_replaced: list[tuple[int, Any]] = []


@contextmanager
def handling(number: int, handler: Callable[..., None]) -> Iterator[None]:
    """On the main thread. A worker that is forked within the block has the handler from before it."""
    with no_fork:  # `signal.signal` takes ten times as long, since it tries to make an enum of each handler.
        before = _signal.signal(number, handler)
        _replaced.append((number, before))
    try:
        yield
    finally:
        with no_fork:
            del _replaced[-1:]
            _signal.signal(number, before)


def _in_child() -> None:
    while _replaced:
        _signal.signal(*_replaced.pop())
    no_fork.release()


os.register_at_fork(before=no_fork.acquire, after_in_parent=no_fork.release, after_in_child=_in_child)
