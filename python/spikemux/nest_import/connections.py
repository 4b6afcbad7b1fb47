"""Reads NEST's connections."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby, product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.names import is_nest_model
from ..nest_rules.synapses import (
    GENERATOR_RECORDINGS,
    MOST_PARAMETER_SETS,
    SynapseRules,
    connection_obstacle,
    has_transmitter,
    is_learning,
    parameter_sets,
    synapse_rules,
)
from .nodes import Nodes
from .refusals import Refusals

CONNECTIONS_PER_QUERY = 200_000

Columns = dict[str, NDArray[np.float64]]
Rows = NDArray[np.float64]  # Source, target, weight, delay and receptor.
Fingerprint = tuple[frozenset[str], int | None]


@dataclass(frozen=True)
class SynapseKind:
    """The connections of one NEST model that have the same parameters. They become a synapse type."""

    name: str
    model: str
    params: tuple[tuple[str, float], ...]


@dataclass
class Connections:
    """With NEST's ids."""

    edges: dict[SynapseKind, list[Rows]] = field(default_factory=lambda: defaultdict(list))
    rules: dict[str, SynapseRules] = field(default_factory=dict)  # Of the models that are in use.
    drives: list[Rows] = field(default_factory=list)  # From generators.
    recorded: set[int] = field(default_factory=set)
    # For each multimeter, its neurons.
    sampled: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))


def read_connections(nest: Any, nodes: Nodes, refusals: Refusals) -> Connections:
    connections = Connections()
    originals: dict[Fingerprint, list[str]] = defaultdict(list)
    for name in filter(is_nest_model, nest.synapse_models):
        originals[_fingerprint(nest.GetDefaults(name))].append(name)
    for name in nest.synapse_models:
        defaults = nest.GetDefaults(name)
        candidates = [name] if is_nest_model(name) else originals[_fingerprint(defaults)]
        rules = next((synapse_rules()[each] for each in candidates if each in synapse_rules()), None)
        unread = defaults["num_connections"]
        for part in in_parts(nest, name, unread, nodes):
            count, values = len(part), part.get()
            # cont_delay_synapse_hpc has the fingerprint of static_synapse_hom_w, but weights of its own.
            if (
                rules is None
                or has_transmitter(rules.model)
                or ("weight" in values and "weight" in rules.common)
            ):
                refusals.add(f"the synapse model {name}")
                break
            twins = {each.removesuffix("_hpc").removesuffix("_lbl") for each in candidates} - {rules.model}
            if twins and is_learning(rules.model):
                refusals.add(
                    f"the synapse model {name}, for which NEST does not tell a copy of {rules.model} from "
                    f"one of {min(twins)} (connect with the model itself)"
                )
                break
            connections.rules[name] = rules
            _check_values(name, rules, defaults, values, refusals)
            values = {"receptor": 0, **defaults, **values}  # What all connections share is in the defaults.
            keys = ["source", "target", "weight", "delay", "receptor", *rules.parameters]
            columns = {key: np.broadcast_to(np.asarray(values[key], float), count) for key in keys}
            columns["delay"] = columns["delay"].round(3)
            _add(connections, name, rules, columns, nodes, refusals)
            unread -= count
        else:
            if unread != 0:
                refusals.add(f"{unread} connections of {name}, which NEST does not list")
    return connections


def _fingerprint(defaults: Table) -> Fingerprint:
    """NEST does not say which model a copy was made from, but its keys and its size in memory tell."""
    return frozenset(defaults), defaults.get("sizeof")


def in_parts(nest: Any, name: str, total: int, nodes: Nodes) -> Iterator[Any]:
    """A model's connections in several SynapseCollections, since PyNEST makes a dict of each connection."""
    if total == 0:
        return
    size = nest.network_size
    most = max(1, size * CONNECTIONS_PER_QUERY // total)
    # NEST 3.11 takes neurons or devices as sources, but not both.
    runs = [list(run) for _, run in groupby(range(1, size + 1), nodes.kind_of)]
    for ids in (run[first : first + most] for run in runs for first in range(0, len(run), most)):
        found = nest.GetConnections(source=nest.NodeCollection(ids), synapse_model=name)
        if len(found) > 0:
            yield found


def _check_values(name: str, rules: SynapseRules, defaults: Table, values: Table, refusals: Refusals) -> None:
    for key in rules.values.obstacles(defaults | values):
        if key == "weight_recorder":
            refusals.add_recording(f"the weight_recorder of {name}")
        elif key != "receptor":  # It counts only onto a neuron: see _add().
            refusals.add(f"{key} of {name}")


def _add(
    connections: Connections,
    name: str,
    rules: SynapseRules,
    columns: Columns,
    nodes: Nodes,
    refusals: Refusals,
) -> None:
    """A connection with a node of no role is left out, since that node is refused or ignored already."""
    for (source_role, sources), (target_role, targets) in product(nodes.by_role().items(), repeat=2):
        chosen = np.isin(columns["source"], sources) & np.isin(columns["target"], targets)
        if not chosen.any():
            continue
        rows = np.column_stack(
            [columns[key][chosen] for key in ("source", "target", "weight", "delay", "receptor")]
        )
        observes = source_role == "multimeter" or target_role == "spike_recorder"
        refuse = refusals.add_recording if observes else refusals.add
        if obstacle := connection_obstacle(source_role, target_role, rules.model):
            refuse(obstacle, int(rows[0, 0]))
        elif (source_role, target_role) in GENERATOR_RECORDINGS:
            refuse(
                "the recording of a generator (for its spikes, put a parrot_neuron between)", int(rows[0, 0])
            )
        elif target_role == "spike_recorder":
            connections.recorded.update(rows[:, 0].astype(int).tolist())
        elif source_role == "multimeter":
            for multimeter, neuron in rows[:, :2].astype(int).tolist():
                connections.sampled[multimeter].add(neuron)
        elif (odd := rows[(rows[:, 4] != 0) & ~np.isin(rows[:, 1], nodes.with_ports)]).size > 0:
            refuse(f"a receptor_type other than 0 onto {nodes.models[int(odd[0, 1])]}", int(odd[0, 1]))
        elif source_role == "generator":
            connections.drives.append(rows)
        else:
            for params, members in parameter_sets({key: columns[key][chosen] for key in rules.parameters}):
                connections.edges[SynapseKind(name, rules.model, params)].append(rows[members])
                if len(connections.edges) > MOST_PARAMETER_SETS:
                    refuse(f"more than {MOST_PARAMETER_SETS} different sets of parameters among the synapses")
                    break
