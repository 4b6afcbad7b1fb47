"""Makes a call happen wholly or not at all.

Each part that it changes enters a context into the call's ExitStack, which is named `pending`. Closing that
makes all changes final, and an exception before then undoes them.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from ..interrupts import uninterrupted


def on_failure(pending: ExitStack, undo: Callable[[], object]) -> None:
    def at_end(kind: type[BaseException] | None, *_: object) -> None:
        if kind is not None:
            with uninterrupted():
                undo()

    pending.push(at_end)


class _Undo(Exception):
    pass


@contextmanager
def on_trial() -> Iterator[ExitStack]:
    """Gives a `pending` whose changes are undone after the block."""
    with suppress(_Undo), ExitStack() as pending:
        yield pending
        raise _Undo
