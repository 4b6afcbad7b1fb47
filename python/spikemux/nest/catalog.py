"""The models that a script can name, with their defaults. Checks the values that it gives them."""

import copy
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.nodes import node_rules
from ..nest_rules.synapses import synapse_rules
from ..nest_rules.values import ValueRules
from ..plain_values import refuse_units
from .errors import NESTError, unsupported
from .parameters import Parameter
from .settings import MS_PER_TIC, Settings


@dataclass(eq=False)
class NestModel:
    name: str
    original: str  # The built-in model, if this one is a copy.
    rules: ValueRules
    defaults: Table

    def checked(self, values: Mapping[str, Any]) -> Table:
        """In the types of the defaults. A number may also be a Parameter, or an array of numbers."""
        for key in values:
            if key not in self.defaults:
                raise unsupported(
                    f"setting {key} of {self.name}, which takes {', '.join(self.rules.carried)}"
                )
        for key in self.rules.obstacles(values):
            raise unsupported(f"{key} of {self.name}, other than its default")
        return {key: _converted(key, by_position(value), self.defaults[key]) for key, value in values.items()}


def is_sequence(value: Any) -> bool:
    return isinstance(value, list | tuple | range) or (isinstance(value, np.ndarray) and value.ndim > 0)


def _refuse_any_units(value: Any) -> None:
    refuse_units(value)
    for each in value if isinstance(value, list | tuple) else ():
        if type(each) not in (int, float):
            _refuse_any_units(each)


def by_position(value: Any) -> Any:
    """Any other container of values, such as a DataFrame's column, as an array or a list."""
    _refuse_any_units(value)
    if (
        is_sequence(value)
        or isinstance(value, str | Mapping | np.ndarray)
        or not isinstance(value, Collection)
    ):
        return value
    return np.asarray(value) if hasattr(value, "__array__") else list(value)


def _converted(key: str, value: Any, default: Any) -> Any:
    if isinstance(default, str):
        if not isinstance(value, str):
            raise NESTError(f"{key} must be a string, not {value!r}")
        return value
    if key == "record_from":
        if not is_sequence(value):
            raise NESTError(f"record_from must be a list of names, not {value!r}")
        return [str(name) for name in value]
    if isinstance(value, Parameter) and isinstance(default, float):
        return value
    if isinstance(value, Parameter):
        raise unsupported(f"a Parameter as {key}")
    if isinstance(default, dict | tuple):  # These are fixed, and were found empty.
        return default
    if isinstance(value, Real | np.bool_) and not is_sequence(default):
        return type(default)(value)
    numbers = np.array(value)
    if numbers.dtype.kind not in "biuf" or (is_sequence(default) and numbers.ndim != 1):
        raise NESTError(
            f"{key} must be {'a list of numbers' if is_sequence(default) else 'a number'}, not {value!r}"
        )
    numbers = numbers.astype(bool if isinstance(default, bool) else float)
    return numbers if numbers.ndim > 0 else numbers.item()


class Catalog:
    def __init__(self) -> None:
        rules = node_rules() | {name: each.values for name, each in synapse_rules().items()}
        names = sorted(rules, key=lambda name: (name.removesuffix("_hpc").removesuffix("_lbl"), name))
        self._models = {name: NestModel(name, name, rules[name], rules[name].defaults()) for name in names}

    def __getitem__(self, name: str) -> NestModel:
        if name not in self._models:
            raise unsupported(f"the model {name}")
        return self._models[name]

    def position(self, model: NestModel) -> int:
        """In NEST's order: by name, each with its variants, and then the copies as they were made."""
        return list(self._models).index(model.name)

    def names(self, of_synapses: bool) -> list[str]:
        return [
            name for name, model in self._models.items() if (model.rules.role == "synapse") == of_synapses
        ]

    def copy(self, existing: str, name: str) -> NestModel:
        """The copy is not listed until it is added, so that one with wrong defaults leaves no trace."""
        model = self[existing]
        if name in self._models:
            raise NESTError(f"there is already a model {name}")
        return NestModel(name, model.original, model.rules, copy.copy(model.defaults))

    def move_to_grid(self, settings: Settings) -> None:
        """What a new resolution makes of the defaults in NEST."""
        for model in self._models.values():
            tics = {
                key: round(model.defaults[key] / MS_PER_TIC)
                for key in model.defaults.keys() & {"delay", "dt"}
            }
            if "delay" in tics:
                model.defaults["delay"] = settings.delay_ms(-(-tics["delay"] // settings.step_us))
            if tics.get("dt", 0) % settings.step_us != 0:
                model.defaults["dt"] = settings.nest_ms(10)

    def add(self, model: NestModel) -> None:
        self._models[model.name] = model
