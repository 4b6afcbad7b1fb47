"""Reads NEST's connections."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .nodes import Nodes
from .refusals import Refusals

SYNAPSE_PARAMETERS: dict[str, list[str]] = {
    "static_synapse": [],
    "tsodyks2_synapse": ["U", "u", "x", "tau_rec", "tau_fac"],
    "stdp_pl_synapse_hom": ["lambda", "alpha", "mu", "tau_plus", "Kplus"],
}
# Variants that differ only in how NEST stores them.
VARIANTS = {name + suffix: name for name in SYNAPSE_PARAMETERS for suffix in ("", "_hpc", "_lbl")} | {
    "static_synapse_hom_w" + suffix: "static_synapse" for suffix in ("", "_hpc", "_lbl")
}
CONNECTIONS_PER_QUERY = 500_000
MOST_KINDS = 4096

Columns = dict[str, NDArray[np.float64]]


@dataclass(frozen=True)
class SynapseKind:
    """NEST lets each connection have its own parameters; here each set of them is a synapse type."""

    name: str
    model: str
    params: tuple[tuple[str, float], ...]


@dataclass
class Connections:
    """With NEST's ids."""

    # Blocks of rows: source, target, weight, delay.
    edges: dict[SynapseKind, list[NDArray[np.float64]]] = field(default_factory=lambda: defaultdict(list))
    # For each neuron: generator, weight, delay.
    drives: dict[int, list[tuple[int, float, float]]] = field(default_factory=lambda: defaultdict(list))
    recorded: set[int] = field(default_factory=set)


def read_connections(nest: Any, nodes: Nodes, refusals: Refusals) -> Connections:
    connections = Connections()
    originals = {
        _fingerprint(nest.GetDefaults(name)): model
        for name, model in VARIANTS.items()
        if name in nest.synapse_models
    }
    for name in nest.synapse_models:
        defaults = nest.GetDefaults(name)
        if defaults["num_connections"] == 0:
            continue
        model = originals.get(_fingerprint(defaults))
        if model is None:
            refusals.add(f"the synapse model {name}")
            continue
        found = 0
        for columns in _query(nest, name, defaults, SYNAPSE_PARAMETERS[model]):
            found += len(columns["source"])
            _add_devices(connections, name, model, columns, nodes, refusals)
            _add_edges(connections, name, model, columns, nodes, refusals)
        if found != defaults["num_connections"]:
            refusals.add(f"{name}, since NEST lists {found} of its {defaults['num_connections']} connections")
    return connections


def _fingerprint(defaults: Table) -> tuple[frozenset[str], int]:
    """NEST does not say which model a copy was made from, but its keys and its size in memory tell."""
    return frozenset(defaults), defaults["sizeof"]


def _query(nest: Any, name: str, defaults: Table, parameters: list[str]) -> Iterator[Columns]:
    """In parts, since PyNEST makes a dict of each connection. Values that all share are in the defaults."""
    sources = max(1, nest.network_size * CONNECTIONS_PER_QUERY // defaults["num_connections"])
    for first in range(1, nest.network_size + 1, sources):
        ids = list(range(first, min(first + sources, nest.network_size + 1)))
        found = nest.GetConnections(source=nest.NodeCollection(ids), synapse_model=name)
        if len(found) == 0:
            continue
        values = {"receptor": 0, **defaults, **found.get()}
        keys = ["source", "target", "weight", "delay", "receptor", *parameters]
        yield {key: np.broadcast_to(np.asarray(values[key], float), len(found)) for key in keys}


def _add_devices(
    connections: Connections, name: str, model: str, columns: Columns, nodes: Nodes, refusals: Refusals
) -> None:
    source, target = columns["source"].astype(int), columns["target"].astype(int)
    for row in np.flatnonzero(np.isin(target, nodes.spike_recorders)):
        if source[row] in nodes.generators:
            refusals.add_recording("the recording of a generator's own spikes", source[row])
        else:
            connections.recorded.add(int(source[row]))
    for row in np.flatnonzero(np.isin(source, list(nodes.generators)) & np.isin(target, list(nodes.neurons))):
        if model != "static_synapse":
            refusals.add(f"a generator's connection through {name}; put a parrot_neuron between", source[row])
        drive = (int(source[row]), float(columns["weight"][row]), round(float(columns["delay"][row]), 3))
        connections.drives[int(target[row])].append(drive)


def _add_edges(
    connections: Connections, name: str, model: str, columns: Columns, nodes: Nodes, refusals: Refusals
) -> None:
    neurons = list(nodes.neurons)
    onto_neuron = np.isin(columns["target"], neurons)
    for row in np.flatnonzero(onto_neuron & (columns["receptor"] != 0))[:1]:
        refusals.add("a receptor_type other than 0", int(columns["target"][row]))
    kept = onto_neuron & np.isin(columns["source"], neurons)
    if not kept.any():
        return
    parameters = SYNAPSE_PARAMETERS[model]
    edges = np.column_stack(
        [columns[key] for key in ("source", "target", "weight")] + [columns["delay"].round(3)]
    )
    edges = edges[kept]
    if not parameters:
        connections.edges[SynapseKind(name, model, ())].append(edges)
        return
    values = np.column_stack([columns[key][kept] for key in parameters])
    sets, set_of_edge = np.unique(values, axis=0, return_inverse=True)
    if len(sets) > MOST_KINDS or len(connections.edges) > MOST_KINDS:
        refusals.add(f"more than {MOST_KINDS} different sets of parameters among the connections of {name}")
        return
    for number, numbers in enumerate(sets.tolist()):
        kind = SynapseKind(name, model, tuple(zip(parameters, numbers, strict=True)))
        connections.edges[kind].append(edges[set_of_edge.ravel() == number])
