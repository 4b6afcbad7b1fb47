"""Reads NEST's connections."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..program import known_models
from .nodes import Nodes
from .refusals import Refusals

CONNECTIONS_PER_QUERY = 200_000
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
    # For each multimeter, its neurons.
    sampled: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))


def read_connections(nest: Any, nodes: Nodes, refusals: Refusals) -> Connections:
    connections = Connections()
    known = known_models()["synapses"]
    model_of = _variants(known)
    variants = {
        _fingerprint(nest.GetDefaults(name)): name for name in model_of if name in nest.synapse_models
    }
    for name in nest.synapse_models:
        defaults = nest.GetDefaults(name)
        variant = variants.get(_fingerprint(defaults))
        unread = defaults["num_connections"]
        for count, values in _query(nest, name, unread):
            # cont_delay_synapse_hpc has the fingerprint of static_synapse_hom_w, but weights of its own.
            if variant is None or ("weight" in values and "_hom_w" in variant):
                refusals.add(f"the synapse model {name}")
                break
            model = model_of[variant]
            parameters = list(known[model]["parameters"])
            values = {"receptor": 0, **defaults, **values}  # What all connections share is in the defaults.
            keys = ["source", "target", "weight", "delay", "receptor", *parameters]
            columns = {key: np.broadcast_to(np.asarray(values[key], float), count) for key in keys}
            columns["delay"] = columns["delay"].round(3)
            _add_devices(connections, columns, nodes, refusals)
            _add_edges(connections, name, model, parameters, columns, nodes, refusals)
            unread -= count
        else:
            if unread != 0:
                refusals.add(f"{unread} connections of {name}, which NEST does not list")
    return connections


def _variants(models: Iterable[str]) -> dict[str, str]:
    """The model of each of NEST's variants, which differ only in how NEST stores them."""
    plain = {name: name for name in models} | {"static_synapse_hom_w": "static_synapse"}
    return {name + suffix: model for name, model in plain.items() for suffix in ("", "_hpc", "_lbl")}


def _fingerprint(defaults: Table) -> tuple[frozenset[str], int | None]:
    """NEST does not say which model a copy was made from, but its keys and its size in memory tell."""
    return frozenset(defaults), defaults.get("sizeof")


def _query(nest: Any, name: str, total: int) -> Iterator[tuple[int, Table]]:
    """Numbers of connections and their values. In parts, since PyNEST makes a dict of each connection."""
    if total == 0:
        return
    size = nest.network_size
    sources = max(1, size * CONNECTIONS_PER_QUERY // total)
    for first in range(1, size + 1, sources):
        ids = list(range(first, min(first + sources, size + 1)))
        found = nest.GetConnections(source=nest.NodeCollection(ids), synapse_model=name)
        if len(found) > 0:
            yield len(found), found.get()


def _add_devices(connections: Connections, columns: Columns, nodes: Nodes, refusals: Refusals) -> None:
    source, target = columns["source"].astype(int), columns["target"].astype(int)
    for row in np.flatnonzero(np.isin(target, nodes.spike_recorders)):
        if source[row] in nodes.generators:
            refusals.add_recording("the recording of a generator's own spikes", source[row])
        else:
            connections.recorded.add(int(source[row]))
    for row in np.flatnonzero(np.isin(source, list(nodes.multimeters))):
        if target[row] in nodes.generators:
            refusals.add_recording("a multimeter on a generator", source[row])
        else:
            connections.sampled[int(source[row])].add(int(target[row]))
    for row in np.flatnonzero(np.isin(source, list(nodes.generators)) & np.isin(target, list(nodes.neurons))):
        drive = (int(source[row]), float(columns["weight"][row]), float(columns["delay"][row]))
        connections.drives[int(target[row])].append(drive)


def _add_edges(
    connections: Connections,
    name: str,
    model: str,
    parameters: list[str],
    columns: Columns,
    nodes: Nodes,
    refusals: Refusals,
) -> None:
    neurons = list(nodes.neurons)
    onto_neuron = np.isin(columns["target"], neurons)
    carries_spikes = onto_neuron & np.isin(columns["source"], neurons + list(nodes.generators))
    for row in np.flatnonzero(carries_spikes & (columns["receptor"] != 0))[:1]:
        refusals.add("a receptor_type other than 0", int(columns["target"][row]))
    kept = onto_neuron & np.isin(columns["source"], neurons)
    if not kept.any():
        return
    edges = np.column_stack([columns[key][kept] for key in ("source", "target", "weight", "delay")])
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
