"""The rules of NEST's synapse models, and of what they may connect."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..program import known_models
from .definitions import Definition
from .values import ValueRules

MOST_PARAMETER_SETS = 4096
# Only a script has these, since a run records nothing but neurons.
GENERATOR_RECORDINGS = (("generator", "spike_recorder"), ("multimeter", "generator"))

_REPORTED = frozenset(
    [
        "source",
        "target",
        "port",
        "target_thread",
        "synapse_id",
        "synapse_model",
        "synapse_modelid",
        "sizeof",
        "num_connections",
        "has_delay",
        "requires_symmetric",
        "min_delay",
        "max_delay",
        "element_type",
        "distance",
    ]
)
_FIXED = {"receptor": 0, "rport": 0, "weight_recorder": ()}
_WEIGHTS = {"vogels_sprekeler_synapse": 0.5}  # The default, where it is not 1.
_COMMON = {
    "static_synapse_hom_w": ("weight",),
    "stdp_dopamine_synapse": ("A_plus", "A_minus", "tau_plus", "tau_c", "tau_n", "b", "Wmin", "Wmax"),
    "stdp_pl_synapse_hom": ("lambda", "alpha", "mu", "tau_plus"),
    "stdp_synapse_hom": ("lambda", "alpha", "mu_plus", "mu_minus", "Wmax", "tau_plus"),
}


@dataclass(frozen=True)
class SynapseRules:
    model: str  # In a model file, unless it is in NESTML.
    parameters: tuple[str, ...]  # Of a synapse type.
    common: tuple[str, ...]  # The values that all connections share, and so follow the model's defaults.
    values: ValueRules
    state: tuple[str, ...]  # The parameters that a Simulate changes.

    @property
    def in_file(self) -> str | Definition:
        return self.values.definition or self.model

    @property
    def is_modulated(self) -> bool:
        definition = self.values.definition
        return bool(definition.description["vt_ports"]) if definition else has_transmitter(self.model)


@cache
def synapse_rules() -> dict[str, SynapseRules]:
    """By NEST's names. The variants with a suffix differ only in how NEST stores them."""
    known = known_models()["synapses"]
    rules = {}
    for name, model in ({name: name for name in known} | {"static_synapse_hom_w": "static_synapse"}).items():
        parameters = {key: float(value) for key, value in known[model]["parameters"].items()}
        for suffix in ("", "_hpc", "_lbl"):
            harmless = {"synapse_label": -1} if suffix == "_lbl" else {}
            values = ValueRules(
                "synapse",
                {"weight": _WEIGHTS.get(name, 1.0), "delay": 1.0, "receptor_type": 0, **parameters},
                harmless,
                _FIXED,
                _REPORTED,
                signed=("tau",),
            )
            rules[name + suffix] = SynapseRules(
                model, tuple(parameters), _COMMON.get(name, ()), values, tuple(known[model]["state"])
            )
    return rules


def defined_synapse(definition: Definition) -> SynapseRules:
    """One that always passes on its first weight is a static_synapse."""
    found = definition.description
    unread = {key: float(value) for key, value in found["unread"].items()}
    delay = unread.pop(found["delay"], 1.0)
    parameters = {key: value for key, value in definition.defaults().items() if key != found["delay"]}
    carried = {"weight": float(found["default_weight"]), "delay": delay, "receptor_type": 0, **parameters}
    harmless = {key: value for key, value in unread.items() if key not in carried}
    values = ValueRules("synapse", carried, harmless, _FIXED, _REPORTED, (*parameters, *harmless), definition)
    name = "static_synapse" if found["is_static"] else f"{definition['name']} in NESTML"
    return SynapseRules(name, tuple(parameters), (), values, tuple(found["state"]))


def is_learning(model: str | Definition) -> bool:
    """By its `model` in a model file."""
    if isinstance(model, Definition):
        return bool(model.description["learns"])
    return bool(known_models()["synapses"][model]["learns"])


def has_transmitter(model: str) -> bool:
    """By its name in a model file."""
    return model == "stdp_dopamine_synapse"


def connection_obstacle(source_role: str, target_role: str, model: str) -> str | None:
    """Why a synapse of this model cannot lead from a node of one role to one of the other."""
    if source_role == "generator" and model != "static_synapse":
        return f"a {model} from a generator (put a parrot_neuron between them)"
    if target_role == "neuron" and source_role not in ("spike_recorder", "weight_recorder"):
        return None
    if (source_role, target_role) in (("neuron", "spike_recorder"), *GENERATOR_RECORDINGS):
        return None
    return f"a connection from a {source_role} to a {target_role}"


def by_receptor(receptors: Any) -> Iterator[tuple[int | None, NDArray[np.bool_] | slice]]:
    """For one receptor type or an array. Gives each distinct one, or None for 0, and its connections."""
    distinct = np.unique(receptors).astype(int).tolist()
    for receptor in distinct:
        yield receptor or None, slice(None) if len(distinct) == 1 else receptors == receptor


def parameter_sets(
    columns: Mapping[str, NDArray[Any]],
) -> Iterator[tuple[tuple[tuple[str, float], ...], NDArray[np.bool_] | slice]]:
    """NEST lets each connection have its own parameters. Gives each distinct set, and its connections."""
    if not columns:
        yield (), slice(None)
        return
    sets, set_of_connection = np.unique(np.column_stack(list(columns.values())), axis=0, return_inverse=True)
    for number, values in enumerate(sets.tolist()):
        yield tuple(zip(columns, values, strict=True)), set_of_connection.ravel() == number
