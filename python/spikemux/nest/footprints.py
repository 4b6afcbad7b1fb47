"""Tells quickly that a call has left the model as it was, without working out an edit.

A call's footprint is all of the model that it can reach. It is taken before and after the call. A new
`object()` stands for what cannot be compared, and so counts as changed.
A Patch finds by itself what has changed.
"""

from typing import Any

import numpy as np

from .devices import Devices
from .neurons import Neurons
from .new_state import NewState
from .nodes import Ids, Nodes
from .patches import NeuronPatch, Patch

# The script itself applies a recorder's other values to the events.
METER_KEYS = ("record_from", "interval", "origin", "start", "stop")


def footprint_of_set(nodes: Nodes, ids: Ids, given: list[Any], state: NewState) -> Patch | list[Any]:
    """With these dicts."""
    if patch := NeuronPatch.before_set(nodes, ids, given, state):
        return patch
    keys = {key for each in given if hasattr(each, "items") for key, _ in each.items()}
    found: list[Any] = []
    for creation, part in nodes.split(ids):
        offsets = ids[part] - creation.first_node
        if isinstance(creation, Neurons):
            found.append({key: _of_neurons(creation, offsets, key) for key in keys})
        else:
            found.append(_of_devices(creation, offsets))
    return found


def _of_neurons(neurons: Neurons, offsets: Ids, key: str) -> Any:
    value = neurons.values.get(key)
    if key in neurons.state or (neurons.ports and key in neurons.ports.lists):
        return object()
    if isinstance(value, np.ndarray):
        return value[offsets]
    return np.full(len(offsets), value) if isinstance(value, float | int) else object()


def _of_devices(devices: Devices, offsets: Ids) -> list[Any]:
    role = devices.model.rules.role
    if role == "spike_recorder":
        return []
    tables = [devices.tables[each] for each in devices.table_of[offsets].tolist()]
    if role == "multimeter":
        return [{key: each[key] for key in METER_KEYS} for each in tables]
    # One that no longer shares its table gets a stimulus, and so noise, of its own.
    return [int(np.count_nonzero(np.bincount(devices.table_of))), *tables]


def are_equal(before: Any, after: Any) -> bool:
    if before is after:
        return True
    if type(before) is not type(after):
        return False
    if isinstance(before, dict):
        keys = before.keys() - {"line"}  # That is only for messages.
        return before.keys() == after.keys() and all(are_equal(before[key], after[key]) for key in keys)
    if isinstance(before, list | tuple):
        return len(before) == len(after) and all(map(are_equal, before, after))
    if isinstance(before, np.ndarray):
        return np.array_equal(before, after)
    return isinstance(before, float | int | str) and bool(before == after)
