"""The order in which NEST lists connections, and where it has none that a script can know.

Its threads answer in any order, and how it sorts one source's connections depends on how it was built.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .catalog import NestModel
from .kernel import Kernel
from .links import Link
from .pairs import expected_count

MOST_SORTED_STABLY = 23  # Of one model's connections between neurons.
SURE = -1


@dataclass(frozen=True)
class Filters:
    """Which of them GetConnections was given. NEST walks the devices' connections by those."""

    has_sources: bool
    has_targets: bool


@dataclass(frozen=True)
class Members:
    """For each connection of a collection: the number of its part, its row in the link, and its tie."""

    parts: NDArray[Any]
    rows: NDArray[Any]
    ties: NDArray[Any]  # Equal for those that NEST may list in any order, and else SURE.

    def depend_on_order(self, values: NDArray[Any]) -> bool:
        """Whether such values, one for each connection, differ within a tie."""
        _, firsts, numbers = np.unique(self.ties, return_index=True, return_inverse=True)
        return bool((values != values[firsts[numbers]])[self.ties != SURE].any())

    def is_split_by(self, ties: NDArray[Any]) -> bool:
        """Whether a choice of connections with these ties takes only a part of one."""
        taken, counts = np.unique(ties[ties != SURE], return_counts=True)
        sizes = self._sorted_ties.searchsorted(taken, "right") - self._sorted_ties.searchsorted(taken)
        return bool((counts < sizes).any())

    @cached_property
    def _sorted_ties(self) -> NDArray[Any]:
        return np.sort(self.ties)


def in_nests_order(kernel: Kernel, parts: list[tuple[Link, NDArray[Any]]], filters: Filters) -> Members:
    """The links are listed, and in the order of their making."""
    if not parts:
        return Members(*np.empty((3, 0), int))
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

    ties = np.full(len(rows), SURE)
    owners = np.where(joins_neurons | from_device, targets, sources)
    threads = owners % kernel.settings.values["local_num_threads"]
    for synapse, model in positions.items():
        own = models == model
        if not own.any() or any(link.synapse is synapse and link.pairing == "random" for link in links):
            continue
        if np.ptp(threads[own]) > 0:
            ties[own] = model << 32
        elif is_sorted and _size_of_table(kernel, synapse) > MOST_SORTED_STABLY:
            ties[own & joins_neurons] = model << 32 | sources[own & joins_neurons]
    return Members(numbers[order], rows[order], ties[order])


def _size_of_table(kernel: Kernel, synapse: NestModel) -> float:
    return sum(
        expected_count(link.rule, len(link.sources), len(link.targets)) if link.rule else len(link.sources)
        for link in kernel.connector.links
        if link.synapse is synapse and link.joins_neurons
    )
