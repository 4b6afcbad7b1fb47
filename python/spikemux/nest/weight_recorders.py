"""A script's weight_recorders: their sections, and their events in NEST's order."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.sections import window
from .arrivals import Arrivals
from .devices import Devices
from .errors import NESTError, unsupported
from .neurons import Neurons
from .nodes import Nodes
from .recording import Events, in_slices
from .wiring import Wiring

ENDS = ("senders", "targets")


def check_ends(values: Table, nodes: Nodes) -> None:
    """NEST makes a NodeCollection of a list."""
    for key in values.keys() & ENDS:
        ids = np.asarray(values[key], float)
        if np.any(ids % 1) or np.any(np.diff(ids, prepend=0, append=nodes.size + 1) <= 0):
            raise NESTError(f"{key} must be the ids of distinct nodes, in ascending order")


def sections_of_weight_recorders(wiring: Wiring, nodes: Nodes) -> Iterator[tuple[int, Table]]:
    """One for each recorded synapse type, with its recorder's node. They have the script's ids."""
    for name, parts in wiring.parts.items():
        if (node := parts[0].link.synapse.weight_recorder) is None:
            continue
        recorders = nodes.creation_of(node)
        assert isinstance(recorders, Devices)
        values = recorders.values_of(node)
        if values["record_to"] != "memory":
            raise unsupported("a weight_recorder that does not record to memory")
        ends = {key: _neurons_among(values[key], nodes) for key in ENDS if len(values[key]) > 0}
        if all(map(len, ends.values())):
            keys = {"name": f"weights_{node}_{name}", "model": "weight_recorder", "synapse_type": name}
            yield node, keys | ends | window(values)


def _neurons_among(given: Any, nodes: Nodes) -> NDArray[Any]:
    ids = np.unique(given).astype(np.int32)
    parts = [ids[part] for each, part in nodes.group(ids) if isinstance(each, Neurons)]
    return np.sort(np.concatenate([ids[:0], *parts]))


def weight_events(
    names: list[str], record: Arrivals, first_step: int, last_step: int, nodes: Nodes, slice_steps: int
) -> Events:
    """Of one recorder's sections."""
    parts = [record.pairs(name, first_step, last_step) for name in names]
    steps, targets, senders, weights = (
        parts[0] if len(parts) == 1 else map(np.concatenate, zip(*parts, strict=True))
    )
    events = {
        "senders": nodes.nest_ids(senders + 1),
        "steps": steps,
        "targets": nodes.nest_ids(targets + 1),
        "weights": weights,
    }
    return in_slices(events, events["senders"], slice_steps)
