"""Deals a run's spikes and samples out to the script's recorders, in NEST's order.

NEST works in slices of the shortest delay, and within a slice neuron by neuron. A multimeter asks its neurons
in the order of their connection.
"""

import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.sections import window
from .devices import Devices
from .event_files import EventFiles
from .links import Link
from .meters import MeterSection
from .nodes import Ids, Nodes
from .record import Record
from .recording import Events, Outlet, Recording
from .settings import Settings
from .windows import Window, window_of


@dataclass(frozen=True)
class Harvest:
    """What one Run owes the recorders, as they were then."""

    spikes: Window
    samples: Window
    slice_steps: int
    links: int  # The first so many.
    windows: dict[int, Window]  # By node.
    outlets: dict[int, Outlet]


class Recorders:
    def __init__(self, nodes: Nodes, links: list[Link], settings: Settings) -> None:
        self.of_node: dict[int, Recording] = {}
        self._nodes = nodes
        self._links = links
        self._settings = settings

    def add(self, devices: Devices) -> None:
        for node in range(devices.first_node, devices.first_node + devices.size):
            self.of_node[node] = Recording(node, devices, self._nodes, self._settings)

    def harvest(self, spikes: Window, samples: Window, slice_steps: int) -> Harvest:
        windows = {
            node: window_of(window(each.values), self._settings) for node, each in self.of_node.items()
        }
        return Harvest(spikes, samples, slice_steps, len(self._links), windows, self.outlets())

    def outlets(self) -> dict[int, Outlet]:
        return {node: each.outlet() for node, each in self.of_node.items()}

    def fetch(self, harvest: Harvest, record: Record, sections: list[MeterSection]) -> dict[int, Events]:
        """By node. It changes nothing, so it may be interrupted."""
        for files in files_of(harvest.outlets):
            files.check()
        return dict(self._spikes(harvest, record)) | dict(self._samples(harvest, record, sections))

    def hand_out(self, harvest: Harvest, events: dict[int, Events]) -> None:
        lines: list[str] = []
        keys = []
        for files in files_of(harvest.outlets):
            files.begin()
        for node, own in events.items():
            recording, outlet = self.of_node[node], harvest.outlets[node]
            recording.add(own, harvest.spikes.stop, outlet)
            if outlet.values["record_to"] == "screen":
                lines += recording.lines(own, outlet)
                keys.append(self._screen_order(node, own, harvest.slice_steps))
        if lines:
            sys.stdout.writelines(lines[at] for at in np.lexsort(np.concatenate(keys, axis=1)))

    def _screen_order(self, node: int, events: Events, slice_steps: int) -> NDArray[Any]:
        """A neuron's spikes are printed in its own turn, and samples in their multimeter's next one."""
        slices = (events["steps"] - 1) // slice_steps
        if "links" in events:
            return np.array([events["links"], events["steps"], events["senders"], slices])
        return np.array(np.broadcast_arrays(0, 0, node, slices + 1))

    def _connected(self, harvest: Harvest, role: str) -> dict[int, tuple[Ids, NDArray[Any]]]:
        """Each such recorder's neurons, in the order of connection, and the positions of their links."""
        parts = defaultdict(list)
        for position, link in enumerate(self._links[: harvest.links]):
            if role in link.roles:
                recorders, neurons = (link.sources, link.targets)[:: 1 if link.roles[0] == role else -1]
                for node in np.unique(recorders).tolist():
                    parts[node].append(
                        (own := neurons[recorders == node], np.full(len(own), position, np.int32))
                    )
        return {
            node: (np.concatenate([ids for ids, _ in own]), np.concatenate([at for _, at in own]))
            for node, own in parts.items()
        }

    def _spikes(self, harvest: Harvest, record: Record) -> Iterator[tuple[int, Events]]:
        if not (connected := self._connected(harvest, "spike_recorder")):
            return
        steps, ids = record.spikes(harvest.spikes.start + 1, harvest.spikes.stop)
        order = np.argsort(ids, kind="stable")
        senders, steps = self._nodes.nest_ids(ids[order]), steps[order]
        for node, (neurons, links) in connected.items():  # One that is connected twice is recorded twice.
            firsts = senders.searchsorted(neurons)
            counts = senders.searchsorted(neurons, "right") - firsts
            rows = np.repeat(firsts + counts - counts.cumsum(), counts) + np.arange(counts.sum())
            events = {"senders": senders[rows], "steps": steps[rows]}
            if harvest.outlets[node].values["record_to"] == "screen":
                events["links"] = np.repeat(links, counts)
            events = _within(harvest.windows[node], events)
            yield node, _in_slices(events, events["senders"], harvest.slice_steps)

    def _samples(
        self, harvest: Harvest, record: Record, sections: list[MeterSection]
    ) -> Iterator[tuple[int, Events]]:
        parts = defaultdict(list)
        for section in sections:
            if due := section.window.after(harvest.samples.start).before(harvest.samples.stop):
                parts[section.node].append(record.samples(section.table["name"], due.start + 1, due.stop))
        connected = self._connected(harvest, "multimeter") if parts else {}
        for node, own in parts.items():
            steps, samples = (np.concatenate(column) for column in zip(*own, strict=True))
            values = {name: samples[name] for name in self.of_node[node].values["record_from"]}
            events = {"senders": self._nodes.nest_ids(samples["id"]), "steps": steps, **values}
            order = np.argsort(neurons := connected[node][0])
            turns = order[neurons.searchsorted(events["senders"], sorter=order)]
            yield node, _in_slices(events, turns, harvest.slice_steps)


def files_of(outlets: dict[int, Outlet]) -> list[EventFiles]:
    return [each.files for each in outlets.values() if each.files]


def _within(window: Window, events: Events) -> Events:
    kept = (events["steps"] > window.start) & (events["steps"] <= window.stop)
    return events if kept.all() else {key: values[kept] for key, values in events.items()}


def _in_slices(events: Events, turns: NDArray[Any], slice_steps: int) -> Events:
    order = np.lexsort([events["steps"], turns, (events["steps"] - 1) // slice_steps])
    return {key: values[order] for key, values in events.items()}
