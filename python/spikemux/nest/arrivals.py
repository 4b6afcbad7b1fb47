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

    def samples_after(self, step: int) -> NDArray[Any]:
        return np.asarray(self._samples[self._samples["step"] > step]) if len(self._samples) else NO_SAMPLES

    def spikes(self, first_step: int, last_step: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Their steps and ids, for the Run's own steps."""
        return self._spikes["step"].astype(int), self._spikes["neuron"].astype(int) + 1

    def samples(self, recorder: str, first_step: int, last_step: int) -> tuple[NDArray[Any], Table]:
        """Their steps and columns."""
        names, rows = self._by_recorder[recorder]

        def field(name: str) -> NDArray[Any]:  # NumPy picks whole records many times more slowly.
            return np.asarray(self._samples[name][rows]).reshape(-1, len(names))

        steps = field("step")[:, 0].astype(int)
        is_due = (steps >= first_step) & (steps <= last_step)
        columns = {name: values[is_due] for name, values in zip(names, field("value").T, strict=True)}
        return steps[is_due], columns | {"id": field("neuron")[:, 0][is_due].astype(int) + 1}

    def pairs(self, recorder: str, first_step: int, last_step: int) -> NDArray[Any]:
        """A weight_recorder's samples, two in a row. A recovery may have sent some twice."""
        own = self._samples[self._by_recorder[recorder][1]]
        own = own[(own["step"] >= first_step) & (own["step"] <= last_step)]
        own = own[np.lexsort([own[key] for key in ("index", "neuron", "step")])]
        return np.asarray(own[np.concatenate([[True], own[1:] != own[:-1]])[: len(own)]].reshape(-1, 2))

    @cached_property
    def _by_recorder(self) -> dict[str, tuple[list[str], NDArray[Any]]]:
        numbers = self._samples["recorder"]
        ends = np.bincount(numbers, minlength=len(self._recorders)).cumsum()
        rows = np.split(np.argsort(numbers, kind="stable"), ends[:-1])
        return {
            each["name"]: (each.get("record_from", []), own)
            for each, own in zip(self._recorders, rows, strict=True)
        }


def _joined(parts: list[NDArray[Any]]) -> NDArray[Any]:
    filled = [each for each in parts if len(each) > 0] or parts[:1]
    return (
        filled[0]
        if len(filled) == 1
        else np.frombuffer(b"".join(each.data for each in filled), parts[0].dtype)
    )
