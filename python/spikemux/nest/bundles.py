"""Joins short lists of static connections, since a projection costs as much to load as a hundred of them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from ..model import EdgeArrays, Table
from .links import Link
from .memo import Memo
from .nodes import Nodes
from .overrides import pairs_with
from .ratio import Ratio

LONGEST_SHORT_LIST = 200
FEWEST_LINKS = 32
MOST_LINKS = 128  # The program reads a whole bundle again if one of its weights changes.


class Bundle:
    """One projection. Its links share a gain, so it lists any weights that this does not give."""

    def __init__(self, links: list[Link], nodes: Nodes) -> None:
        self.links = links
        self._nodes = nodes
        self._sources = np.concatenate([link.sources for link in links])
        self._targets = np.concatenate([link.targets for link in links])
        self._weights = np.concatenate([link.column("weight") for link in links])
        delays = np.concatenate([link.column("delay") for link in links])
        self.edges = EdgeArrays(
            [*map(nodes.model_ids, (self._sources, self._targets)), self._weights, delays]
        )
        self._memo = Memo()

    @property
    def lines(self) -> str:
        return ", ".join(dict.fromkeys(link.line for link in self.links))

    def scaling_keys(self) -> Table:
        changes = [each for link in self.links for each in (link.scaling, link.overrides)]
        return {"gain": self._memo.get("gain", changes, self._gain) if any(changes) else None}

    def _gain(self) -> Table | float | None:
        now = np.concatenate([link.weights_now(link) for link in self.links])
        misses = {gain: now != gain.times(self._weights) for gain in (Ratio(), self.links[0].gain)}
        gain, differs = min(misses.items(), key=lambda each: np.count_nonzero(each[1]))
        if not differs.any():
            return gain.as_gain()
        changed = pairs_with(self._sources, self._targets, now, differs)
        return gain.table() | {"set": [changed.table(self._nodes, slice(None))]}


def bundles_of(links: Iterable[Link], nodes: Nodes) -> Iterator[Bundle]:
    """Of some links of one synapse type. Sums are exact, so no result depends on their order."""
    by_receptor: dict[int, list[Link]] = defaultdict(list)
    for link in filter(_can_join, links):
        by_receptor[link.receptors].append(link)
    for alike in by_receptor.values():
        for first in range(0, len(alike) - FEWEST_LINKS + 1, MOST_LINKS):
            yield Bundle(alike[first : first + MOST_LINKS], nodes)


def _can_join(link: Link) -> bool:
    is_plain = link.rules.model == "static_synapse" and "weight" not in link.rules.common
    is_short = link.rule is None and len(link.sources) <= LONGEST_SHORT_LIST
    return is_plain and is_short and not isinstance(link.receptors, np.ndarray)
