"""An ou_noise_generator's currents go on from their last draw, whatever a script changes meanwhile.

The program keeps no state of a stimulus, so each section lists the `earlier` noise that it goes on from.
"""

from collections.abc import Iterator
from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .links import Link
from .ou_clock import duration_of, next_draw
from .seeding import Draws
from .settings import Settings
from .windows import Window

HOLDING = {"mean": 0.0, "std": 0.0, "tau": 1e100}  # A section with these sends the earlier noise's last draw.
# After so many times of correlation, less is left of a current than the last digit of a normal deviate.
FORGOTTEN = 17


class OuNoise:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._pasts: dict[int, list[Table]] = {}  # What some connections' currents go on from.
        self._unsent: set[int] = set()  # Those that are only a first draw, which has reached no target.
        self._of_rows: dict[Link, NDArray[Any]] = {}  # For each connection, its past's number, or 0.

    def copy(self) -> "OuNoise":
        other = copy(self)  # The pasts are only ever added to.
        other._unsent = set(self._unsent)
        other._of_rows = {link: numbers.copy() for link, numbers in self._of_rows.items()}
        return other

    def note_sent(self, link: Link, rows: NDArray[Any], table: Table, sent: Window, draws: Draws) -> None:
        """A section has ended after it drew in these steps."""
        earlier = [*(table.get("earlier") or []), self._entry(table, sent, draws)]
        passed = np.cumsum([each["duration"] / each["tau"] for each in earlier[::-1]])
        self._note(link, rows, earlier[-1 - int(passed.searchsorted(FORGOTTEN)) :])

    def sections(
        self, link: Link, rows: NDArray[Any], values: Table, wanted: Window, first_id: int
    ) -> Iterator[tuple[NDArray[Any], Table, Window, bool]]:
        """For a generator with these values: some rows, keys for them, their window, and whether it holds."""
        settings, due = self._settings, next_draw(values, self._settings)
        numbers = self._of_rows.setdefault(link, np.zeros(len(link.sources), np.int32))
        if len(new := rows[numbers[rows] == 0]) > 0:  # NEST draws their currents when it first simulates.
            first = self._entry(values, Window(0, 1), settings.draws("noise", first_id))
            self._unsent.add(self._note(link, new, [first]))
        for number in np.unique(numbers[rows]).tolist():
            own, past = rows[numbers[rows] == number], self._pasts[number]
            if held := wanted.before(due):
                self._unsent.discard(number)
                yield own, HOLDING | {"earlier": past}, held, True
            *older, last = past
            is_stationary = number in self._unsent and all(
                last[key] == values[key] for key in ("mean", "std")
            )
            pause = settings.file_ms(due and max(wanted.start - due, 0))
            keys = {} if is_stationary else {"earlier": [*older, last | {"pause": pause or None}]}
            yield own, keys, wanted.after(due), False

    def _entry(self, values: Table, sent: Window, draws: Draws) -> Table:
        duration = self._settings.file_ms(duration_of(sent, values, self._settings))
        keys = {key: values[key] for key in ("mean", "std", "tau", "dt")}
        return keys | {"duration": duration, "draws": draws.table()}

    def _note(self, link: Link, rows: NDArray[Any], past: list[Table]) -> int:
        number = len(self._pasts) + 1
        self._pasts[number] = past
        self._of_rows[link][rows] = number
        return number
