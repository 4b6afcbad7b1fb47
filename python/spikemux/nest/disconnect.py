"""NEST's Disconnect.

NEST names a connection only by its source, target and synapse model, and removes the first that it finds.
Which one that is depends on its tables, so here such connections go all together or not at all.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .catalog import NestModel
from .conn_spec import check_sizes, read_rule
from .connect import MOST_LISTED
from .errors import NESTError, partly_done_if, unsupported
from .kernel import Kernel, changing_model
from .links import Link, pair_keys
from .nodes import Ids
from .removals import Cut, are_left
from .rewiring import MOST_LISTED_IN_AN_EDIT, require_rewiring


def remove_blocks(kernel: Kernel, blocks: Iterable[tuple[Link, tuple[Ids, Ids] | None]]) -> None:
    """All that a GetConnections found: each link, whole or between some of its ends. It lists none."""
    cuts = []
    for link, some in blocks:
        ends = some or (link.sources, link.targets)
        _require_neurons(kernel, *ends)
        cuts.append((link, Cut.between(*map(kernel.nodes.present, ends)) if some else Cut("all", *ends)))
    _remove(kernel, cuts)


def remove_between(kernel: Kernel, sources: Ids, targets: Ids, conn_spec: Any, syn_spec: Any) -> None:
    rule = read_rule("one_to_one" if conn_spec is None else conn_spec, False)
    if rule["rule"] not in ("one_to_one", "all_to_all"):
        raise NESTError(f"Disconnect takes only the rules one_to_one and all_to_all, not {rule['rule']}")
    check_sizes(rule, len(sources), len(targets))
    if isinstance(syn_spec, Mapping):
        syn_spec = syn_spec.get("synapse_model")
    synapse = kernel.catalog.synapse("static_synapse" if syn_spec is None else syn_spec)
    if rule["rule"] == "all_to_all":  # NEST does not look at allow_autapses here.
        if len(sources) * len(targets) > MOST_LISTED:
            raise unsupported(f"Disconnect of more than {MOST_LISTED:,} pairs; give it a GetConnections")
        sources, targets = np.tile(sources, len(targets)), np.repeat(targets, len(sources))
    remove_pairs(kernel, [(synapse, sources, targets)])


def remove_pairs(kernel: Kernel, listed: Iterable[tuple[NestModel, Ids, Ids]]) -> None:
    """One connection for each pair."""
    by_model = defaultdict(list)
    for synapse, sources, targets in listed:
        _require_neurons(kernel, sources, targets)
        by_model[synapse].append(pair_keys(sources, targets))
    with partly_done_if(lambda: sum(len(each) for parts in by_model.values() for each in parts) > 1):
        cuts = [
            each
            for synapse, keys in by_model.items()
            for each in _cuts(kernel, synapse, np.concatenate(keys))
        ]
    _remove(kernel, cuts)


def _cuts(kernel: Kernel, synapse: NestModel, keys: NDArray[Any]) -> Iterator[tuple[Link, Cut]]:
    wanted, missing = np.unique(keys, return_counts=True)
    is_source, is_target = np.zeros((2, kernel.nodes.size + 1), bool)
    is_source[wanted >> 32] = is_target[wanted & 0xFFFFFFFF] = True
    removals = kernel.connector.removals
    for link in kernel.connector.links:
        if link.synapse is not synapse or not link.joins_neurons or removals.is_gone(link):
            continue
        ends = link.sources[is_source[link.sources]], link.targets[is_target[link.targets]]
        if 0 in map(len, ends):
            continue
        listed = kernel.listing.snapshot(link, *ends) or kernel.listing.listed(link)
        rows = np.flatnonzero(is_source[listed.sources] & is_target[listed.targets])
        own = pair_keys(listed.sources[rows], listed.targets[rows])
        own = own[
            np.isin(own, wanted) & are_left(removals.of(link), listed.sources[rows], listed.targets[rows])
        ]
        np.subtract.at(missing, wanted.searchsorted(own), 1)
        if len(own) == len(listed.sources) and not hasattr(listed, "whole"):
            yield link, Cut("all", link.sources, link.targets)
        elif len(own := np.unique(own)) > MOST_LISTED_IN_AN_EDIT:
            raise unsupported(
                f"Disconnect of more than {MOST_LISTED_IN_AN_EDIT:,} single connections of {link.line}; "
                "give it all that a GetConnections has found"
            )
        elif len(own) > 0:
            yield link, Cut("pairs", (own >> 32).astype(np.int32), own.astype(np.int32))
    for key in wanted[missing > 0][:1].tolist():
        raise NESTError(f"there is no {synapse.name} from {key >> 32} to {key & 0xFFFFFFFF} to disconnect")
    for key in wanted[missing < 0][:1].tolist():
        raise unsupported(
            f"Disconnect of only some of the {synapse.name} connections from {key >> 32} to "
            f"{key & 0xFFFFFFFF}, since the one that NEST takes depends on the order of its tables"
        )


def _require_neurons(kernel: Kernel, sources: Ids, targets: Ids) -> None:
    for creation, _ in kernel.nodes.split(kernel.nodes.present(np.concatenate([sources, targets]))):
        if creation.model.rules.role != "neuron" or creation.model.original == "volume_transmitter":
            raise unsupported(f"Disconnect of a {creation.model.name}; NEST removes no device's connection")


def _remove(kernel: Kernel, cuts: list[tuple[Link, Cut]]) -> None:
    if not cuts:
        return
    require_rewiring("Disconnect", kernel.options, kernel.settings)
    kernel.note_addition("Disconnect")
    with changing_model():
        kernel.connector.removals.add(cuts)
