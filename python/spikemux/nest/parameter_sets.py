"""Sorts the connections of links by their parameters, so that each set can have a synapse type."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from ..nest_rules.synapses import MOST_PARAMETER_SETS, SynapseRules, is_learning, parameter_sets
from .catalog import NestModel
from .links import Link

Params = tuple[tuple[str, float], ...]

# A type's rows go through vectors, which beats individual synapses as long as the rows stay long.
SETS_ALWAYS_APART = 64
SHORTEST_ROW = 3


def own_keys(rules: SynapseRules) -> list[str]:
    """The parameters that NEST keeps for each connection."""
    return [key for key in rules.parameters if key not in rules.common]


def may_be_individual(rules: SynapseRules, key: str) -> bool:
    """Whether the synapses of one type may differ in it."""
    if rules.is_modulated:
        return False
    if definition := rules.values.definition:
        return key in rules.state and not is_learning(definition)
    return (rules.model, key) != ("stdp_nn_pre_centered_synapse", "Kplus")


class ParameterSets:
    """Where a model's listed connections have many sets, they make a *crowd*, which shares one type."""

    def __init__(self, links: Iterable[Link]) -> None:
        listed = defaultdict(list)
        for link in links:
            if link.rule is None and any(may_be_individual(link.rules, key) for key in own_keys(link.rules)):
                listed[link.synapse].append(link)
        self._crowded = {synapse for synapse, own in listed.items() if _have_many_sets(own)}
        self._of_crowds: dict[tuple[NestModel, Params], Params] = {}

    def is_in_crowd(self, link: Link) -> bool:
        return link.rule is None and link.synapse in self._crowded

    def of(self, link: Link) -> Iterator[tuple[Params, Any]]:
        """Each set with its rows. A crowd's is that of its first connection."""
        keys = own_keys(link.rules)
        if not self.is_in_crowd(link):
            yield from _sets(link, {key: link.values[key] for key in keys})
            return
        shared = {key: link.values[key] for key in keys if not may_be_individual(link.rules, key)}
        if "Wmax" in keys:  # All weights of a type have one sign.
            shared["Wmax"] = np.sign(link.values["Wmax"])
        for mark, rows in _sets(link, shared):
            first = tuple((key, float(link.column(key)[rows][0])) for key in keys)
            yield self._of_crowds.setdefault((link.synapse, mark), first), rows


def _sets(link: Link, values: dict[str, Any]) -> Iterator[tuple[Params, Any]]:
    varying = {key: each for key, each in values.items() if isinstance(each, np.ndarray)}
    if not varying:
        yield tuple(values.items()), slice(None)
        return
    if len(varying) == 1:  # Far quicker than comparing rows.
        [(key, column)] = varying.items()
        sets: Any = ((((key, each),), column == each) for each in np.unique(column).tolist())
    else:
        sets = parameter_sets(varying)
    for params, chosen in sets:
        yield tuple((values | dict(params)).items()), np.arange(len(link.sources))[chosen]


def _have_many_sets(links: list[Link]) -> bool:
    sources = np.concatenate([link.sources for link in links])
    rows = len(sources) // (SHORTEST_ROW * np.count_nonzero(np.bincount(sources)) or 1)
    most = min(max(rows, SETS_ALWAYS_APART), MOST_PARAMETER_SETS // 2)
    found: set[Params] = set()
    for link in links:
        values = {key: link.values[key] for key in own_keys(link.rules)}
        if any(len(np.unique(each[: 100 * most])) > most for each in values.values() if np.ndim(each)):
            return True
        for params, _ in _sets(link, values):
            found.add(params)
            if len(found) > most:
                return True
    return False
