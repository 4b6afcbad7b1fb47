"""A small `set`, such as of some neurons' numbers, as sections that can be added to the end of any edit.

So a loop of such calls need not work out the whole edit after each.
"""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..toml_text import format_value
from .neurons import Neurons
from .new_state import NewState
from .nodes import Ids, Nodes
from .parameters import Parameter


class Patch(ABC):
    __slots__ = ()

    @abstractmethod
    def text(self, latest: Table, arrays: set[tuple[Neurons, str]]) -> str | None:
        """After the call, even one that has raised. None if a run with the `latest` model cannot take it."""


class NeuronPatch(Patch):
    def __init__(self, population: Neurons, places: NDArray[Any], keys: list[str], state: NewState) -> None:
        self.population, self._places, self._keys, self._state = population, places, keys, state
        self._before = [self._numbers(key) for key in keys]

    @classmethod
    def before_set(cls, nodes: Nodes, ids: Ids, tables: list[Any], state: NewState) -> "NeuronPatch | None":
        """None if the call may reach more than numbers of a part of one population."""
        population = nodes.creation_of(ids.item(0))
        if len(tables) > 1 or not isinstance(population, Neurons) or len(ids) >= population.size:
            return None
        if ids.item(-1) >= population.first_node + population.size or not isinstance(tables[0], Mapping):
            return None
        carried = population.model.rules.carried
        for key in tables[0]:
            if type(carried.get(key)) is not float or (population.ports and key in population.ports.lists):
                return None
            is_state = key in population.state
            if state.has_all(population, key) if is_state else isinstance(population.values[key], Parameter):
                return None
        return cls(population, ids - population.first_node, list(tables[0]), state)

    def text(self, latest: Table, arrays: set[tuple[Neurons, str]]) -> str | None:
        """It adds to the parameters that are known as `arrays`."""
        population, text = self.population, ""
        for key, before in zip(self._keys, self._before, strict=True):
            if (numbers := self._numbers(key)) == before:
                continue
            text += (
                f"\n[[{'state' if key in population.state else 'values'}]]\n"
                f"population = {format_value(population.name)}\nname = {format_value(key)}\n"
                f"neurons = {list(numbers)}\nvalues = {list(numbers.values())}\n"
            )
            if key not in population.state and (population, key) not in arrays:
                arrays.add((population, key))
                others = np.delete(population.values[key], self._places)
                text += f"others = {others.item(0)}\n" if (others == others[0]).all() else ""
        return (
            text
            if not text or any(each["name"] == population.name for each in latest["population"])
            else None
        )

    def _numbers(self, key: str) -> dict[int, float]:
        """By place. Of the state, only those that the script has set."""
        places = self._places.tolist()
        if key in self.population.state:
            return self._state.of_some(self.population, key, places)
        if isinstance(value := self.population.values[key], np.ndarray):
            return dict(zip(places, value[self._places].tolist(), strict=True))
        return dict.fromkeys(places, value)
