"""The connections that Disconnect has removed. A link keeps its rows, so that none changes its position."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .links import Link, pair_keys
from .nodes import Ids
from .overrides import id_ranges


@dataclass(frozen=True, eq=False)
class Cut:
    """All of a link, the block from any of the sources onto any of the targets, or the pairs of both."""

    form: Literal["all", "block", "pairs"]
    sources: Ids
    targets: Ids

    def among(self, sources: Ids, targets: Ids) -> NDArray[Any]:
        if self.form == "pairs":
            return np.isin(pair_keys(sources, targets), pair_keys(self.sources, self.targets))
        return np.asarray(np.isin(sources, self.sources) & np.isin(targets, self.targets))

    @cached_property
    def table(self) -> Table:
        """An entry of a projection's `without`, with the script's ids."""
        if self.form == "block":
            return {"source": id_ranges(self.sources), "target": id_ranges(self.targets)}
        return {"all": True} if self.form == "all" else self.as_pairs

    @cached_property
    def as_pairs(self) -> Table:
        return {"sources": self.sources, "targets": self.targets}


Cuts = tuple[Cut, ...]


class Removals:
    def __init__(self) -> None:
        self.by_link: dict[Link, Cuts] = {}  # It is replaced, and never changed.

    def add(self, cuts: Iterable[tuple[Link, Cut]]) -> None:
        self.by_link = self.by_link | {link: (*self.of(link), cut) for link, cut in cuts}

    def of(self, link: Link) -> Cuts:
        """Also for an excerpt or a snapshot of it."""
        return self.by_link.get(getattr(link, "whole", link), ())

    def is_gone(self, link: Link) -> bool:
        return any(cut.form == "all" for cut in self.of(link))

    def key(self, links: Sequence[Link]) -> list[Table] | None:
        """The `without` of a projection that has one link, or several lists."""
        cuts = [cut for link in links for cut in self.of(link)]
        return [cut.as_pairs if cut.form == "all" and len(links) > 1 else cut.table for cut in cuts] or None


def are_left(cuts: Cuts, sources: Ids, targets: Ids) -> NDArray[Any]:
    """For some connections of the link that has these cuts."""
    left = np.ones(len(sources), bool)
    for cut in cuts:
        left &= ~cut.among(sources, targets)
    return left
