"""Checks a link's receptor_type against its targets, as NEST's Connect does."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.nodes import sends_spikes
from .errors import NESTError, WrongIndex, unsupported
from .links import Link
from .neurons import Neurons
from .nodes import Creation, Nodes

PARROT = "parrot_neuron"  # It ignores the spikes that come with the receptor_type 1.


def whole_as_integers(receptors: Any) -> Any:
    """Only beside arrays of ids does NEST take floats too."""
    numbers = np.asarray(receptors)
    return numbers.astype(int) if numbers.dtype.kind == "f" and (numbers % 1 == 0).all() else receptors


def check_receptors(link: Link, nodes: Nodes) -> None:
    is_given = np.any(link.receptors)
    if not is_given and not nodes.have_ports:
        return
    if np.min(link.receptors) < 0:
        raise WrongIndex("a receptor_type cannot be negative")
    if is_given and link.synapse.original.endswith("_hpc"):
        raise NESTError(f"{link.synapse.name} takes only the receptor_type 0")
    for target, offsets, receptors, are_spikes in _by_target(link, nodes):
        name = target.model.name
        if (
            are_spikes
            and isinstance(target, Neurons)
            and (target.model.has_port_list or target.model.named_ports)
        ):
            fixed = len(target.model.named_ports)
            counts = target.ports.counts[offsets] if target.ports else np.full(len(offsets), fixed)
            if (is_wrong := (receptors < 1) | (receptors > counts)).any():
                wrong, count = receptors[is_wrong][0], counts[is_wrong][0]
                raise NESTError(
                    f"this {name} takes spikes with a receptor_type from 1 to {count}, not {wrong}"
                )
        elif receptors.max() == 1 and (target.model.original, are_spikes) == (PARROT, True):
            if any(each.model.original != PARROT for each, _ in nodes.group(link.targets)):
                raise unsupported(f"the receptor_type 1 of {name} and of another model in one Connect")
        elif receptors.max() == 1 and (target.model.original, are_spikes) == ("iaf_psc_exp", False):
            raise unsupported(f"the receptor_type 1 of {name}")
        elif receptors.any():
            raise NESTError(f"this connection onto {name} takes only the receptor_type 0")


def is_ignored(link: Link, receptor: int | None, nodes: Nodes) -> bool:
    """Whether the link's connections with this receptor_type lead to the port that a parrot ignores."""
    if receptor != 1:
        return False
    target = link.targets[np.argmax(link.receptors == 1)]  # If one of these is a parrot, then all are.
    return nodes.creation_of(int(target)).model.original == PARROT


def note_connected(link: Link, nodes: Nodes) -> None:
    for target, offsets, _, are_spikes in _by_target(link, nodes) if nodes.have_ports else ():
        if are_spikes and isinstance(target, Neurons) and target.ports:
            target.ports.connected[offsets] = True


def _by_target(link: Link, nodes: Nodes) -> Iterator[tuple[Creation, NDArray[Any], NDArray[Any], bool]]:
    """The targets of each Create, with their receptor types; apart for spikes and for anything else."""
    are_spikes = np.full(len(link.targets), link.roles[0] == "neuron")
    if link.roles[0] == "generator":
        for source, part in nodes.group(link.sources):
            are_spikes[part] = sends_spikes(source.model.original)
    receptors = np.broadcast_to(link.receptors, len(link.targets))
    for target, part in nodes.group(link.targets):
        for kind in (True, False):
            if (chosen := are_spikes[part] == kind).any():
                yield target, link.targets[part][chosen] - target.first_node, receptors[part][chosen], kind
