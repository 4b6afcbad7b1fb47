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
        self._sums = np.zeros(neurons, np.uint64)  # Within the era of that step ...
        self._earlier = np.zeros(neurons)  # ... and what was left of all earlier spikes at its start.

    def add(self, summaries: NDArray[Any]) -> None:
        eras = summaries["step"] // self._era_steps
        for era in range(eras.min(), eras.max() + 1) if len(eras) > 0 else ():
            own = summaries[eras == era]
            neurons = own["neuron"].astype(np.intp)
            eras_since = era - (self.steps[neurons] // self._era_steps).astype(int)
            if (moved := neurons[eras_since > 0]).size > 0:
                decays = self.decay(eras_since[eras_since > 0] * self._era_steps)
                self._earlier[moved] = self._at_era_start(moved) * decays
                self._sums[moved] = 0
            self._sums[neurons] += own["sum"]
            self.steps[neurons] = own["step"]

    def calcium(self, neurons: NDArray[Any], now: int) -> NDArray[Any]:
        """If each spike has added 1."""
        era_starts = self.steps[neurons].astype(int) // self._era_steps * self._era_steps
        return np.asarray(self._at_era_start(neurons) * self.decay(now - era_starts))

    def decay(self, steps: Any) -> NDArray[Any]:
        return np.asarray(np.exp(steps * (-self._step_ms / TAU_CA_MS)))

    def _at_era_start(self, neurons: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(self._earlier[neurons] + self._sums[neurons] * UNIT)
