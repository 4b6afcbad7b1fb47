"""Deals a run's spikes and samples out to the script's recorders, in NEST's order.

NEST works in slices of the shortest delay, and within a slice neuron by neuron. A multimeter asks its neurons
in the order of their connection.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache, cached_property, partial
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.sections import multimeter_keys, window
from .arrivals import Arrivals
from .devices import Devices
from .earlier_start import EarlierStart
from .event_files import EventFiles
from .links import Link
from .memo import Memo
from .meters import MeterSection
from .nodes import Ids, Nodes
from .pending import on_failure
from .recording import Events, Recording, in_slices
from .settings import Settings
from .taps import Tap, samples_of, spikes_of, taps_of
from .weight_recorders import WeightSections, weight_events
from .windows import Window, window_of

MOST_LOOKED_UP = 8  # For more spike recorders, it pays to sort the spikes once.


@dataclass(frozen=True)
class Harvest:
    """What one Run owes the recorders."""

    spikes: Window
    samples: Window
    slice_steps: int
    windows: Callable[[int], Window]  # By node.
    spike_taps: list[Tap]


class Observed:
    """The nodes of one recorder, ascending. One that is connected twice is there twice."""

    def __init__(self, nodes: Ids, links: NDArray[Any]) -> None:
        self.turns = np.argsort(nodes, kind="stable")  # In the order of connection.
        self.nodes = nodes[self.turns].astype(int)
        self.links = links[self.turns]  # Their positions.

    @cached_property
    def _firsts(self) -> NDArray[Any]:
        """For each id from one below its nodes to two above, how many of them are lower."""
        return np.cumsum(
            np.bincount(self.nodes - self.nodes[0] + 2, minlength=np.ptp(self.nodes) + 4), dtype=np.int32
        )

    @cached_property
    def _is_range(self) -> bool:
        return bool((np.diff(self.nodes) == 1).all())

    def look_up(self, senders: NDArray[Any]) -> tuple[NDArray[Any] | slice, NDArray[Any]]:
        """The positions of all equal pairs, among the senders and among the nodes."""
        first, last = self.nodes[0], self.nodes[-1]
        if self._is_range and first <= senders.min(initial=first) and senders.max(initial=last) <= last:
            return slice(None), senders - first
        at = np.minimum(np.maximum(senders - (first - 1), 0), len(self._firsts) - 2)
        return _pairs_within(self._firsts[at], self._firsts[at + 1])

    def search(self, senders: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
        """The same among senders that ascend."""
        own, theirs = _pairs_within(
            senders.searchsorted(self.nodes), senders.searchsorted(self.nodes, "right")
        )
        return theirs, own


def _pairs_within(firsts: NDArray[Any], ends: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """For each number in each of these ranges: the range's position, and the number."""
    counts = ends - firsts
    if counts.max(initial=0) <= 1:
        return (filled := np.flatnonzero(counts)), firsts[filled]
    places = (firsts + counts - counts.cumsum()).repeat(counts)
    return np.arange(len(firsts)).repeat(counts), places + np.arange(len(places))


class Recorders:
    def __init__(self, nodes: Nodes, links: list[Link], settings: Settings) -> None:
        self.of_node: dict[int, Recording] = {}
        self._devices: list[Devices] = []
        self._writing: list[Recording] = []  # Those that the last Prepare gave files.
        self._nodes = nodes
        self._links = links
        self._settings = settings
        self._memo = Memo()
        self._sample_taps: list[
            tuple[Window, Tap]
        ] = []  # With their Runs' steps. Samples are handed on late.

    def add(self, devices: Devices) -> None:
        self._devices.append(devices)
        for node in range(devices.first_node, devices.first_node + devices.size):
            self.of_node[node] = Recording(node, devices, self._nodes, self._settings)

    def _versions(self) -> list[object]:
        """Each neuron may have a recorder, so a call looks only at those that change or record."""
        return [each.version for each in self._devices]

    def _window_of(self, node: int) -> Window:
        return window_of(window(self.of_node[node].values), self._settings)

    def harvest(self, spikes: Window, samples: Window, slice_steps: int) -> Harvest:
        windows = self._memo.get("windows", self._versions(), lambda: cache(self._window_of))
        spike_taps, sample_taps = (
            list(taps_of(self._links, role, self._nodes, self._settings))
            for role in ("spike_recorder", "multimeter")
        )
        self._sample_taps = [
            *(
                (steps, tap)
                for steps, tap in self._sample_taps
                if samples.start < steps.stop and steps.start < spikes.start
            ),
            *((spikes, tap) for tap in sample_taps),
        ]
        return Harvest(spikes, samples, slice_steps, windows, spike_taps)

    def prepare(self, writes_files: bool, earlier: EarlierStart, pending: ExitStack) -> None:
        due = self._memo.get("to prepare", self._versions(), lambda: list(self.of_node.values()))
        on_failure(pending, partial(self._memo.forget, "to prepare"))
        for recording in due:
            recording.prepare(writes_files, earlier, pending)
        self._writing = due[:] = [each for each in due if each.files]

    def write(self, events: dict[int, Events], pending: ExitStack) -> None:
        for recording in self._writing:
            recording.write(events.get(recording.node), pending)
        for files in self._files():
            files.replace_old_text(pending)

    def hold_files(self, until: ExitStack) -> None:
        for files in self._files():
            files.hold(until)

    def _files(self) -> list[EventFiles]:
        return [each.files for each in self._writing if each.files]

    def fetch(
        self, harvest: Harvest, record: Arrivals | None, sections: list[MeterSection]
    ) -> dict[int, Events]:
        """By node. It changes nothing, so it may be interrupted."""
        parts = defaultdict(list)
        for node, events in chain(
            self._neurons_spikes(harvest, record) if record else (), self._generators_spikes(harvest)
        ):
            parts[node].append(events)
        spikes = {node: _within(harvest.windows(node), _joined(own)) for node, own in parts.items()}
        for node, own in spikes.items():
            if self.of_node[node].values["record_to"] != "memory":
                spikes[node] = in_slices(own, own["senders"], harvest.slice_steps)
        return spikes | dict(self._samples(harvest, record, sections))

    def fetch_weights(
        self, harvest: Harvest, record: Arrivals, sections: WeightSections
    ) -> dict[int, Events]:
        """Likewise. Spikes pass their synapses when samples are handed on."""
        places, due = defaultdict(list), harvest.samples
        for section in sections.latest():
            if section.window.stop > due.start:  # They are the model's last recorders.
                places[section.node].append(section.position - len(sections.tables))
        return {
            node: weight_events(own, record, due.start + 1, due.stop, self._nodes, harvest.slice_steps)
            for node, own in places.items()
        }

    def hand_out(self, events: dict[int, Events], slice_steps: int) -> None:
        lines: list[str] = []
        keys = []
        for node, own in events.items():
            recording = self.of_node[node]
            recording.add(own, slice_steps)
            if recording.values["record_to"] == "screen":
                lines += recording.lines(own)
                keys.append(self._screen_order(node, own, slice_steps))
        if lines:
            sys.stdout.writelines(lines[at] for at in np.lexsort(np.concatenate(keys, axis=1)))

    def _screen_order(self, node: int, events: Events, slice_steps: int) -> NDArray[Any]:
        """A neuron's spikes are printed in its own turn, and samples in their multimeter's next one."""
        slices = (events["steps"] - 1) // slice_steps
        if "links" in events:
            return np.array([events["links"], events["steps"], events["senders"], slices])
        return np.array(np.broadcast_arrays(0, 0, node, slices + 1))

    def _connected(self, role: str, *observed: str) -> dict[int, Observed]:
        """By such a recorder's node."""
        return self._memo.get(role, self._links[-1:], partial(self._find_connected, role, observed))

    def _find_connected(self, role: str, observed: tuple[str, ...]) -> dict[int, Observed]:
        parts = defaultdict(list)
        for position, link in enumerate(self._links):
            if role in link.roles and any(each in link.roles for each in observed):
                recorders, neurons = (link.sources, link.targets)[:: 1 if link.roles[0] == role else -1]
                for node in np.unique(recorders).tolist():
                    parts[node].append(
                        (own := neurons[recorders == node], np.full(len(own), position, np.int32))
                    )
        return {
            node: Observed(np.concatenate([ids for ids, _ in own]), np.concatenate([at for _, at in own]))
            for node, own in parts.items()
        }

    def _neurons_spikes(self, harvest: Harvest, record: Arrivals) -> Iterator[tuple[int, Events]]:
        if not (connected := self._connected("spike_recorder", "neuron")):
            return
        steps, ids = record.spikes(harvest.spikes.start + 1, harvest.spikes.stop)
        senders = self._nodes.nest_ids(ids)
        has_many = len(connected) > MOST_LOOKED_UP
        if has_many:
            order = np.argsort(senders, kind="stable")
            senders, steps = senders[order], steps[order]
            every = self._memo.get("all spike_recorders", [connected], partial(_as_one, connected))
            hit = np.unique(every.links[every.look_up(senders)[1]]).tolist()
            connected = {node: connected[node] for node in hit}
        for node, observed in connected.items():
            rows, places = observed.search(senders) if has_many else observed.look_up(senders)
            events = {"senders": senders[rows], "steps": steps[rows]}
            if self.of_node[node].values["record_to"] == "screen":
                events["links"] = observed.links[places]
            yield node, events

    def _generators_spikes(self, harvest: Harvest) -> Iterator[tuple[int, Events]]:
        for tap in harvest.spike_taps:
            positions, steps = spikes_of(tap, harvest.spikes, self._settings)
            order = np.argsort(tap.recorders[positions], kind="stable")
            nodes, firsts = np.unique(tap.recorders[positions[order]], return_index=True)
            for node, own in zip(nodes.tolist(), np.split(order, firsts[1:]), strict=False):
                events = {"senders": tap.generators[positions[own]].astype(int), "steps": steps[own]}
                if self.of_node[node].values["record_to"] == "screen":
                    events["links"] = np.full(len(own), tap.position, np.int32)
                yield node, events

    def _generators_samples(self, harvest: Harvest) -> Iterator[tuple[int, Events]]:
        settings = self._settings
        for run, tap in self._sample_taps:
            for node in np.unique(tap.recorders).tolist():
                keys = multimeter_keys(self.of_node[node].values, settings.file_ms(1))
                interval = settings.steps_in(keys["interval"], "interval")
                due = (
                    harvest.windows(node)
                    .after(max(run.start, harvest.samples.start))
                    .before(min(run.stop, harvest.samples.stop))
                )
                if not (due and keys["record_from"]):
                    continue
                steps = np.arange(due.start // interval + 1, due.stop // interval + 1) * interval
                senders = tap.generators[tap.recorders == node].astype(int)
                values = np.tile(samples_of(tap.keys, steps, settings), len(senders))
                events = {"senders": senders.repeat(len(steps)), "steps": np.tile(steps, len(senders))}
                yield node, events | dict.fromkeys(keys["record_from"], values)

    def _samples(
        self, harvest: Harvest, record: Arrivals | None, sections: list[MeterSection]
    ) -> Iterator[tuple[int, Events]]:
        parts = defaultdict(list)
        for section in sections:
            if due := section.window.after(harvest.samples.start).before(harvest.samples.stop):
                assert record is not None
                steps, samples = record.samples(section.table["name"], due.start + 1, due.stop)
                values = {name: samples[name] for name in self.of_node[section.node].values["record_from"]}
                parts[section.node].append(
                    {"senders": self._nodes.nest_ids(samples["id"]), "steps": steps, **values}
                )
        for node, events in self._generators_samples(harvest):
            parts[node].append(events)
        connected = self._connected("multimeter", "neuron", "generator") if parts else {}
        for node, own in parts.items():
            events = _joined(own)
            turns = connected[node].turns[connected[node].nodes.searchsorted(events["senders"])]
            yield node, in_slices(events, turns, harvest.slice_steps)


def _as_one(connected: dict[int, Observed]) -> Observed:
    """With their recorders in place of links."""
    recorders = np.repeat(list(connected), [len(each.nodes) for each in connected.values()])
    return Observed(np.concatenate([each.nodes for each in connected.values()]), recorders)


def _joined(parts: list[Events]) -> Events:
    return (
        parts[0]
        if len(parts) == 1
        else {key: np.concatenate([each[key] for each in parts]) for key in parts[0]}
    )


def _within(window: Window, events: Events) -> Events:
    kept = (events["steps"] > window.start) & (events["steps"] <= window.stop)
    return events if kept.all() else {key: values[kept] for key, values in events.items()}
