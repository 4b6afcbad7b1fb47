"""One recorder's events, in memory, in files or on the screen, in NEST's forms."""

from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from itertools import repeat
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .backends import FILE_LABEL
from .devices import Devices
from .earlier_start import EarlierStart
from .event_files import EventFiles
from .nodes import Nodes
from .pending import on_failure
from .settings import NEST_VERSION, Settings

Events = dict[str, NDArray[Any]]  # senders, steps, and a multimeter's names.

ROWS_PER_WRITE = 1 << 16


class Recording:
    """NEST has a copy of a recorder on each thread, and deals the neurons out to the threads in turn."""

    def __init__(self, node: int, devices: Devices, nodes: Nodes, settings: Settings) -> None:
        self.count = 0
        self.node = node
        self._devices = devices
        self._nodes = nodes
        self._settings = settings
        self._kept: list[Events] = []
        self._unordered: list[tuple[Events, int]] = []  # Later spikes. Many loops only count them.
        self._files: EventFiles | None = None  # Of the last Prepare.
        self._id_digits = 0
        self._has_names = False  # NEST's events get a multimeter's names with the next Prepare.
        self.note_backend(max(node - 1, 1))

    @property
    def values(self) -> Table:
        return self._devices.values_of(self.node)

    def clear(self) -> None:
        self.count = 0
        self._kept, self._unordered = [], []

    def note_backend(self, nodes: int) -> None:
        """A backend that is left forgets its events. A file's id is padded for the nodes of that time."""
        self._id_digits = (self._id_digits or len(str(nodes))) if self.values["record_to"] == "ascii" else 0
        if self.values["record_to"] != "memory":
            self._kept, self._unordered, self._has_names = [], [], False

    def events(self) -> Table:
        ordered = [in_slices(own, own["senders"], slice_steps) for own, slice_steps in self._unordered]
        self._kept, self._unordered = self._kept + ordered, []
        names = self._names()
        empty = {"senders": np.empty(0, int), "steps": np.empty(0, int)} | {
            name: np.empty(0, int if name == "targets" else float) for name in names
        }
        events = {
            key: np.concatenate([none, *(part[key] for part in self._kept)]) for key, none in empty.items()
        }
        if (threads := self._settings.values["local_num_threads"]) > 1:
            narrow = np.min_scalar_type(threads)  # NumPy sorts such numbers by counting.
            order = np.argsort(
                self._thread_of(events.get("targets", events["senders"])).astype(narrow), kind="stable"
            )
            events = {key: values[order] for key, values in events.items()}
        columns = self._columns(events)
        return {key: columns[key] for key in sorted(columns) if self._has_names or key not in names}

    def _names(self) -> list[str]:
        """Of the events' values."""
        return (
            ["targets", "weights"] if "senders" in self.values else list(self.values.get("record_from", []))
        )

    def filenames(self) -> list[str]:
        settings, values = self._settings.values, self.values
        threads = settings["local_num_threads"]
        folder = settings["data_path"] and settings["data_path"].removesuffix("/") + "/"
        stem = f"{folder}{settings['data_prefix']}{values.get(FILE_LABEL) or self._devices.model.name}"
        stem += f"-{self.node:0{self._id_digits or len(str(self._nodes.size))}}"
        return [
            f"{stem}-{thread:0{len(str(threads))}}.{values['file_extension']}" for thread in range(threads)
        ]

    def prepare(self, writes_files: bool, earlier: EarlierStart, pending: ExitStack) -> None:
        if not self._has_names:
            on_failure(pending, partial(setattr, self, "_has_names", False))
        self._has_names, self._files = self.values["record_to"] == "memory", None
        if writes_files and self.values["record_to"] == "ascii":
            may_overwrite = self._settings.values["overwrite_files"]
            self._files = EventFiles(self.filenames(), self._head(), may_overwrite, earlier, pending)

    def _head(self) -> str:
        times = ["time_step", "time_offset"] if self.values["time_in_steps"] else ["time_ms"]
        titles = "\t".join(["sender", *times, *self.values.get("record_from", [])])
        return f"# NEST version: {NEST_VERSION}\n# RecordingBackendASCII version: 2\n{titles}\n"

    def add(self, events: Events, slice_steps: int) -> None:
        """They are in NEST's order, but for spikes that stay in memory."""
        if len(events["senders"]) == 0 and self._devices.model.rules.role == "spike_recorder":
            return
        self.count += len(events["senders"])
        if self.values["record_to"] == "memory" and self._devices.model.rules.role == "spike_recorder":
            self._unordered.append((events, slice_steps))
        elif self.values["record_to"] == "memory":
            self._kept.append(events)

    def write(self, events: Events | None, pending: ExitStack) -> None:
        if self._files:
            self._files.write(self._lines_by_thread(events) if events else repeat(iter(())), pending)

    @property
    def files(self) -> EventFiles | None:
        return self._files

    def _lines_by_thread(self, events: Events) -> Iterator[Iterator[str]]:
        threads = self._thread_of(events["senders"])
        for thread in range(self._settings.values["local_num_threads"]):
            yield self.lines({key: values[threads == thread] for key, values in events.items()})

    def _thread_of(self, senders: NDArray[Any]) -> NDArray[Any]:
        """A generator has a copy on each thread too, and the one on a spike_recorder's own sends to that."""
        if (
            self._devices.model.rules.role == "spike_recorder"
            and self._settings.values["local_num_threads"] > 1
        ):
            senders = np.where(self._nodes.are_on_every_thread(senders), self.node, senders)
        return np.asarray(senders % self._settings.values["local_num_threads"])

    def _columns(self, events: Events) -> Events:
        steps, values = events["steps"], self.values
        times = {"times": self._settings.nest_ms(steps)}
        if values["time_in_steps"]:
            times = {"times": steps, "offsets": np.zeros(len(steps))}
        return {
            "senders": events["senders"],
            **times,
            **{key: events[key] for key in self._names()},
        }

    def lines(self, events: Events) -> Iterator[str]:
        columns = self._columns(events).values()
        real = f"%.{self.values['precision']}f"
        row = "\t".join("%d" if column.dtype.kind == "i" else real for column in columns) + "\n"
        for first in range(0, len(events["steps"]), ROWS_PER_WRITE):
            rows = zip(*(column[first : first + ROWS_PER_WRITE].tolist() for column in columns), strict=True)
            yield from map(row.__mod__, rows)


def in_slices(events: Events, turns: NDArray[Any], slice_steps: int) -> Events:
    if len(turns) < 2:
        return events
    starts = (events["steps"].astype(np.int64) - 1) // slice_steps * slice_steps
    # By slice, turn and step. One key sorts faster than three, and steps are below 2^31.
    keys = (
        starts * int(turns.max(initial=0))
        + turns.astype(np.int64, copy=False) * slice_steps
        + events["steps"]
    )
    order = np.argsort(keys, kind="stable")
    return {key: values[order] for key, values in events.items()}


def read_files(names: str | list[str]) -> NDArray[Any]:
    """The rows of recorders' files."""
    files = [Path(name).read_text().splitlines() for name in ([names] if isinstance(names, str) else names)]
    rows = [line for lines in files for line in lines if line[:1].isdigit()]
    return np.loadtxt(rows, ndmin=2) if rows else np.empty((0, 3))
