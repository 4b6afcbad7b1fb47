"""Loops over single learned weights, without a request to the program for each.

Reads go ahead of a loop. Sets wait until anything else reads weights, changes the model or simulates.
A kept run does neither: a kill must lose no set, and a later start may leave out any read.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .links import Link


@dataclass(slots=True)
class Rows:
    """Of one list of a link's synapses. Another list of the same link has other rows for them."""

    link: Link
    known: dict[int, float] = field(default_factory=dict)
    unsent: dict[int, float] = field(default_factory=dict)


class SingleLearned:
    def __init__(self, send: Callable[[Link, NDArray[Any], NDArray[Any]], None]) -> None:
        self._send = send
        self._rows: dict[Link, Rows] = {}  # By whole link.
        # The largest that the program has taken. It will neither refuse a smaller one nor widen its sums.
        self._taken: dict[Link, float] = {}
        self._is_sending = False

    def known(self, link: Link) -> dict[int, float]:
        """By row. The caller adds what it reads."""
        return self._rows_of(link).known

    def _rows_of(self, link: Link) -> Rows:
        whole = getattr(link, "whole", link)
        if (rows := self._rows.get(whole)) is None or rows.link is not link:
            self.send()
            rows = self._rows[whole] = Rows(link)
        return rows

    def hold(self, link: Link, row: int, weight: float) -> bool:
        """False if it must be sent at once."""
        taken = self._taken.get(getattr(link, "whole", link), 0)
        if not (0 <= weight <= taken > 0 or taken <= weight < 0):
            return False
        rows = self._rows_of(link)
        rows.known[row] = rows.unsent[row] = weight + 0.0
        return True

    @contextmanager
    def sent_at_once(self, link: Link, weight: float) -> Iterator[None]:
        """Around the call that does so, and changes nothing else."""
        taken, whole = self._taken, getattr(link, "whole", link)
        yield
        self._taken = taken | {whole: max(weight, taken.get(whole, 0), key=abs)}

    def send(self) -> None:
        """If it fails, they wait for the next time."""
        if self._is_sending:  # To set them, it reads their places.
            return
        self._is_sending = True
        try:
            for rows in self._rows.values():
                if rows.unsent:
                    self._send(rows.link, np.array(list(rows.unsent)), np.array(list(rows.unsent.values())))
                    rows.unsent.clear()
        finally:
            self._is_sending = False

    def before_simulating(self) -> None:
        if self._rows:
            self.send()
            self._rows = {}

    def before_change(self) -> None:
        """The program may refuse the changed model, which a script must hear at its next set."""
        self.before_simulating()
        self._taken = {}
