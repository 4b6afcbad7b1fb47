"""The order in which NEST lists connections on one thread.

How it sorts one source's connections depends on how it was built. Here they keep the order of their making.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .kernel import Kernel
from .links import Link


@dataclass(frozen=True)
class Filters:
    """Which of them GetConnections was given. NEST walks the devices' connections by those."""

    has_sources: bool
    has_targets: bool


@dataclass(frozen=True)
class Members:
    """For each connection of a collection: the number of its part, and its row in the link."""

    parts: NDArray[Any]
    rows: NDArray[Any]


def in_nests_order(kernel: Kernel, parts: list[tuple[Link, NDArray[Any]]], filters: Filters) -> Members:
    """The links are listed, and in the order of their making."""
    if not parts:
        return Members(*np.empty((2, 0), int))
    is_sorted = kernel.settings.values["use_compressed_spikes"]
    numbers = np.repeat(np.arange(len(parts)), [len(rows) for _, rows in parts])
    rows = np.concatenate([rows for _, rows in parts])
    sources = np.concatenate([link.sources[rows] for link, rows in parts]).astype(np.int64)
    targets = np.concatenate([link.targets[rows] for link, rows in parts]).astype(np.int64)

    def each(values: list[Any]) -> NDArray[Any]:
        return np.asarray(np.array(values)[numbers])

    links = [link for link, _ in parts]
    positions = {synapse: kernel.catalog.position(synapse) for synapse in {link.synapse for link in links}}
    models = each([positions[link.synapse] for link in links])
    joins_neurons = each([link.joins_neurons for link in links])
    from_device = each([link.roles[0] != "neuron" for link in links])
    if filters.has_sources:
        devices = [sources << 32 | targets * filters.has_targets, np.zeros_like(from_device)]
    elif filters.has_targets:
        devices = [targets << 32 | sources, ~from_device]
    else:
        devices = [sources, from_device]
    walked = np.where(joins_neurons, sources * is_sorted, devices[0])
    table = 3 * models + np.where(joins_neurons, 0, 1 + devices[1])
    made = each([link.call for link in links]) << 32
    made |= np.where(each([link.pairing == "all_to_all" for link in links]), targets, rows)
    order = np.lexsort([sources, made, walked, table])
    return Members(numbers[order], rows[order])
