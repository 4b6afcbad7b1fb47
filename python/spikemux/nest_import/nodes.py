"""Reads NEST's neurons and devices."""

import math
import sys
from dataclasses import dataclass, field
from functools import cache
from typing import Any

import numpy as np

from ..model import Table
from ..program import known_models
from .refusals import Refusals

# Each changes what a node does unless it is zero, false or empty.
SWITCHES = [
    "frozen",
    "delta",
    "ignore_and_spike",
    "synaptic_elements",
    "precise_times",
    "spike_weights",
    "std_mod",
]
UNLIMITED = sys.float_info.max  # How NEST spells infinity.


@dataclass(frozen=True)
class Neuron:
    name: str  # The model's name in NEST, which may be a copy's.
    model: str
    params: Table


@dataclass
class Nodes:
    """By their ids in NEST, ascending."""

    neurons: dict[int, Neuron] = field(default_factory=dict)
    generators: dict[int, Table] = field(default_factory=dict)
    multimeters: dict[int, Table] = field(default_factory=dict)
    spike_recorders: list[int] = field(default_factory=list)


def read_nodes(nest: Any, refusals: Refusals) -> Nodes:
    nodes = Nodes()
    known = known_models()
    neuron_models, stimulus_models = known["neurons"], known["stimuli"]
    original_of = cache(lambda name: str(nest.GetDefaults(name)["type_id"]))
    for node in range(1, nest.network_size + 1):
        status = nest.NodeCollection([node]).get()
        model = original_of(status["model"])
        if model in neuron_models:
            keys = neuron_models[model]["parameters"]  # NEST's status lacks the synaptic currents.
            params = {key: _with_infinity(status[key]) for key in keys if key in status}
            nodes.neurons[node] = Neuron(status["model"], model, params)
        elif model in stimulus_models:
            nodes.generators[node] = _stimulus(model, stimulus_models[model]["parameters"], status)
        elif model == "spike_recorder":
            nodes.spike_recorders.append(node)
            if status["origin"] + status["start"] > 0 or status["stop"] < UNLIMITED:
                refusals.add_recording("a spike_recorder's start or stop", node)
        elif model in ("multimeter", "voltmeter"):
            if status["offset"] != 0:
                refusals.add_recording(f"the offset of a {model}", node)
            nodes.multimeters[node] = _multimeter(status["label"] or f"{model} {node}", status)
        elif status["element_type"] == "recorder":
            refusals.add_recording(f"the recorder {model}", node)
            continue
        else:
            refusals.add(f"the {status['element_type']} model {model}", node)
            continue
        for switch in SWITCHES:
            if _is_set(status.get(switch)):
                refusals.add(f"{switch} of {model}", node)
    return nodes


def _is_set(value: Any) -> bool:
    return len(value) > 0 if hasattr(value, "__len__") else bool(value)


def _with_infinity(value: float) -> float:
    return math.copysign(math.inf, value) if abs(value) >= UNLIMITED else value


def _window(status: Table) -> Table:
    """A model file has no `origin`. In NEST it moves the window and spike times, but no other times."""
    return {
        key: round(status["origin"] + status[key], 3) for key in ("start", "stop") if status[key] < UNLIMITED
    }


def _multimeter(name: str, status: Table) -> Table:
    names = list(status["record_from"])
    return {"name": name, "record_from": names, "interval": round(status["interval"], 3), **_window(status)}


def _stimulus(model: str, parameters: list[str], status: Table) -> Table:
    stimulus = {"model": model, **_window(status)}
    for key in parameters:
        stimulus[key] = np.atleast_1d(status[key]) if key.endswith(("_times", "_values")) else status[key]
    if "spike_times" not in parameters:
        return stimulus
    times = np.round(status["origin"] + np.atleast_1d(status["spike_times"]), 3)
    repeats = np.atleast_1d(status["spike_multiplicities"]).astype(int)
    return {**stimulus, "spike_times": np.repeat(times, repeats) if len(repeats) else times}
