"""Gives the text of a model or an edit NEST's ids, which also count devices.

Until it is written, and in binary messages, a script numbers its neurons without gaps.
"""

from typing import Any

import numpy as np

from ..model import EdgeArrays, Table
from .nodes import Nodes

ENDS = ("source", "target")


def with_nest_ids(document: Table, nodes: Nodes) -> Table:
    """But for its edges, which take too much memory to be kept twice."""
    if not nodes.populations or (last := nodes.populations[-1]).first_node == last.first_id:
        return document

    def members(given: Any) -> Any:
        if isinstance(given, list):
            return list(map(members, given))
        if isinstance(given, dict):
            return given | {end: members(given[end]) for end in ("first", "last")}
        return given if isinstance(given, str) else nodes.nest_ids(np.asarray(given))[()]

    def ends(keys: Table) -> Table:
        return keys | {key: members(keys[key]) for key in ENDS if key in keys}

    def projection(keys: Table) -> Table:
        gain = keys.get("gain")
        if isinstance(gain, dict) and "set" in gain:
            keys = keys | {"gain": gain | {"set": list(map(ends, gain["set"]))}}
        return ends(keys)

    def device(keys: Table) -> Table:
        is_listed = np.ndim(keys.get("neurons", 0)) > 0
        return keys | {"neurons": nodes.nest_ids(np.asarray(keys["neurons"]))} if is_listed else keys

    kinds = {"projection": projection, "stimulus": device, "recorder": device}
    return document | {kind: list(map(kinds[kind], document[kind])) for kind in kinds if kind in document}


def edges_with_nest_ids(edges: EdgeArrays, nodes: Nodes) -> EdgeArrays:
    sources, targets, *values = edges.columns
    return EdgeArrays([nodes.nest_ids(sources), nodes.nest_ids(targets), *values])
