"""A noise_generator holds its currents until its next draw, whatever a script changes meanwhile."""

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .links import Link
from .seeding import Draws
from .settings import Settings


@dataclass(frozen=True)
class NoiseDraw:
    values: Table  # The generator's at that time.
    draws: Draws | None
    counter: int  # Its step among those of the draws.
    next_step: int


class HeldNoise:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._draws: list[NoiseDraw | None] = [None]
        self._of_rows: dict[Link, NDArray[Any]] = {}  # For each connection, its last draw's position.

    def copy(self) -> "HeldNoise":
        other = copy(self)  # The draws are only ever added to.
        other._of_rows = {link: positions.copy() for link, positions in self._of_rows.items()}
        return other

    def hold(self, link: Link, rows: NDArray[Any], draw: NoiseDraw | None) -> None:
        self._of_rows[link][rows] = len(self._draws)
        self._draws.append(draw)

    def draws_of(
        self, link: Link, rows: NDArray[Any], step: int
    ) -> Iterator[tuple[NDArray[Any], NoiseDraw | None]]:
        """The rows, by the draw that they still hold in this step."""
        free = rows
        if link in self._of_rows:
            positions = self._of_rows[link][rows]
            held = [at for at in np.unique(positions) if (draw := self._draws[at]) and draw.next_step > step]
            yield from ((rows[positions == at], self._draws[at]) for at in held)
            free = rows[~np.isin(positions, held)]
        if len(free) > 0:
            yield free, None

    def rows_to_redraw(self, links: list[Link]) -> dict[Link, NDArray[Any]]:
        """Takes all links that have such a generator. One that has got new targets draws anew at once."""
        known = list(self._of_rows)
        new = [link for link in links if link not in self._of_rows]
        self._of_rows |= {link: np.zeros(len(link.sources), np.int32) for link in new}
        if not (new and known):
            return {}
        grown = np.concatenate([self._senders(link) for link in new])
        rows = {link: np.flatnonzero(np.isin(self._senders(link), grown)) for link in known}
        return {link: own for link, own in rows.items() if len(own) > 0}

    def _senders(self, link: Link) -> NDArray[Any]:
        """NEST has a copy of a generator on each thread."""
        threads = self._settings.values["local_num_threads"]
        return np.asarray(link.sources.astype(np.int64) * threads + link.targets % threads)
