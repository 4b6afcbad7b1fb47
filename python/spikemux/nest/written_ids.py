"""Gives a written model NEST's ids, which also count devices. The models that a script runs skip no ids."""

from typing import Any

import numpy as np

from ..model import EdgeArrays, Table
from .nodes import Nodes


def with_nest_ids(document: Table, nodes: Nodes) -> Table:
    """But for its edges, which take too much memory to be kept twice."""

    def members(given: Any) -> Any:
        if isinstance(given, list):
            return list(map(members, given))
        if isinstance(given, dict):
            return given | {end: members(given[end]) for end in ("first", "last")}
        return given if isinstance(given, str) else int(nodes.nest_ids(np.array(given)))

    def projection(keys: Table) -> Table:
        return keys | {key: members(keys[key]) for key in ("source", "target") if key in keys}

    def device(keys: Table) -> Table:
        is_listed = np.ndim(keys.get("neurons", 0)) > 0
        return keys | {"neurons": nodes.nest_ids(np.asarray(keys["neurons"]))} if is_listed else keys

    populations, next_id = [], 1
    for keys, neurons in zip(document["population"], nodes.populations, strict=False):
        populations.append(keys | {"first_id": neurons.first_node if neurons.first_node != next_id else None})
        next_id = neurons.first_node + neurons.size
    return document | {
        "population": populations,
        "projection": list(map(projection, document["projection"])),
        "stimulus": list(map(device, document["stimulus"])),
        "recorder": list(map(device, document["recorder"])),
    }


def edges_with_nest_ids(edges: EdgeArrays, nodes: Nodes) -> EdgeArrays:
    sources, targets, *values = edges.columns
    return EdgeArrays([nodes.nest_ids(sources), nodes.nest_ids(targets), *values])
