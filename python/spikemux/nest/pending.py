"""Makes a call happen wholly or not at all.

Each part that it changes enters a context into the call's ExitStack, which is named `pending`. Closing that
makes all changes final, and an exception before then undoes them.
"""

from collections.abc import Callable
from contextlib import ExitStack

from ..interrupts import uninterrupted


def on_failure(pending: ExitStack, undo: Callable[[], object]) -> None:
    def at_end(kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            with uninterrupted():
                undo()

    pending.push(at_end)
