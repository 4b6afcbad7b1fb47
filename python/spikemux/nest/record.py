"""A run's spikes and samples, for one Simulate after another."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..runs import Run
from ..spikes import Spikes
from .settings import Settings


class Record:
    """Requests include both ends. The first reads to the run's end, and no later one may begin earlier."""

    def __init__(self, run: Run, settings: Settings) -> None:
        self._run = run
        self._settings = settings
        self._spikes: Spikes | None = None
        self._samples: dict[str, tuple[NDArray[Any], NDArray[Any]]] = {}

    def spikes(self, first_step: int, last_step: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Their steps and ids."""
        if self._spikes is None:
            self._spikes = self._run.spikes(from_ms=self._settings.file_ms(first_step))
        return _between(first_step, last_step, self._spikes.steps, self._spikes.ids)

    def samples(self, recorder: str, first_step: int, last_step: int) -> tuple[NDArray[Any], NDArray[Any]]:
        """Their steps and rows."""
        if recorder not in self._samples:
            rows = self._run.traces(recorder, from_ms=self._settings.file_ms(first_step))
            self._samples[recorder] = np.rint(rows["time_ms"] / self._settings.file_ms(1)).astype(int), rows
        return _between(first_step, last_step, *self._samples[recorder])


def _between(
    first_step: int, last_step: int, steps: NDArray[Any], values: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[Any]]:
    part = slice(*steps.searchsorted([first_step, last_step + 1]))
    return steps[part], values[part]
