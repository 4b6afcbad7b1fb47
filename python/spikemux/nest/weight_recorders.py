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
    table: Table  # As in the model.


class WeightSections:
    """What each synapse type's recorder has watched when. A change closes a section, and opens another."""

    def __init__(self, nodes: Nodes, settings: Settings) -> None:
        self.all: list[WeightSection] = []  # This and the next are replaced, and never changed.
        self._places: dict[tuple[int, str], list[int]] = {}  # Among those, by recorder and synapse type.
        self._nodes = nodes
        self._settings = settings

    def updated(self, wiring: Wiring, passed_step: int) -> "WeightSections":
        """The spikes after that step have not passed their synapses, so they meet the present recorders."""
        wanted = {
            (node, keys["synapse_type"]): (keys, window_of(times, self._settings).after(passed_step))
            for node, keys, times in _watched(wiring, self._nodes)
        }
        new = copy(self)
        new.all, new._places = list(self.all), dict(self._places)
        for (node, name), places in self._places.items():
            if (node, name) not in wanted:
                new._close(places[-1], passed_step)
        for (node, _), (keys, own_window) in wanted.items():
            new._open(node, keys, own_window, passed_step)
        return new

    def _close(self, at: int, step: int) -> None:
        self._put(at, self.all[at].node, self.all[at].keys, self.all[at].window.before(step))

    def _open(self, node: int, keys: Table, wanted: Window, passed_step: int) -> None:
        places = self._places.get((node, keys["synapse_type"]), [])
        if places:
            last = self.all[places[-1]]
            keys = keys | {"name": last.keys["name"]}
            if not (past := last.window.before(passed_step)):  # It has seen nothing yet.
                self._put(places[-1], node, keys, wanted)
                return
            if wanted and wanted.start == past.stop and content([keys]) == content([last.keys]):
                self._put(places[-1], node, last.keys, Window(past.start, wanted.stop))
                return
            self._close(places[-1], passed_step)
            if not wanted:
                return
        name = f"weights_{node}{f'-{len(places) + 1}' if places else ''}_{keys['synapse_type']}"
        self._places[node, keys["synapse_type"]] = [*places, len(self.all)]
        self._put(len(self.all), node, keys | {"name": name}, wanted)

    def _put(self, at: int, node: int, keys: Table, own: Window) -> None:
        own = Window(min(own), own.stop)
        if at == len(self.all) or self.all[at].keys is not keys or self.all[at].window != own:
            self.all[at : at + 1] = [WeightSection(node, keys, own, keys | own.keys(self._settings))]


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
    names: list[str], record: Arrivals, first_step: int, last_step: int, nodes: Nodes, slice_steps: int
) -> Events:
    """Of one recorder's sections."""
    parts = [record.pairs(name, first_step, last_step) for name in names]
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
