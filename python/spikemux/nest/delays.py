"""NEST's min_delay and max_delay: the extremes of all delays that there have ever been."""

from typing import Any

import numpy as np

from .connect import Connector
from .errors import NESTError, unsupported
from .links import Link
from .listing import Listing, has_random_count
from .nodes import Nodes
from .parameters import Parameter
from .settings import Settings

SHORTEST, LONGEST = 0, 1
# If a trial with a hundredth of a link's draws reaches a bound so often, the link all but surely reaches it.
SURE_HITS = 4
MOST_TRIED = 100_000
SURE_COUNT = 100  # A rule that is expected to draw more connections all but surely draws one.


class DelayRange:
    def __init__(self, connector: Connector, nodes: Nodes, listing: Listing, settings: Settings) -> None:
        self._connector = connector
        self._nodes = nodes
        self._listing = listing
        self._settings = settings
        self.former: list[int] = []  # The extremes of delays that have been replaced.
        self._kept_for = np.zeros(0)  # For each node, the longest learning delay that Connect gave.
        self._noted_links = 0
        self._first_longest: int | None = None
        self._rests_on_draws = False  # Whether an extreme was found by drawing a link.

    def shown_ms(self, steps: int) -> float:
        """An extreme that the script reads."""
        if self._rests_on_draws:
            self._settings.listed_draws.note()
        return self._settings.nest_ms(steps)

    def refuse_longer_learning(self, changed: Link) -> None:
        """Before the link changes. NEST keeps a target's spikes for as long as its Connects asked."""
        links = self._connector.links
        if self._noted_links < len(links):
            self._kept_for = np.pad(self._kept_for, (0, self._nodes.size + 1 - len(self._kept_for)))
            for link in links[self._noted_links :]:
                if link.learns:
                    np.maximum.at(self._kept_for, link.targets, self._longest_by_target(link))
            self._noted_links = len(links)
        if (self._longest_by_target(changed) > self._kept_for[changed.targets]).any():
            raise unsupported(
                "a longer delay for a learning synapse than Connect gave any onto its target, with which "
                "NEST forgets spikes that it still needs; give the delay to Connect"
            )

    def _longest_by_target(self, link: Link) -> Any:
        delay = link.values["delay"]
        return self._settings.delay_steps(link.extremes("delay")[LONGEST] if link.rule else delay)

    def require_within_range(self, link: Link) -> None:
        """The first Simulate has fixed both extremes."""
        if self._first_longest is None:
            self._first_longest = self.extreme(LONGEST)
        least, most = self._settings.slice_steps, self._first_longest
        for end in (SHORTEST, LONGEST):
            if least <= self._bound(link, end) <= most or self._is_empty(link):
                continue
            if not least <= (steps := self._reached(link, end)) <= most:
                low, high, own = map(self._settings.file_ms, (least, most, steps))
                raise NESTError(f"after Simulate, a delay must be from {low} to {high} ms, not {own}")

    def keep(self, link: Link) -> None:
        """Before its delays change."""
        if not self._is_empty(link):
            ends = enumerate((min, max))
            self.former = [pick([*self.former, self._reached(link, end)]) for end, pick in ends]

    def extreme(self, end: int) -> int:
        """In steps. Drawn delays are looked at only if their bound lies beyond all that are known."""
        if (limit := self._settings.delay_limits()[end]) is not None:
            return limit
        sign = 1 if end == SHORTEST else -1
        found = [sign * steps for steps in self.former]
        bounds = {link: sign * self._bound(link, end) for link in self._connector.links if link.step == 0}
        for link in sorted(bounds, key=lambda link: (bounds[link], _cost_of_looking(link))):
            if found and bounds[link] >= min(found):
                break
            if not self._is_empty(link):
                found.append(sign * self._reached(link, end))
        return sign * min(found, default=sign)

    def _is_empty(self, link: Link) -> bool:
        if link.rule is None or link.expected > SURE_COUNT:
            return False
        self._rests_on_draws |= has_random_count(link)
        return self._listing.count(link) == 0

    def _bound(self, link: Link, end: int) -> int:
        return int(self._settings.delay_steps(link.extremes("delay")[end]))

    def _reached(self, link: Link, end: int) -> int:
        bound, delay = self._bound(link, end), link.values["delay"]
        if not isinstance(delay, Parameter):
            return bound
        if not delay.is_spatial():
            tried = delay.draw(np.random.default_rng(0), min(int(link.expected) // 100, MOST_TRIED))
            if np.count_nonzero(self._settings.delay_steps(tried) == bound) >= SURE_HITS:
                return bound
        self._rests_on_draws = True
        if link.rule is None:
            return self._bound(self._listing.listed_for_bounds(link), end)
        drawn = self._listing.census(link).delay_steps
        assert drawn is not None
        return drawn[end]


def _cost_of_looking(link: Link) -> float:
    """A number costs nothing, and a trial little. Delays by distance need all connections drawn."""
    delay = link.values["delay"]
    if not isinstance(delay, Parameter):
        return 0
    return 1 + (link.expected if delay.is_spatial() else 0)
