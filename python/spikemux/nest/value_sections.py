"""A model's [[synapse_values]]: parameters that some synapses have in place of their type's."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..toml_text import COMMENT
from .links import pair_keys
from .nodes import Ids
from .overrides import id_ranges
from .packing import packed

MOST_ROWS_TO_EXTEND = 2000  # A loop over single connections needs few sections, and copies little.
ROWS_PER_SECTION = 100  # A section costs about as much as so many rows.


def turns_of(pairs: NDArray[Any]) -> NDArray[Any]:
    """How many equal ones come before each."""
    order = np.argsort(pairs, kind="stable")
    ascending, turns = pairs[order], np.empty(len(order), np.int32)
    turns[order] = np.arange(len(order)) - ascending.searchsorted(ascending)
    return turns


@dataclass(frozen=True, eq=False)
class Section:
    """Without `turns`, it has all synapses from any of the sources onto any of the targets.

    Otherwise all three are columns, and so are the values. A later row for the same synapse wins.
    """

    synapse_type: str
    line: str
    receptor: int | None
    sources: Ids
    targets: Ids
    turns: NDArray[Any] | None
    values: dict[str, Any]

    def without(self, key: str) -> Section:
        if key not in self.values:
            return self
        return replace(self, values={other: each for other, each in self.values.items() if other != key})

    def joined(self, later: Section) -> Section | None:
        """None unless one section can say both."""
        if self.turns is None or later.turns is None or len(self.turns) > MOST_ROWS_TO_EXTEND:
            return None
        if self.receptor != later.receptor or self.values.keys() != later.values.keys():
            return None
        return replace(
            self,
            sources=np.concatenate([self.sources, later.sources]),
            targets=np.concatenate([self.targets, later.targets]),
            turns=np.concatenate([self.turns, later.turns]),
            values={key: np.concatenate([each, later.values[key]]) for key, each in self.values.items()},
        )

    @cached_property
    def _rows(self) -> NDArray[Any]:
        """Those that count, sorted by source, target and turn."""
        assert self.turns is not None
        pairs = pair_keys(self.sources, self.targets)
        rows = np.argsort(pairs, kind="stable")
        if np.any((np.diff(pairs[rows]) == 0) & (np.diff(self.turns[rows]) < 0)):  # Rare, and far slower.
            rows = np.lexsort((self.turns, pairs))
        return rows[np.append((np.diff(pairs[rows]) != 0) | (np.diff(self.turns[rows]) != 0), True)]

    @cached_property
    def _codes(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """Beside those rows: their pairs, and each pair's first position together with the turn."""
        assert self.turns is not None
        pairs = pair_keys(self.sources, self.targets)[self._rows]
        return pairs, pair_keys(pairs.searchsorted(pairs), self.turns[self._rows])

    def put(self, key: str, sources: Ids, targets: Ids, turns: Any, into: NDArray[Any]) -> None:
        """Gives its values to those of these synapses that it has."""
        if self.turns is None:
            into[np.isin(sources, self.sources) & np.isin(targets, self.targets)] = self.values[key]
            return
        (pairs, codes), wanted = self._codes, pair_keys(sources, targets)
        at = np.minimum(codes.searchsorted(pair_keys(pairs.searchsorted(wanted), turns)), len(codes) - 1)
        is_own = (pairs[at] == wanted) & (self.turns[self._rows[at]] == turns)
        into[is_own] = self.values[key][self._rows[at[is_own]]]

    @cached_property
    def table(self) -> Table:
        """With NEST's ids."""
        head = {COMMENT: self.line, "synapse_type": self.synapse_type, "receptor_type": self.receptor}
        if self.turns is None:
            ends = {"source": id_ranges(self.sources), "target": id_ranges(self.targets)}
            return head | ends | {"params": self.values}
        rows = self._rows
        return head | {
            "source": packed(self.sources[rows]),
            "target": packed(self.targets[rows]),
            "turn": packed(self.turns[rows]) if self.turns.any() else None,
            "params": {key: packed(each[rows]) for key, each in self.values.items()},
        }


def size_of(sections: list[Section], key: str) -> int:
    """Of those that have the key, in rows."""
    return sum(ROWS_PER_SECTION + len(each.sources) for each in sections if key in each.values)


def compacted(sections: list[Section], key: str) -> list[Section]:
    """The same values, without the rows and blocks for this key that later ones override."""
    kept = [rest for each in sections if (rest := each.without(key)).values]
    own = [each for each in sections if key in each.values]
    for receptor in dict.fromkeys(each.receptor for each in own):
        kept += _latest([each for each in own if each.receptor == receptor], key)
    return kept


def _latest(sections: list[Section], key: str) -> Iterator[Section]:
    """The distinct blocks, and then one list of the rows that no later block has."""
    by_ends = {
        (each.sources.tobytes(), each.targets.tobytes()): at
        for at, each in enumerate(sections)
        if each.turns is None
    }
    blocks = sorted(by_ends.values())
    yield from (sections[at] for at in blocks)
    lists = {at: each for at, each in enumerate(sections) if each.turns is not None}
    if not lists:
        return
    columns = zip(
        *((each.sources, each.targets, each.turns, each.values[key]) for each in lists.values()), strict=True
    )
    sources, targets, turns, values = map(np.concatenate, columns)
    places = np.repeat(list(lists), [len(each.sources) for each in lists.values()])
    whole = replace(lists[max(lists)], sources=sources, targets=targets, turns=turns, values={key: values})
    rows = whole._rows
    for at in blocks:
        is_within = np.isin(sources[rows], sections[at].sources) & np.isin(
            targets[rows], sections[at].targets
        )
        rows = rows[~is_within | (places[rows] > at)]
    if len(rows) > 0:
        yield replace(
            whole, sources=sources[rows], targets=targets[rows], turns=turns[rows], values={key: values[rows]}
        )
