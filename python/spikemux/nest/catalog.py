"""The models that a script can name, with their defaults. Checks the values that it gives them."""

import copy
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

from ..model import Table
from ..nest_rules.demands import broken_demands
from ..nest_rules.library import library_names, library_neuron
from ..nest_rules.names import RECORDING_BACKENDS, is_nest_model
from ..nest_rules.nodes import PORT_LIST, defined_neuron, node_rules
from ..nest_rules.synapses import SynapseRules, defined_synapse, synapse_rules
from ..nest_rules.values import ValueRules
from .conversion import by_position, converted
from .errors import NESTError, UnknownModelName, WrongObject, unaccessed, unsupported
from .freezing import may_freeze
from .nestml_modules import definition_of
from .parameters import Parameter
from .settings import MS_PER_TIC, Settings

# A syn_spec of NEST takes these besides the values of its model.
OTHER_SYNAPSE_KEYS = ("dendritic_delay", "axonal_delay", "pre_synaptic_element", "post_synaptic_element")
# NEST's neurons take these too, but do not report them.
OTHER_NEURON_KEYS = ("clear",)


@dataclass(eq=False)
class NestModel:
    name: str
    original: str  # The built-in model, if this one is a copy.
    rules: ValueRules
    defaults: Table
    normalization: Table | None = None  # As in a model file.
    transmitter: int | None = None  # The id of a synapse model's volume_transmitter.
    weight_recorder: int | None = None  # Likewise.

    @property
    def in_file(self) -> Any:
        """A neuron's `model` in a model file."""
        return self.rules.definition or self.original

    @cached_property
    def as_synapse(self) -> SynapseRules:
        definition = self.rules.definition
        return defined_synapse(definition) if definition else synapse_rules()[self.original]

    @property
    def aliases(self) -> Mapping[str, str]:
        return self.rules.definition.aliases if self.rules.definition else {}

    def without_aliases(self, values: Any) -> Any:
        if not self.aliases or not isinstance(values, Mapping):
            return values
        for alias, key in self.aliases.items():
            if alias in values and key in values:
                raise NESTError(f"{self.name}: give either {key} or {alias}")
        return {self.aliases.get(key, key): value for key, value in values.items()}

    @property
    def is_in_library(self) -> bool:
        return self.rules.definition is not None and self.rules.definition.is_in_library

    @property
    def has_port_list(self) -> bool:
        return PORT_LIST in self.defaults and (self.is_in_library or not self.rules.definition)

    @property
    def named_ports(self) -> list[str]:
        """Of a neuron in NESTML that has several, by their receptor_type less 1."""
        names = self.rules.definition.description["ports"] if self.rules.definition else []
        return names if len(names) > 1 and not self.is_in_library else []

    def known_part(self, values: Mapping[str, Any]) -> Table:
        """NEST sets these before it raises for any other key."""
        others = OTHER_SYNAPSE_KEYS + (OTHER_NEURON_KEYS if self.rules.role == "neuron" else ())
        return {key: values[key] for key in values if self.rules.knows(key) or key in others}

    def check_keys(self, values: Mapping[str, Any]) -> None:
        for key in values:
            if key not in self.defaults:
                what = f"setting {key} of {self.name}, which takes {', '.join(self.rules.carried)}"
                raise unsupported(what) if key in self.known_part(values) else unaccessed(what)

    def check_demands(self, given: Collection[str], value_of: Callable[[str], Any]) -> None:
        """`value_of` gives a number, an array or a Parameter, as it would be with the `given` keys set."""

        def known_value(key: str) -> Any:
            return None if isinstance(value := value_of(key), Parameter) else value

        if self.rules.definition:  # The program checks its conditions.
            return
        for text in broken_demands(self.original, self.rules.keys_in_nest, given, known_value):
            raise NESTError(f"{self.name}: {text}")

    def checked(self, values: Mapping[str, Any]) -> Table:
        """In the types of the defaults. A number may also be a Parameter, or an array of numbers."""
        self.check_keys(values)
        for key in self.rules.obstacles(values):
            if key == "frozen" and may_freeze(self.original, self.rules.role):
                continue
            raise unsupported(f"{key} of {self.name}, other than its default")
        return {
            key: converted(key, by_position(value), self.defaults[key], key in self.rules.signed)
            for key, value in values.items()
        }


def _defined_rules(source: Table, settings: Settings) -> ValueRules:
    definition = definition_of(source, settings.file_ms(1))
    return defined_synapse(definition).values if definition.is_synapse else defined_neuron(definition)


class Catalog:
    def __init__(self) -> None:
        rules = node_rules() | {name: each.values for name, each in synapse_rules().items()}
        names = sorted(rules, key=lambda name: (name.removesuffix("_hpc").removesuffix("_lbl"), name))
        self._models = {name: NestModel(name, name, rules[name], rules[name].defaults()) for name in names}
        self.is_changed = False  # By SetDefaults or CopyModel.

    def __getitem__(self, name: str) -> NestModel:
        if name in self._models:
            return self._models[name]
        if name in library_names():  # Reading one starts the program, so it waits for its first use.
            rules = library_neuron(name)
            return self._models.setdefault(name, NestModel(name, name, rules, rules.defaults()))
        if isinstance(name, str) and (is_nest_model(name) or name in RECORDING_BACKENDS):
            raise unsupported(f"the model {name}")
        if not isinstance(name, str):
            raise WrongObject(f"a model's name must be a string, not {name!r}")
        raise UnknownModelName(f"spikemux.nest does not support the model {name}, nor is it one of NEST's")

    def synapse(self, name: str) -> NestModel:
        if self[name].rules.role != "synapse":
            raise NESTError(f"{name} is no synapse model")
        return self[name]

    def position(self, model: NestModel) -> int:
        """In NEST's order: by name, each with its variants, and then the copies as they were made."""
        return list(self._models).index(model.name)

    def names(self, of_synapses: bool) -> list[str]:
        own = [name for name, model in self._models.items() if (model.rules.role == "synapse") == of_synapses]
        if of_synapses:
            return own
        built_in = sorted([*node_rules(), *library_names()])
        return built_in + [name for name in own if name not in built_in]

    def family_of(self, model: NestModel) -> list[NestModel]:
        return [each for each in self._models.values() if each.original == model.original]

    def copy(self, existing: str, name: str) -> NestModel:
        model = self[existing]
        if name in self._models or is_nest_model(name):
            raise NESTError(f"there is already a model {name}")
        self._models[name] = replace(model, name=name, defaults=copy.copy(model.defaults), normalization=None)
        self.is_changed = True
        return self._models[name]

    def install(self, name: str, source: Table, settings: Settings) -> None:
        """`source` is a model of a NESTML module."""
        known = self._models.get(name)
        if is_nest_model(name) or (known and not known.rules.definition):
            raise NESTError(f"there is already a model {name}")
        rules = _defined_rules(source, settings)
        if not known or known.rules.definition != rules.definition:
            self._models[name] = NestModel(name, name, rules, rules.defaults())

    def move_to_grid(self, settings: Settings) -> None:
        """What a new resolution makes of the defaults in NEST."""
        for model in self._models.values():
            if (
                model.rules.definition and model.rules.role == "neuron" and not model.is_in_library
            ):  # Its defaults may count steps.
                model.rules = _defined_rules(model.rules.definition, settings)
                model.defaults = model.rules.defaults()
                continue
            tics = {
                key: round(model.defaults[key] / MS_PER_TIC)
                for key in model.defaults.keys() & {"delay", "dt"}
            }
            if "delay" in tics:
                model.defaults["delay"] = settings.delay_ms(-(-tics["delay"] // settings.step_us))
            if tics.get("dt", 0) % settings.step_us != 0:
                model.defaults["dt"] = settings.nest_ms(10)
