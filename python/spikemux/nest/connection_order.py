"""The order in which NEST 3.10 lists connections on one thread, and how much of it holds in every NEST."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .catalog import NestModel
from .kernel import Kernel
from .links import Link

MOST_SORTED_STABLY = 10  # Of one synapse model. What NEST's sort makes of more depends on how it was built.


@dataclass(frozen=True)
class Query:
    """What decides the order, as it was at the GetConnections."""

    has_sources: bool  # NEST walks the devices' connections by the filters that it was given.
    has_targets: bool
    sorts: bool  # By source: 3.10 at once, and 3.11 only when it simulates.
    has_simulated: bool
    links: int  # How many there were.
    passed_step: int  # The links of later steps still stand at the end, unsorted.
    has_label: bool


class Order:
    """For each connection of a collection: the number of its part, and its row in the link."""

    def __init__(self, kernel: Kernel, parts: list[tuple[Link, NDArray[Any]]], query: Query) -> None:
        """The links are listed, and in the order of their making."""
        self._kernel, self._query = kernel, query
        self._links = [link for link, _ in parts]
        none = np.empty(0, np.int64)
        self.parts = np.repeat(np.arange(len(parts)), [len(rows) for _, rows in parts]) if parts else none
        self.rows = np.concatenate([none, *(rows for _, rows in parts)])
        self.sources = np.concatenate([none, *(link.sources[rows] for link, rows in parts)])
        self.targets = np.concatenate([none, *(link.targets[rows] for link, rows in parts)])
        order = np.lexsort([self.sources, self._made(), *self._walk(query.sorts)])
        self.parts, self.rows = self.parts[order], self.rows[order]
        self.sources, self.targets = self.sources[order], self.targets[order]

    @cached_property
    def groups(self) -> NDArray[Any]:
        """Numbers the runs of positions that hold the same connections in every NEST, in whatever order."""
        is_border = np.logical_and.reduce([_separates(ranks) for ranks in self._orders_of_nest()])
        return np.concatenate([[0], np.cumsum(is_border)])

    def _orders_of_nest(self) -> Iterator[NDArray[Any]]:
        """As ranks. Connections that share one may come in any order."""
        query, is_drawn = self._query, self._each(lambda link: link.pairing == "random", bool)
        made = [self.sources * ~is_drawn, np.where(is_drawn, self._made() >> 32 << 32, self._made())]
        yield (plain := _ranks(*made, *self._walk(query.sorts)))
        if query.sorts and not query.has_simulated:
            yield _ranks(*made, *self._walk(sorts=False))
        if query.sorts:
            is_few = cache(self._has_few_between_neurons)
            is_stable = self._each(lambda link: not link.joins_neurons or is_few(link.synapse), bool)
            yield _ranks(plain * is_stable, *self._walk(sorts=True))
        if self._kernel.nodes.have_shared_trains():  # NEST keeps their connections among those of neurons.
            is_shared = self._each(lambda link: link.roles[0] == "generator", bool)
            is_shared &= ~self._kernel.nodes.are_on_every_thread(self.sources)
            yield _ranks(plain * ~np.isin(self._models(), self._models()[is_shared]), self._models())
        # A connection is on its target's thread, unless that is a device. 3.10 takes threads in any order.
        owners = np.where(self._each(lambda link: link.roles[1] == "neuron"), self.targets, self.sources)
        threads, models = owners % self._kernel.settings.values["local_num_threads"], self._models()
        spread = models[1:][(np.diff(threads) != 0) & (np.diff(models) == 0)]
        yield _ranks(plain * ~np.isin(models, spread), models)

    def _each(self, value: Callable[[Link], Any], kind: type = np.int64) -> NDArray[Any]:
        return np.asarray(np.array([value(link) for link in self._links], kind)[self.parts])

    def _models(self) -> NDArray[Any]:
        position = cache(self._kernel.catalog.position)
        return self._each(lambda link: position(link.synapse))

    def _made(self) -> NDArray[Any]:
        """In the order of their making, but for the sources of all_to_all."""
        within = np.where(self._each(lambda link: link.pairing == "all_to_all"), self.targets, self.rows)
        return np.asarray(self._each(lambda link: link.call) << 32 | within)

    def _walk(self, sorts: bool) -> list[NDArray[Any]]:
        """The keys by which NEST walks its tables, the weightiest last."""
        sources, targets, query = self.sources, self.targets, self._query
        joins_neurons = self._each(lambda link: link.joins_neurons, bool)
        from_device = self._each(lambda link: link.roles[0] != "neuron", bool)
        if query.has_sources:
            devices = [sources << 32 | targets * query.has_targets, np.zeros_like(from_device)]
        elif query.has_targets:
            onto_device = self._each(lambda link: link.roles[1] != "neuron", bool)
            devices = [targets << 32 | np.where(from_device, 1 << 31, 0) | sources, onto_device]
        else:
            devices = [sources, from_device]
        tables = 3 * self._models() + np.where(joins_neurons, 0, 1 + devices[1])
        places = np.where(self._each(lambda link: link.step > query.passed_step, bool), 1 << 32, sources)
        return [np.where(joins_neurons, places * sorts, devices[0]), tables]

    def _has_few_between_neurons(self, synapse: NestModel) -> bool:
        links = self._kernel.connector.links[: self._query.links]
        own = (link for link in links if link.synapse is synapse and link.joins_neurons)
        return all(count <= MOST_SORTED_STABLY for count in accumulate(map(self._kernel.listing.count, own)))


def _ranks(*keys: NDArray[Any]) -> NDArray[Any]:
    """By the last key first. Those whose keys are all equal share a rank."""
    order = np.lexsort(keys)
    rises = np.logical_or.reduce([np.diff(key[order]) != 0 for key in keys])
    ranks = np.empty(len(order), np.int64)
    ranks[order] = np.concatenate([[0], np.cumsum(rises)])
    return ranks


def _separates(ranks: NDArray[Any]) -> NDArray[Any]:
    """For each border between neighbours, whether all before it rank below all after it."""
    return np.asarray(np.maximum.accumulate(ranks)[:-1] < np.minimum.accumulate(ranks[::-1])[::-1][1:])
