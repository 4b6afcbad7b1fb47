"""The y_0 and y_1 of NEST's generators: the cosine and the sine of their waves."""

import math
from typing import Any

from numpy.typing import NDArray

from ..model import Table
from .devices import Devices
from .nodes import Nodes
from .settings import Settings

WAVE_STATE = {"y_0": math.cos, "y_1": math.sin}
# What NEST multiplies the amplitude with. A noise_generator's wave has the amplitude 1.
WAVE_MODELS = {"ac_generator": 1.0, "sinusoidal_poisson_generator": 0.001, "noise_generator": None}


class Waves:
    """NEST starts them anew in each Prepare, so values that were set since then do not count yet."""

    def __init__(self, nodes: Nodes, settings: Settings) -> None:
        self._nodes, self._settings = nodes, settings
        self._generators: list[Devices] = []
        self._seen = 0  # Creations.
        self._prepared: dict[Devices, tuple[list[Table], NDArray[Any]]] = {}
        self._prepared_step = 0

    def prepare(self) -> None:
        for each in self._nodes.creations[self._seen :]:
            if isinstance(each, Devices) and each.model.original in WAVE_MODELS:
                self._generators.append(each)
        self._seen = len(self._nodes.creations)
        self._prepared = {each: (each.tables, each.table_of.copy()) for each in self._generators}
        self._prepared_step = self._settings.step

    def get(self, generators: Devices, offsets: NDArray[Any], key: str) -> list[float]:
        if generators not in self._prepared:
            return [0.0] * len(offsets)
        tables, table_of = self._prepared[generators]
        factor = WAVE_MODELS[generators.model.original]
        # That of a noise_generator turns only with a std_mod, which is refused.
        time_ms = self._settings.nest_ms(self._prepared_step if factor is None else self._settings.step)

        def value(own: Table) -> float:
            angle = math.tau * (own["frequency"] * time_ms / 1000 + own["phase"] / 360)
            return float((1 if factor is None else factor * own["amplitude"]) * WAVE_STATE[key](angle))

        return [value(tables[each]) for each in table_of[offsets]]
