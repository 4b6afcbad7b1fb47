"""A section's `start` and `stop`, in steps."""

from typing import NamedTuple

from ..model import Table
from .settings import Settings

MOST_STEPS = (1 << 31) - 1
NEVER = 1 << 62


class Window(NamedTuple):
    start: int
    stop: int = NEVER

    def __bool__(self) -> bool:
        return self.start < self.stop

    def after(self, step: int) -> "Window":
        return Window(max(self.start, step), self.stop)

    def before(self, step: int) -> "Window":
        return Window(self.start, min(self.stop, step))

    def keys(self, settings: Settings) -> Table:
        stop = None if self.stop == NEVER else settings.file_ms(self.stop)
        return {"start": settings.file_ms(self.start) or None, "stop": stop}


def window_of(table: Table, settings: Settings) -> Window:
    start = settings.steps_in(table["start"], "start")
    return Window(start, min(settings.steps_in(table["stop"], "stop"), NEVER) if "stop" in table else NEVER)
