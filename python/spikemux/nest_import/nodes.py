"""Reads NEST's neurons and devices."""

from dataclasses import dataclass, field
from functools import cache
from typing import Any

from ..errors import UnsupportedError
from ..model import Table
from ..nest_rules.nodes import PORT_LIST, node_rules, shares_train, unusable_lists
from ..nest_rules.resets import endless_reset
from ..nest_rules.sections import multimeter_keys, neuron_params, require_on_grid, stimulus_keys, window
from .refusals import Refusals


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
    with_ports: list[int] = field(default_factory=list)
    models: dict[int, str] = field(default_factory=dict)  # Of all nodes, also the refused ones.

    def kind_of(self, node: int) -> str:
        """Nodes of one kind are all neurons or all devices to NEST."""
        if node in self.neurons or (node in self.generators and shares_train(self.generators[node])):
            return "neuron"
        model = self.models[node]
        return "device" if model in node_rules() and node_rules()[model].role != "neuron" else model

    def by_role(self) -> dict[str, list[int]]:
        return {
            "neuron": list(self.neurons),
            "generator": list(self.generators),
            "multimeter": list(self.multimeters),
            "spike_recorder": self.spike_recorders,
        }


def read_nodes(nest: Any, refusals: Refusals) -> Nodes:
    nodes, step_ms = Nodes(), nest.resolution
    original_of = cache(lambda name: str(nest.GetDefaults(name)["type_id"]))
    for node in range(1, nest.network_size + 1):
        status = nest.NodeCollection([node]).get()
        model = nodes.models[node] = original_of(status["model"])
        refuse = refusals.add_recording if status["element_type"] == "recorder" else refusals.add
        if model not in node_rules() or model in ("volume_transmitter", "weight_recorder"):
            refuse(f"the {status['element_type']} model {model}", node)
            continue
        for key in node_rules()[model].obstacles(status):
            refuse(f"{key} of {model}", node)
        try:
            _add_node(nodes, node, model, status, step_ms)
        except UnsupportedError as error:
            refuse(str(error), node)
    return nodes


def _add_node(nodes: Nodes, node: int, model: str, status: Table, step_ms: float) -> None:
    role = node_rules()[model].role
    if role == "neuron":
        nodes.neurons[node] = Neuron(status["model"], model, neuron_params(model, status))
        if PORT_LIST in status:
            nodes.with_ports.append(node)
        if status.get("after_spike_currents") and (obstacle := unusable_lists(status)):
            raise UnsupportedError(obstacle)
        if obstacle := endless_reset(model, status.get):
            raise UnsupportedError(obstacle)
    elif role == "generator":
        if status.get("precise_times"):
            require_on_grid(status["spike_times"], step_ms)
        nodes.generators[node] = stimulus_keys(model, status)
        if shares_train(status):  # Its stimuli draw alike, with a stream that is no other's position.
            nodes.generators[node]["draws"] = {"stream": 2**32 - node}
    elif role == "multimeter":
        name = status["label"] or f"{model} {node}"
        nodes.multimeters[node] = {"name": name, **multimeter_keys(status, step_ms)}
    else:
        nodes.spike_recorders.append(node)
        if window(status) != {"start": 0}:  # A run's record has no window.
            raise UnsupportedError("a spike_recorder's start or stop")
