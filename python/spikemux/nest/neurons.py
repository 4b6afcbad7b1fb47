"""The neurons of one `Create`, which become one population."""

from collections.abc import Callable, Collection
from dataclasses import replace
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.definitions import Definition
from ..nest_rules.sections import list_params, merged, neuron_params
from .catalog import NestModel
from .drawn_values import drawn_values
from .errors import script_line
from .freezing import Freezings
from .laws import Law, expression_law
from .layers import Layer
from .listed_draws import FIRST_STREAM
from .parameters import Parameter
from .ports import Lists, Ports, list_keys
from .settings import Settings

# Of the built-in models.
STATE = (
    "V_m",
    "g_ex",
    "g_in",
    "U_m",
    "dg_ex",
    "dg_in",
    "g_sfa",
    "g_rr",
    "w",
    "threshold_spike",
    "threshold_voltage",
)
# Up to so many random values are drawn at once and listed, so that reading them starts no program.
MOST_DRAWN_AT_ONCE = 20_000


def state_of(model: Any) -> Collection[str]:
    """The values that a simulation changes, for a `model` of a model file."""
    return list(model.description["state"]) if isinstance(model, Definition) else STATE


class Neurons:
    """A value is a number for all, an array with one for each, or a Parameter that the program draws."""

    def __init__(
        self, model: NestModel, first_node: int, size: int, first_id: int, name: str, step: int
    ) -> None:
        self.step = step  # At which they were created.
        self.model = model
        self.first_node = first_node  # In NEST's ids, which also count devices.
        self.size = size
        self.first_id = first_id  # In the model's ids.
        self.name = name
        self.layer: Layer | None = None
        self.values = dict(model.defaults)
        self.ports = Ports(model, size) if list_keys(model) else None
        self.state = state_of(model.in_file)
        self.is_random = model.rules.definition is not None and model.rules.definition.is_random
        self.freezings = Freezings(size)
        self.lines = {script_line(): None}  # Those that gave it values, in their order.
        self._draws: dict[str, tuple[Parameter, Callable[[], NDArray[Any]]]] = {}

    def are_frozen(self, offsets: Any) -> NDArray[np.bool_]:
        """A copy, since a later `set` changes the values in place."""
        return np.array(np.broadcast_to(self.values["frozen"], self.size)[offsets], bool)

    def changed(
        self, offsets: NDArray[Any], values: Table, lists: Lists, state: list[str], settings: Settings
    ) -> Table:
        """The values of all, with these for some. Of the `state`, which the program holds, only these."""
        changed = {}
        for key, value in values.items():
            is_whole = len(offsets) == self.size
            if isinstance(value, Parameter):
                if is_whole and self.size > MOST_DRAWN_AT_ONCE:
                    value = value.with_law(value.law or expression_law(value.text))
                if value.law and is_whole and (key in self.state or self.size > MOST_DRAWN_AT_ONCE):
                    value = value.with_draws(settings.draws("value", self.first_id))
                elif is_whole and value.is_random and settings.listed_draws.takes_laws:
                    value = self._drawn_beside_law(key, value, settings)
                else:
                    value = value.draw(settings.rng, len(offsets))
            changed[key] = value
        self._check_demands(offsets, changed, lists)
        if len(offsets) < self.size:  # Nothing is refused from here on, so a column need not be copied.
            columns = {key: self._listed(key, settings) for key in changed if key not in state}
            for key, column in columns.items():
                column[offsets] = changed[key]
            return changed | columns
        return changed

    def _drawn_beside_law(self, key: str, value: Parameter, settings: Settings) -> NDArray[Any]:
        """The same values as ever, for a written model. Under another seed, the program draws them."""
        listed, seeding = settings.listed_draws, settings.seeding
        listed.stop_watching()
        values = value.draw(seeding.rng, self.size)
        law = value.law or expression_law(value.text)
        if law is None or np.ndim(merged(values)) == 0:  # A single number could not be told from a later one.
            listed.note()
            return values
        draws = partial(settings.draws_of, FIRST_STREAM + seeding.take_streams("listed", 1), self.first_id)

        def written(own: Law) -> Any:
            return replace(own, draws=draws(seeding)).file_value()

        listed.add_law(self.name, key, values, partial(written, law))
        return values

    def _note_use(self, key: str, settings: Settings) -> None:
        if isinstance(self.values[key], Parameter):
            settings.listed_draws.note()
        else:
            settings.listed_draws.note_use(self.name, key, self.values[key])

    def _check_demands(self, offsets: NDArray[Any], changed: Table, lists: Lists) -> None:
        def value_of(key: str) -> Any:
            if self.ports and key in self.ports.lists:  # With a row for each entry.
                entries = list_params({key: lists.get(key) or list(self.ports.lists[key][offsets])})[key]
                return np.reshape(
                    [np.broadcast_to(each, len(offsets)) for each in entries], (-1, len(offsets))
                )
            if key in changed:
                return changed[key]
            return value[offsets] if isinstance(value := self.values[key], np.ndarray) else value

        self.model.check_demands(changed.keys() | lists.keys(), value_of)

    def get(self, offsets: NDArray[Any], key: str, settings: Settings) -> list[Any]:
        if self.ports and key in self.ports.lists:
            return self.ports.get(offsets, key)
        self._note_use(key, settings)
        value = self.values[key]
        if draws := self.draws(key, settings):
            value = draws()
        return list(value[offsets].tolist()) if isinstance(value, np.ndarray) else [value] * len(offsets)

    def draws(self, key: str, settings: Settings) -> Callable[[], NDArray[Any]] | None:
        """If the program draws this value: what asks it once for them, also after the value has changed."""
        if not isinstance(value := self.values.get(key), Parameter):
            return None
        if self._draws.get(key, [None])[0] is not value:
            self._draws[key] = value, cache(partial(drawn_values, value, self.size, settings))
        return self._draws[key][1]

    def column(self, key: str, settings: Settings) -> NDArray[Any]:
        """For a check of our own, which is no use of a random value by the script."""
        draws = self.draws(key, settings)
        return np.broadcast_to(draws() if draws else self.values[key], self.size)

    def _listed(self, key: str, settings: Settings) -> NDArray[Any]:
        self._note_use(key, settings)
        value = self.values[key]
        if draws := self.draws(key, settings):
            return draws().copy()
        return value if isinstance(value, np.ndarray) else np.full(self.size, value)

    def params(self) -> Table:
        """For the model file: the initial state, and all else that differs from the built-in defaults."""
        params = {}
        rules = self.model.rules
        if rules.definition:  # It gets all.
            given = {key: self.values[key] for key in rules.carried}
        else:
            given = neuron_params(self.model.original, self.values)
        for key, value in given.items():
            if self.ports and key in self.ports.lists:
                continue
            value = merged(value.copy()) if isinstance(value, np.ndarray) else value
            if isinstance(value, Parameter) and value.law:
                params[key] = value.law.file_value()
            elif (
                rules.definition
                or isinstance(value, np.ndarray)
                or key in STATE
                or value != rules.carried[key]
            ):
                params[key] = value
        if not self.ports:
            return params
        self.ports.check_lengths()
        self.ports.check_after_spike_currents(self.values.get("after_spike_currents", False))
        return params | self.ports.params()
