"""Weights that a script has set for some of a link's connections, in place of those that its gain gives."""

from dataclasses import dataclass, field
from functools import cached_property
from itertools import filterfalse
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .nodes import Ids, Nodes

Bounds = tuple[int, int, int, int]  # The lowest and highest source, and the same of the targets.


@dataclass(frozen=True, eq=False)
class Block:
    """All connections from any of these onto any of those. Both ascend."""

    sources: Ids
    targets: Ids
    weight: float
    _table: Table = field(default_factory=dict)

    def among(self, sources: Ids, targets: Ids) -> NDArray[Any]:
        return np.asarray(_are_in(sources, self.sources) & _are_in(targets, self.targets))

    def table(self, nodes: Nodes, rows: Any) -> Table:
        if not self._table:
            source, target = (id_ranges(nodes.model_ids(ids)) for ids in (self.sources, self.targets))
            self._table.update(source=source, target=target, weight=self.weight)
        return self._table

    @cached_property
    def bounds(self) -> Bounds:
        return self.sources.item(0), self.sources.item(-1), self.targets.item(0), self.targets.item(-1)


def _are_in(ids: Ids, ascending: Ids) -> NDArray[Any]:
    first, last = ascending.item(0), ascending.item(-1)
    return (ids >= first) & (ids <= last) if last - first < len(ascending) else np.isin(ids, ascending)


@dataclass(frozen=True, eq=False)
class Pairs:
    """All connections of some pairs of neurons, sorted by target, source and row."""

    sources: Ids
    targets: Ids
    weight: NDArray[Any]
    rows: NDArray[Any]

    def among(self, sources: Ids, targets: Ids) -> NDArray[Any]:
        return self.rows

    def table(self, nodes: Nodes, rows: Any) -> Table:
        """For the projection that has these of the link's rows."""
        own = np.isin(self.rows, rows) if isinstance(rows, np.ndarray) else rows
        source, target = (nodes.model_ids(ids[own]) for ids in (self.sources, self.targets))
        return {"source": source, "target": target, "weight": self.weight[own]}


def pair_order(sources: Ids, targets: Ids) -> tuple[NDArray[Any], NDArray[Any]]:
    """The rows by their pairs, and those pairs, each as one number."""
    pairs = targets.astype(np.int64) << 32 | sources
    rows = np.argsort(pairs, kind="stable")
    return rows, pairs[rows]


class Sheet:
    """All weights of a listed link, which are set in place. `plain` is what its gain makes of the `first`."""

    def __init__(
        self, sources: Ids, targets: Ids, order: tuple[Any, Any], first: Any, plain: Any, weights: Any
    ) -> None:
        self.sources, self.targets, self.first, self.plain = sources, targets, first, plain
        self.weights: NDArray[Any] = np.array(weights, float)
        self._rows, self._pairs = order
        self._has_multapses = bool((self._pairs[1:] == self._pairs[:-1]).any())
        self.is_plain = np.ones(len(sources), bool)
        if (self.weights != plain).any():
            self.is_plain[self.pairs().rows] = False
        self.listed = len(sources) - np.count_nonzero(self.is_plain)
        self.witnesses = np.count_nonzero(first[self.is_plain])  # The rows that tell its gain.

    def rows_beside(self, row: int) -> list[int]:
        """All of its pair."""
        if not self._has_multapses:
            return [row]
        pair = self.targets.item(row) << 32 | self.sources.item(row)
        first, end = self._pairs.searchsorted((pair, pair + 1)).tolist()
        return list(self._rows[first:end].tolist())

    def set(self, row: int, weight: float, beside: list[int]) -> None:
        """To another than its plain one."""
        self.weights[row] = weight
        for each in filter(self.is_plain.item, beside):
            self.witnesses -= self.first.item(each) != 0
            self.listed += 1
            self.is_plain[each] = False

    def pairs(self) -> Pairs:
        return pairs_with(self.sources, self.targets, self.weights, self.weights != self.plain)


class Singles:
    """The Pairs of a sheet, which are worked out only when they are needed. Each `set` makes a new one."""

    def __init__(self, sheet: Sheet) -> None:
        self.sheet = sheet

    @cached_property
    def pairs(self) -> Pairs:
        return self.sheet.pairs()

    @property
    def weight(self) -> NDArray[Any]:
        return self.pairs.weight

    def among(self, sources: Ids, targets: Ids) -> NDArray[Any]:
        return self.pairs.rows

    def table(self, nodes: Nodes, rows: Any) -> Table:
        return self.pairs.table(nodes, rows)


Overrides = tuple[Block | Pairs | Singles, ...]  # A later one wins.


def pairs_with(sources: Ids, targets: Ids, weights: NDArray[Any], chosen: NDArray[np.bool_]) -> Pairs:
    """Of some listed connections, the chosen ones and all others between the same neurons."""
    pairs = targets.astype(np.int64) << 32 | sources
    wanted = np.sort(pairs[chosen])  # `isin` takes many times as long for a few.
    rows = np.flatnonzero(wanted.take(wanted.searchsorted(pairs), mode="clip") == pairs)
    rows = rows[np.argsort(pairs[rows], kind="stable")]
    return Pairs(sources[rows], targets[rows], weights[rows], rows)


def with_block(overrides: Overrides, new: Block) -> Overrides:
    """They stay few in a loop that sets the same connections again and again, or ever more."""

    def is_hidden(old: Block | Pairs | Singles) -> bool:
        old = old.pairs if isinstance(old, Singles) else old
        return bool(_are_in(old.sources, new.sources).all() and _are_in(old.targets, new.targets).all())

    # A loop over pairs makes thousands of blocks, and NumPy would take a thousand times as long for each.
    low, high, first, last_target = new.bounds
    hidden = [
        each
        for each in overrides
        if (
            type(each) is not Block
            or (
                (own := each.bounds)[0] >= low
                and own[2] >= first
                and own[1] <= high
                and own[3] <= last_target
            )
        )
        and is_hidden(each)
    ]
    kept = tuple(filterfalse(set(hidden).__contains__, overrides)) if hidden else overrides
    last = kept[-1] if kept else None
    if not (isinstance(last, Block) and last.weight == new.weight):
        return (*kept, new)
    if np.array_equal(last.sources, new.sources) or np.array_equal(last.targets, new.targets):
        ends = np.union1d(last.sources, new.sources), np.union1d(last.targets, new.targets)
        return (*kept[:-1], Block(*ends, new.weight))
    return (*kept, new)


def id_ranges(ids: NDArray[Any]) -> list[Any]:
    is_last = np.append(np.diff(ids) > 1, True)
    ends = zip(ids[np.roll(is_last, 1)].tolist(), ids[is_last].tolist(), strict=True)
    return [first if first == last else {"first": first, "last": last} for first, last in ends]
