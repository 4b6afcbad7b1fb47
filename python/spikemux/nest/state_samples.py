"""Recorders from which a script reads its neurons' state, such as V_m, at the end of a Simulate."""

import math
from dataclasses import dataclass

from ..model import Model
from .neurons import STATE, Neurons
from .settings import Settings

MOST_HELD = 1 << 22  # Samples of a run that goes ahead. They are read at once.
MOST_SPARE = 10_000  # Samples between the ends of two Simulates. Each later branch copies them.


def recorder_name(population: str) -> str:
    return f"state of {population}"


def _keys(population: Neurons) -> list[str]:
    return [key for key in STATE if key in population.values]


@dataclass(frozen=True)
class StateSamples:
    populations: list[Neurons]
    settings: Settings

    def steps_from(self, step: int, call_steps: int, beyond: int) -> range:
        """With the ends of as many further Simulates of this length as fit into `beyond` and are worth it."""
        interval = math.gcd(step, call_steps)  # A recorder samples at the multiples of its interval.
        each_step = sum(each.size * len(_keys(each)) for each in self.populations)
        each_call = each_step * call_steps // interval
        calls = 0 if each_call - each_step > MOST_SPARE else MOST_HELD // max(each_call, 1)
        return range(step, step + min(beyond, calls * call_steps) + 1, interval)

    def add_recorders(self, model: Model, steps: range) -> None:
        in_ms = self.settings.file_ms
        times = {"interval": in_ms(steps.step), "start": in_ms(steps[0] - 1), "stop": in_ms(steps[-1])}
        for each in self.populations:
            if keys := _keys(each):
                model.add_recorder(
                    recorder_name(each.name), "multimeter", each.name, record_from=keys, **times
                )
