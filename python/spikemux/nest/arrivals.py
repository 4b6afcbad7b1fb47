"""The spikes and samples that a live simulation sends."""

from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .messages import SAMPLE, events_in

NO_SAMPLES = np.empty(0, SAMPLE)


class Arrivals:
    """Those of one Run, and the `earlier` samples that NEST hands on only then. Spans include both ends."""

    def __init__(self, replies: list[bytearray], recorders: list[Table], earlier: NDArray[Any]) -> None:
        fired, spikes, samples = zip(*map(events_in, replies), strict=True)
        self.fired = int(sum(fired))  # By all neurons, also the unrecorded ones.
        self._spikes = _joined(list(spikes))
        self._samples = _joined([earlier, *samples])
        self._recorders = recorders
        self._positions: dict[str, int] = {}

    def samples_after(self, step: int) -> NDArray[Any]:
        return np.asarray(self._samples[self._samples["step"] > step]) if len(self._samples) else NO_SAMPLES

    def spikes(self, first_step: int, last_step: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Their steps and ids, for the Run's own steps."""
        return self._spikes["step"].astype(int), self._spikes["neuron"].astype(int) + 1

    def samples(self, recorder: str, first_step: int, last_step: int) -> tuple[NDArray[Any], Table]:
        """Their steps and columns."""
        at = self._position_of(recorder)
        names, rows = self._recorders[at]["record_from"], self._rows_of(at)

        def field(name: str) -> NDArray[Any]:  # NumPy picks whole records many times more slowly.
            return np.asarray(self._samples[name][rows]).reshape(-1, len(names))

        steps = field("step")[:, 0].astype(int)
        is_due = (steps >= first_step) & (steps <= last_step)
        columns = {name: values[is_due] for name, values in zip(names, field("value").T, strict=True)}
        return steps[is_due], columns | {"id": field("neuron")[:, 0][is_due].astype(int) + 1}

    def pairs(self, at: int, first_step: int, last_step: int) -> tuple[NDArray[Any], ...]:
        """A weight_recorder's steps, targets, senders and weights. A recovery may have sent some twice."""
        samples, rows = self._samples, self._rows_of(at % len(self._recorders))
        places = samples["step"][rows].astype(np.int64) << 32 | samples["neuron"][rows]
        order = np.argsort(places, kind="stable")  # Each rank's are in order, so this only merges them.
        order = order[slice(*places.searchsorted([first_step << 32, last_step + 1 << 32], sorter=order))]
        rows, places = rows[order], places[order]
        keys = np.cumsum(np.diff(places, prepend=-1) != 0) << 32 | samples["index"][rows]
        if (keys[1:] <= keys[:-1]).any():
            firsts = np.unique(keys, return_index=True)[1]
            rows, places = rows[firsts], places[firsts]
        values, places = samples["value"], places[::2]  # An event is two samples in a row.
        return places >> 32, places & 0xFFFFFFFF, values[rows[::2]].astype(int), values[rows[1::2]]

    def _rows_of(self, at: int) -> NDArray[Any]:
        """Among the samples, of the recorder at that place in the model."""
        rows, numbers = self._sorted
        return rows[slice(*numbers.searchsorted(np.array([at, at + 1], numbers.dtype)))]

    def _position_of(self, meter: str) -> int:
        """The meters come first, and most of the other recorders may be closed long ago."""
        while meter not in self._positions:
            self._positions[self._recorders[len(self._positions)]["name"]] = len(self._positions)
        return self._positions[meter]

    @cached_property
    def _sorted(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """The rows by recorder, and their recorders."""
        numbers = self._samples["recorder"]
        return (rows := np.argsort(numbers, kind="stable")), numbers[rows]


def _joined(parts: list[NDArray[Any]]) -> NDArray[Any]:
    filled = [each for each in parts if len(each) > 0] or parts[:1]
    return (
        filled[0]
        if len(filled) == 1
        else np.frombuffer(b"".join(each.data for each in filled), parts[0].dtype)
    )
