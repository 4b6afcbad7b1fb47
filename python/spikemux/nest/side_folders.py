"""The folders of one trial: `run-N`, and beside it `run-N.2` and so on, for a script's detours.

A detour that only reads leaves the same history, so a script without it may find its later steps there. It
visits each further folder once its own has no more answers, and comes home unless that one reaches further.
"""

from collections.abc import Callable
from typing import NamedTuple

from .recollection import UnusableRun


class AnswersElsewhere(UnusableRun):
    """Another of the trial's folders is the one to go on in, or may be."""


class Home(NamedTuple):
    side: int
    step: int  # Up to which it has answers.


class SideFolders:
    def __init__(self) -> None:
        self.side = 1  # The present one.
        self._home: Home | None = None  # During a visit.
        self._visited = 1  # The last.
        self._is_leaving = False

    @property
    def is_visiting(self) -> bool:
        return self._home is not None

    def step_aside(self) -> None:
        self.side, self._home = self.side + 1, None

    def on_last_answer(self, step: int, holds_run: Callable[[int], bool]) -> None:
        """Raises unless the program is to go on in the present folder, whose answers end at that step."""
        if self._home and step > self._home.step:
            self._home = None
        if not self._home and holds_run(max(self.side, self._visited) + 1):
            self._home, self._is_leaving = Home(self.side, step), True
        if self._home:
            raise AnswersElsewhere

    def move_on(self) -> bool:
        """After the present folder has failed a visitor, or has sent the script on. True if it goes home."""
        assert self._home is not None
        if self._is_leaving:
            self.side = self._visited = max(self.side, self._visited) + 1
            self._is_leaving = False
            return False
        self.side, self._home = self._home.side, None
        return True
