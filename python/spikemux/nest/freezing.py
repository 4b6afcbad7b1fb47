"""NEST's `frozen`. The program keeps a frozen neuron's state, and a frozen generator sends nothing."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .errors import unsupported

# What a frozen generator sends. The others would not go on as if they had been silent for a while.
SILENCE: dict[str, Table] = {
    "poisson_generator": {"rate": 0.0},
    "dc_generator": {"amplitude": 0.0},
    "spike_generator": {"spike_times": [], "spike_weights": [], "spike_multiplicities": []},
}


def may_freeze(original: str, role: str) -> bool:
    return (role == "neuron" and original != "volume_transmitter") or original in SILENCE


class Freezings:
    """When one population's neurons were frozen."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._since: NDArray[Any] | None = None  # The step. Without it, 0 for all.

    def check_thawing(self, offsets: NDArray[Any], step: int) -> None:
        since = np.zeros(len(offsets)) if self._since is None else self._since[offsets]
        if np.any(since < step):
            raise unsupported(
                "thawing a neuron after a Simulate, since NEST then gives it all input of that time at once"
            )

    def note(self, offsets: NDArray[Any], step: int) -> None:
        if self._since is None:
            self._since = np.zeros(self._size, np.int64)
        self._since[offsets] = step
