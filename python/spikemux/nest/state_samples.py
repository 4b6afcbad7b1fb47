"""Recorders from which a script reads its neurons' state, such as V_m, at the end of a Simulate."""

from dataclasses import dataclass

from ..model import Model
from .neurons import STATE, Neurons
from .settings import Settings


def recorder_name(population: str) -> str:
    return f"state of {population}"


def _keys(population: Neurons) -> list[str]:
    return [key for key in STATE if key in population.values]


@dataclass(frozen=True)
class StateSamples:
    populations: list[Neurons]
    settings: Settings

    def add_recorders(self, model: Model, step: int) -> None:
        in_ms = self.settings.file_ms
        times = {"interval": in_ms(1), "start": in_ms(step - 1), "stop": in_ms(step)}
        for each in self.populations:
            if keys := _keys(each):
                model.add_recorder(
                    recorder_name(each.name), "multimeter", each.name, record_from=keys, **times
                )
