"""Each neuron's last spike and calcium, from the summaries of src/launch/serving/spike_summaries.hpp."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

TAU_CA_MS = 10_000.0
UNIT = 2.0**-40  # Of a summary's sum.


class LastSpikes:
    """By the model's ids, from 0. The values do not depend on how the summaries divide the spikes."""

    def __init__(self, neurons: int, step_ms: float) -> None:
        self._step_ms = step_ms
        self._era_steps = math.ceil(TAU_CA_MS / step_ms)
        self.steps = np.zeros(neurons, np.uint32)  # 0 for a neuron that has not fired.
        self._era = 0  # Of the latest spike.
        self._sums = np.zeros(neurons, np.uint64)  # Within that ...
        self._earlier = np.zeros(neurons)  # ... and what was left of all earlier spikes at its start.

    def make_room(self, neurons: int) -> None:
        """A script may create more at any time."""
        if (more := neurons - len(self.steps)) > 0:
            self.steps = np.pad(self.steps, (0, more))
            self._sums = np.pad(self._sums, (0, more))
            self._earlier = np.pad(self._earlier, (0, more))

    def add(self, summaries: NDArray[Any]) -> None:
        if len(summaries) == 0:
            return
        self.make_room(int(summaries["neuron"].max()) + 1)
        if summaries["step"].max() // self._era_steps == self._era:
            self._add_in_era(summaries)
            return
        eras = summaries["step"] // self._era_steps
        for era in np.unique(eras).tolist():
            if era > self._era:
                self._earlier = self.calcium(slice(None), era * self._era_steps)
                self._sums[:], self._era = 0, era
            self._add_in_era(summaries[eras == era])

    def _add_in_era(self, summaries: NDArray[Any]) -> None:
        neurons = summaries["neuron"].astype(np.intp)
        self._sums[neurons] += summaries["sum"]
        self.steps[neurons] = summaries["step"]

    def calcium(self, neurons: NDArray[Any] | slice, now: int) -> NDArray[Any]:
        """If each spike has added 1."""
        at_era_start = self._earlier[neurons] + self._sums[neurons] * UNIT
        return np.asarray(at_era_start * self.decay(now - self._era * self._era_steps))

    def decay(self, steps: int) -> float:
        return math.exp(-steps * self._step_ms / TAU_CA_MS)
