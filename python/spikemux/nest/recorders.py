"""Deals a run's spikes and samples out to the script's recorders, in NEST's order.

NEST works in slices of the shortest delay, and within a slice neuron by neuron.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable

import numpy as np

from ..model import Table
from ..nest_rules.sections import window
from .devices import Devices
from .links import Link
from .nodes import Nodes
from .record import Record
from .recording import Events, Recording
from .settings import Settings


class Recorders:
    def __init__(self, nodes: Nodes, settings: Settings) -> None:
        self.of_node: dict[int, Recording] = {}
        self._nodes = nodes
        self._settings = settings
        self._sampled_until = 0  # The last step whose samples have been dealt out.

    def add(self, devices: Devices) -> None:
        for node in range(devices.first_node, devices.first_node + devices.size):
            self.of_node[node] = Recording(node, devices, self._nodes, self._settings)

    def deal_spikes(self, record: Record, links: Iterable[Link], after_step: int, slice_steps: int) -> None:
        connected = defaultdict(list)
        for link in links:
            if link.roles[1] == "spike_recorder":
                for node in np.unique(link.targets).tolist():
                    connected[node].append(link.sources[link.targets == node])
        if not connected:
            return
        steps, ids = record.spikes(after_step + 1, self._settings.step)
        order = np.argsort(ids, kind="stable")
        senders, steps = self._nodes.nest_ids(ids[order]), steps[order]
        for node, parts in connected.items():
            neurons = np.concatenate(parts)  # One that is connected twice is recorded twice.
            firsts = senders.searchsorted(neurons)
            counts = senders.searchsorted(neurons, "right") - firsts
            rows = np.repeat(firsts + counts - counts.cumsum(), counts) + np.arange(counts.sum())
            times, ends = steps[rows] * self._settings.step_us / 1000, window(self.of_node[node].values)
            rows = rows[(times > ends["start"]) & (times <= ends.get("stop", np.inf))]
            self._deal(node, {"senders": senders[rows], "steps": steps[rows]}, slice_steps)

    def deal_samples(
        self, record: Record, sections: Iterable[tuple[Hashable, Table]], until: int, slice_steps: int
    ) -> None:
        settings = self._settings
        from_ms, to_ms = settings.file_ms(self._sampled_until + 1), settings.file_ms(until)
        parts = defaultdict(list)
        for key, section in sections:
            assert isinstance(key, tuple)
            if max(from_ms, section["start"] or 0) <= min(to_ms, section.get("stop", np.inf)):
                parts[key[0]].append(record.samples(section["name"], self._sampled_until + 1, until))
        for node, own in parts.items():
            steps, samples = (np.concatenate(column) for column in zip(*own, strict=True))
            values = {name: samples[name] for name in self.of_node[node].values["record_from"]}
            self._deal(
                node, {"senders": self._nodes.nest_ids(samples["id"]), "steps": steps, **values}, slice_steps
            )
        self._sampled_until = until

    def _deal(self, node: int, events: Events, slice_steps: int) -> None:
        order = np.lexsort([events["steps"], events["senders"], (events["steps"] - 1) // slice_steps])
        self.of_node[node].add({key: values[order] for key, values in events.items()})
