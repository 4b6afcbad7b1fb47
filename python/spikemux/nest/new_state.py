"""The neurons' state that a script has set since its last Simulate."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..toml_text import COMMENT
from .neurons import Neurons


class NewState:
    def __init__(self) -> None:
        # By the neuron's place. None if all were set, whose population then has the values.
        self._values: dict[tuple[Neurons, str], dict[int, float] | None] = {}

    def has_all(self, population: Neurons, key: str) -> bool:
        return self._values.get((population, key), {}) is None

    def note(self, population: Neurons, key: str, places: NDArray[Any], values: Any) -> None:
        """`values` is None if all were set."""
        if values is None:
            self._values[population, key] = None
        elif (own := self._values.setdefault((population, key), {})) is not None:
            own.update(zip(places.tolist(), np.full(len(places), values).tolist(), strict=True))

    def of_some(self, population: Neurons, key: str, places: list[int]) -> dict[int, float]:
        own = self._values.get((population, key)) or {}
        return {place: own[place] for place in places if place in own}

    def over(
        self, simulated: NDArray[Any], population: Neurons, key: str, places: NDArray[Any]
    ) -> NDArray[Any]:
        own = self._values.get((population, key))
        return np.array(list(map(own.get, places.tolist(), simulated.tolist()))) if own else simulated

    def edit(self) -> Table:
        edit: Table = {"restart": [], "state": []}
        for (population, key), own in self._values.items():
            head = {COMMENT: ", ".join(population.lines), "population": population.name, "name": key}
            if own is None:
                edit["restart"].append(head)
            else:
                edit["state"].append(head | {"neurons": list(own), "values": list(own.values())})
        return edit
