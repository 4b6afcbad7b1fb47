"""The connections that Disconnect has removed. A link keeps its rows, so that none changes its position."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .links import Link, pair_keys
from .nodes import Ids
from .overrides import id_ranges

LARGEST_LISTED_BLOCK = 1000  # Pairs are looked up, but each block is tried for each connection.


@dataclass(frozen=True, eq=False)
class Cut:
    """All of a link, the block from any of the sources onto any of the targets, or the pairs of both."""

    form: Literal["all", "block", "pairs"]
    sources: Ids
    targets: Ids

    @staticmethod
    def between(sources: Ids, targets: Ids) -> "Cut":
        if len(sources) * len(targets) > LARGEST_LISTED_BLOCK:
            return Cut("block", sources, targets)
        return Cut("pairs", np.repeat(sources, len(targets)), np.tile(targets, len(sources)))

    @cached_property
    def table(self) -> Table:
        """An entry of a projection's `without`, with the script's ids."""
        if self.form == "block":
            return {"source": id_ranges(self.sources), "target": id_ranges(self.targets)}
        return {"all": True} if self.form == "all" else self.as_pairs

    @cached_property
    def as_pairs(self) -> Table:
        return {"sources": self.sources, "targets": self.targets}


@dataclass(frozen=True, eq=False)
class Cuts:
    """Those of one link, kept so that a loop which prunes one pair after another stays quick."""

    each: tuple[Cut, ...] = ()
    blocks: tuple[Cut, ...] = ()
    pairs: NDArray[Any] = field(default_factory=lambda: np.empty(0, np.int64))  # Their keys, ascending.
    takes_all: bool = False

    def __bool__(self) -> bool:
        return bool(self.each)

    def with_cut(self, cut: Cut) -> "Cuts":
        blocks, pairs = self.blocks + (cut,) * (cut.form == "block"), self.pairs
        if cut.form == "pairs":
            keys = np.sort(pair_keys(cut.sources, cut.targets))
            pairs = np.insert(pairs, pairs.searchsorted(keys), keys)
        return Cuts((*self.each, cut), blocks, pairs, self.takes_all or cut.form == "all")


NO_CUTS = Cuts()


class Removals:
    def __init__(self) -> None:
        self.by_link: dict[Link, Cuts] = {}  # It is replaced, and never changed.

    def add(self, cuts: Iterable[tuple[Link, Cut]]) -> None:
        self.by_link = self.by_link | {link: self.of(link).with_cut(cut) for link, cut in cuts}

    def of(self, link: Link) -> Cuts:
        """Also for an excerpt or a snapshot of it."""
        return self.by_link.get(getattr(link, "whole", link), NO_CUTS)

    def is_gone(self, link: Link) -> bool:
        return self.of(link).takes_all

    def key(self, links: Sequence[Link]) -> list[Table] | None:
        """The `without` of a projection that has one link, or several lists."""
        cuts = [cut for link in links for cut in self.of(link).each]
        return [cut.as_pairs if cut.form == "all" and len(links) > 1 else cut.table for cut in cuts] or None


def are_left(cuts: Cuts, sources: Ids, targets: Ids) -> NDArray[Any]:
    """For some connections of the link that has these cuts."""
    left = np.full(len(sources), not cuts.takes_all)
    if len(cuts.pairs) > 0:
        keys = pair_keys(sources, targets)
        left &= cuts.pairs.take(cuts.pairs.searchsorted(keys), mode="clip") != keys
    for block in cuts.blocks:
        left &= ~(np.isin(sources, block.sources) & np.isin(targets, block.targets))
    return left
