"""Groups a link's connections from generators into feeds, each of which can be one stimulus.

A script may give hundreds of generators new values before each call, so all else is worked out only once.
"""

from collections.abc import Hashable, Iterator, Mapping
from itertools import chain
from operator import attrgetter
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.sections import rounds_of, target_keys
from ..nest_rules.synapses import by_receptor
from .devices import stimulus_of
from .generators import equal_generators
from .link_laws import MOST_DELAY_STEPS
from .links import Link
from .model_files import content
from .neurons import Neurons
from .nodes import Ids, Nodes
from .receptors import is_ignored
from .settings import Settings
from .windows import Window, window_of

_reach_of = attrgetter("reach")


class Reach:
    """Some of a link's connections, onto distinct, ascending neurons of one population."""

    def __init__(self, link: Link, rows: Ids, population: Neurons, receptor: Any, settings: Settings) -> None:
        self.link, self.rows = link, rows
        self._rest = population, receptor, settings
        ids = link.targets[rows] + np.int32(population.first_id - population.first_node)
        weight, delay = (link.file_value(key) for key in ("weight", "delay"))
        self.first_id = int(ids[0])
        self.table: Table = {"receptor_type": receptor, "target": population.name}
        self.table |= target_keys(ids, weight, delay, rows, population.first_id, population.size)
        self.text = content([self.table | {"rows": rows}])
        self.longest_delay = (
            MOST_DELAY_STEPS
            if isinstance(delay, Mapping)
            else int(settings.delay_steps(np.max(self.table["delay"])))
        )

    def only(self, rows: Ids) -> "Reach":
        return self if len(rows) == len(self.rows) else Reach(self.link, rows, *self._rest)


class Feed:
    """A reach whose generators are equal."""

    __slots__ = ("keys", "name", "reach", "text", "values", "window")

    def __init__(self, reach: Reach, name: str, values: Table, keys: Table, window: Window) -> None:
        self.reach, self.name, self.window = reach, name, window
        self.values = values  # As the script has them.
        self.keys = keys  # What the generators send, and when.
        sent = [each.tobytes() if type(each) is np.ndarray else each for each in keys.values()]
        self.text: Hashable = (reach.link, reach.text, name, *sent)  # Equal for those that say the same.


class LinkFeeds:
    """For as long as the link's own values stay."""

    def __init__(self, link: Link, nodes: Nodes, settings: Settings) -> None:
        self._link, self._nodes, self._settings = link, nodes, settings
        self._by_rows: dict[bytes, list[Feed]] = {}

    def find(self) -> list[Feed]:
        found: dict[bytes, list[Feed]] = {}
        windows: dict[Hashable, Window] = {}
        for generators, values, rows in equal_generators(self._nodes, self._link.sources):
            old = self._by_rows.get(rows)
            if old and old[0].values is values:
                found[rows] = old
                continue
            keys = stimulus_of(generators.model, values)
            if (window := windows.get(times := (keys["start"], keys.get("stop")))) is None:
                window = windows[times] = window_of(keys, self._settings)
            feeds = found.setdefault(rows, [])
            for reach in map(_reach_of, old) if old else self._reaches(np.frombuffer(rows, np.int32)):
                feeds.append(Feed(reach, generators.model.name, values, keys, window))
        self._by_rows = found
        return list(chain.from_iterable(found.values()))

    def _reaches(self, rows: Ids) -> Iterator[Reach]:
        link = self._link
        receptors = link.receptors[rows] if isinstance(link.receptors, np.ndarray) else link.receptors
        for receptor, chosen in by_receptor(receptors):
            if is_ignored(link, receptor, self._nodes):
                continue
            for population, part in self._nodes.group(targets := link.targets[rows[chosen]]):
                assert isinstance(population, Neurons)
                for own in rounds_of(targets[part]):
                    yield Reach(link, rows[chosen][part][own], population, receptor, self._settings)
