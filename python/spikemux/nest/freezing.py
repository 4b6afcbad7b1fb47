"""NEST's `frozen`. The program drops a frozen neuron's spikes, and the script keeps the state that it had."""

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


class FrozenState:
    """Of one population."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._since: NDArray[Any] | None = None  # The step. Without it, 0 for all.
        self._values: dict[str, NDArray[Any]] = {}  # NaN where the population's own value holds.

    def check_thawing(self, offsets: NDArray[Any], step: int) -> None:
        since = np.zeros(len(offsets)) if self._since is None else self._since[offsets]
        if np.any(since < step):
            raise unsupported(
                "thawing a neuron after a Simulate, since NEST then gives it all input of that time at once"
            )

    def freeze(self, offsets: NDArray[Any], step: int) -> None:
        if self._since is None:
            self._since = np.zeros(self._size, np.int64)
        self._since[offsets] = step

    def keep(self, key: str, offsets: NDArray[Any], values: Any) -> None:
        self._values.setdefault(key, np.full(self._size, np.nan))[offsets] = values

    def forget(self, key: str) -> None:
        """After all neurons were given new values."""
        self._values.pop(key, None)

    def kept(self, key: str, offsets: NDArray[Any]) -> NDArray[Any]:
        return self._values[key][offsets] if key in self._values else np.full(len(offsets), np.nan)
