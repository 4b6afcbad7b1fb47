"""A script's weight_recorders: their sections, and their events in NEST's order."""

from collections.abc import Iterator
from copy import copy
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.sections import window
from .arrivals import Arrivals
from .devices import Devices
from .errors import NESTError, unsupported
from .model_files import content
from .neurons import Neurons
from .nodes import Nodes
from .recording import Events, in_slices
from .settings import Settings
from .windows import Window, window_of
from .wiring import Wiring

ENDS = ("senders", "targets")


def check_ends(values: Table, nodes: Nodes) -> None:
    """NEST makes a NodeCollection of a list."""
    for key in values.keys() & ENDS:
        ids = np.asarray(values[key], float)
        if np.any(ids % 1) or np.any(np.diff(ids, prepend=0, append=nodes.size + 1) <= 0):
            raise NESTError(f"{key} must be the ids of distinct nodes, in ascending order")


class WeightSection(NamedTuple):
    node: int
    keys: Table  # With the script's ids, and without its window.
    window: Window
    position: int  # Among all sections.
    number: int  # Among those of its recorder and synapse type, from 1.


class WeightSections:
    """What each synapse type's recorder has watched when. A change closes a section, and opens another."""

    def __init__(self, nodes: Nodes, settings: Settings) -> None:
        self.tables: list[Table] = []  # As in the model. This and the next are replaced, and never changed.
        self._latest: dict[tuple[int, str], WeightSection] = {}  # By recorder and synapse type.
        self._nodes = nodes
        self._settings = settings

    def latest(self) -> list[WeightSection]:
        """No spike that has yet to pass its synapses meets any other."""
        return sorted(self._latest.values(), key=lambda each: each.position)

    def updated(self, wiring: Wiring, passed_step: int) -> "WeightSections":
        """The spikes after that step have not passed their synapses, so they meet the present recorders."""
        wanted = {
            (node, keys["synapse_type"]): (keys, window_of(times, self._settings).after(passed_step))
            for node, keys, times in _watched(wiring, self._nodes)
        }
        if not (wanted or self._latest):
            return self
        new = copy(self)
        new.tables, new._latest = list(self.tables), dict(self._latest)
        for key, last in self._latest.items():
            if key not in wanted:
                new._put(last._replace(window=last.window.before(passed_step)))
        for (node, _), (keys, own_window) in wanted.items():
            new._open(node, keys, own_window, passed_step)
        return new

    def _open(self, node: int, keys: Table, wanted: Window, passed_step: int) -> None:
        if last := self._latest.get((node, keys["synapse_type"])):
            keys = keys | {"name": last.keys["name"]}
            if not (past := last.window.before(passed_step)):  # It has seen nothing yet.
                self._put(last._replace(keys=keys, window=wanted))
                return
            if wanted and wanted.start == past.stop and content([keys]) == content([last.keys]):
                self._put(last._replace(window=Window(past.start, wanted.stop)))
                return
            self._put(last._replace(window=past))
            if not wanted:
                return
        number = last.number + 1 if last else 1
        name = f"weights_{node}{f'-{number}' if last else ''}_{keys['synapse_type']}"
        self._put(WeightSection(node, keys | {"name": name}, wanted, len(self.tables), number))

    def _put(self, section: WeightSection) -> None:
        section = section._replace(window=Window(min(section.window), section.window.stop))
        key, at = (section.node, section.keys["synapse_type"]), section.position
        last = self._latest.get(key)
        if not last or last.keys is not section.keys or last.window != section.window:
            self._latest[key] = section
            self.tables[at : at + 1] = [section.keys | section.window.keys(self._settings)]


def _watched(wiring: Wiring, nodes: Nodes) -> Iterator[tuple[int, Table, Table]]:
    """For each recorded synapse type: its recorder's node, ends and window."""
    for name, parts in wiring.parts.items():
        if (node := parts[0].link.synapse.weight_recorder) is None:
            continue
        recorders = nodes.creation_of(node)
        assert isinstance(recorders, Devices)
        values = recorders.values_of(node)
        if values["record_to"] != "memory":
            raise unsupported("a weight_recorder that does not record to memory")
        ends = {key: _neurons_among(values[key], nodes) for key in ENDS if len(values[key]) > 0}
        if all(map(len, ends.values())):
            yield node, {"name": "", "model": "weight_recorder", "synapse_type": name} | ends, window(values)


def _neurons_among(given: Any, nodes: Nodes) -> NDArray[Any]:
    ids = np.unique(given).astype(np.int32)
    parts = [ids[part] for each, part in nodes.group(ids) if isinstance(each, Neurons)]
    return np.sort(np.concatenate([ids[:0], *parts]))


def weight_events(
    places: list[int], record: Arrivals, first_step: int, last_step: int, nodes: Nodes, slice_steps: int
) -> Events:
    """Of one recorder's sections, which have these `places` among the model's recorders."""
    parts = [record.pairs(at, first_step, last_step) for at in places]
    steps, targets, senders, weights = (
        parts[0] if len(parts) == 1 else map(np.concatenate, zip(*parts, strict=True))
    )
    events = {
        "senders": nodes.nest_ids(senders + 1),
        "steps": steps,
        "targets": nodes.nest_ids(targets + 1),
        "weights": weights,
    }
    return in_slices(events, events["senders"], slice_steps)
