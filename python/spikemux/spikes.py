"""Spikes as NumPy arrays and Neo spike trains, from the program's binary export."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from .binary import extend, read_header, read_portions
from .errors import InputError

ROW = np.dtype([("step", "<u4"), ("id", "<u4")])


@dataclass(frozen=True)
class Population:
    name: str
    first_id: int
    size: int
    recorded: int  # The first so many neurons.


@dataclass(frozen=True, eq=False)
class Spikes:
    """Sorted by step, then by neuron id."""

    ids: NDArray[np.int64]
    steps: NDArray[np.int64]
    step_us: int
    first_step: int  # The steps that were searched, with or without spikes.
    last_step: int
    populations: tuple[Population, ...]
    # Where a branch's origins recorded fewer neurons: up to which step, and how many of each population.
    recorded_earlier: tuple[tuple[int, tuple[int, ...]], ...] = ()
    recorded_unknown_until: int = 0  # In an earlier release's branch: no file tells who was recorded.
    neurons: frozenset[int] | None = None  # The ids that were asked for, if not all.

    def __len__(self) -> int:
        return len(self.ids)

    @property
    def times_ms(self) -> NDArray[np.float64]:
        return self.steps * self.step_us / 1000

    def to_neo(self) -> list[Any]:
        """A neo.SpikeTrain for each recorded neuron, even if silent, annotated with `id` and `population`.

        It starts where the neuron's record does, which in a branch may be later than that of the others.
        """
        if self.recorded_unknown_until >= self.first_step:
            from_ms = (self.recorded_unknown_until + 1) * self.step_us / 1000
            raise InputError(
                f"only this branch's origins tell which neurons were recorded before {from_ms} ms; "
                "read those steps from them, and this branch's spikes from then on"
            )
        import neo

        order = np.argsort(self.ids, kind="stable")
        ids, times_ms = self.ids[order], self.times_ms[order]
        stop_ms = self.last_step * self.step_us / 1000
        trains = []
        for place, population in enumerate(self.populations):
            neurons = range(population.first_id, population.first_id + population.recorded)
            bounds = np.searchsorted(ids, [*neurons, neurons.stop])
            for neuron, first, end in zip(neurons, bounds[:-1], bounds[1:], strict=True):
                if self.neurons is not None and neuron not in self.neurons:
                    continue
                start_ms = self._last_step_before(place, neuron - neurons.start) * self.step_us / 1000
                train = neo.SpikeTrain(times_ms[first:end], units="ms", t_start=start_ms, t_stop=stop_ms)
                train.annotate(id=neuron, population=population.name)
                trains.append(train)
        return trains

    def _last_step_before(self, place: int, nth: int) -> int:
        """Before the record of a population's nth neuron."""
        unrecorded = (
            min(step, self.last_step) for step, counts in self.recorded_earlier if nth >= counts[place]
        )
        return max((self.first_step - 1, *unrecorded))


def read_spikes(export: IO[bytes], batch_size: int | None) -> Iterator[Spikes]:
    """At least one batch, unless the export is empty because the program failed."""
    header = read_header(export)
    if header is None:
        return
    populations = tuple(Population(**population) for population in header["populations"])
    earlier = tuple(
        (each["last_step"], tuple(each["recorded"])) for each in header.get("recorded_earlier", ())
    )
    first_step, unknown = header["first_step"], header.get("recorded_unknown_until", 0)
    neurons = frozenset(header["neurons"]) if "neurons" in header else None
    for ids, steps, until in _read_batches(export, batch_size or math.inf):
        last_step = header["last_step"] if until is None else until
        yield Spikes(
            ids, steps, header["step_us"], first_step, last_step, populations, earlier, unknown, neurons
        )
        first_step = last_step + 1


def _read_batches(
    export: IO[bytes], size: float
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64], int | None]]:
    """Ids and steps, and but for the last batch the step that it ends with. No step is in two batches."""
    ids, steps = np.empty(0, np.int64), np.empty(0, np.int64)
    wanted = size + 1
    while True:
        for portion in read_portions(export, ROW, wanted - len(ids)):
            extend(ids, portion["id"])
            extend(steps, portion["step"])
        if len(ids) < wanted:
            yield ids, steps, None
            return
        if whole := np.searchsorted(steps, steps[-1]):
            yield ids[:whole], steps[:whole], int(steps[-1]) - 1
            ids, steps = ids[whole:].copy(), steps[whole:].copy()
            wanted = max(size, len(ids)) + 1
        else:
            wanted += size
