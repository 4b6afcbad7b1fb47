"""Weights that a script has set for some of a link's connections, in place of those that its gain gives."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .nodes import Ids, Nodes


@dataclass(frozen=True, eq=False)
class Block:
    """All connections from any of these onto any of those. Both ascend."""

    sources: Ids
    targets: Ids
    weight: float

    def among(self, sources: Ids, targets: Ids) -> NDArray[Any]:
        return np.asarray(np.isin(sources, self.sources) & np.isin(targets, self.targets))

    def table(self, nodes: Nodes, rows: Any) -> Table:
        source, target = (id_ranges(nodes.model_ids(ids)) for ids in (self.sources, self.targets))
        return {"source": source, "target": target, "weight": self.weight}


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


Overrides = tuple[Block | Pairs, ...]  # A later one wins.


def pairs_with(sources: Ids, targets: Ids, weights: NDArray[Any], chosen: NDArray[np.bool_]) -> Pairs:
    """Of some listed connections, the chosen ones and all others between the same neurons."""
    pairs = targets.astype(np.int64) << 32 | sources
    wanted = np.sort(pairs[chosen])  # `isin` takes many times as long for a few.
    rows = np.flatnonzero(wanted.take(wanted.searchsorted(pairs), mode="clip") == pairs)
    rows = rows[np.argsort(pairs[rows], kind="stable")]
    return Pairs(sources[rows], targets[rows], weights[rows], rows)


def with_block(overrides: Overrides, new: Block) -> Overrides:
    """They stay few in a loop that sets the same connections again and again, or ever more."""

    def is_hidden(old: Block | Pairs) -> bool:
        return bool(np.isin(old.sources, new.sources).all() and np.isin(old.targets, new.targets).all())

    kept = tuple(each for each in overrides if not is_hidden(each))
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
