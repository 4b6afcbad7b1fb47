"""The receptor ports of one Create's neurons, which the length of each one's tau_syn gives."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.nodes import PORT_LIST
from ..nest_rules.sections import port_entries
from .catalog import NestModel
from .conversion import by_position, is_sequence
from .errors import NESTError, unsupported
from .parameters import Parameter

MOST_PORTS = 255
FACTS = ("n_synapses", "recordables")


def checked_lists(model: NestModel, given: Any, tau_m: Any) -> list[NDArray[Any]]:
    """One list for all neurons, or one for each. `tau_m` is theirs, as a number or an array."""
    given = by_position(given)
    is_nested = is_sequence(given) and len(given) > 0 and is_sequence(by_position(given[0]))
    lists = [model.checked({PORT_LIST: each})[PORT_LIST] for each in (given if is_nested else [given])]
    if not all(1 <= len(each) <= MOST_PORTS for each in lists):
        raise unsupported(f"a {PORT_LIST} without entries, or with more than {MOST_PORTS}")
    # NEST minds this only in a call that sets the list.
    if model.original == "iaf_psc_exp_multisynapse" and not isinstance(tau_m, Parameter):
        own: Any = np.broadcast_to(tau_m, len(lists)) if len(lists) > 1 else [tau_m]
        if any(np.isin(each, tau).any() for each, tau in zip(lists, own, strict=True)):
            raise NESTError(f"tau_m and each {PORT_LIST} of {model.name} must differ")
    return lists


def recordables(ports: int) -> list[str]:
    return sorted(["V_m", "I_syn", *(f"I_syn_{port + 1}" for port in range(ports))])


class Ports:
    def __init__(self, default: Sequence[float], size: int) -> None:
        self.counts = np.full(size, len(default), np.uint8)
        self.connected = np.zeros(size, bool)  # To a source of spikes.
        self._lists = np.full(size, None, object)  # Neurons that were set together share theirs.
        self._lists.fill(np.array(default, float))

    def get(self, offsets: NDArray[Any], key: str) -> list[Any]:
        """The lists, or one of FACTS."""
        if key == PORT_LIST:
            return [each.copy() for each in self._lists[offsets]]
        counts = self.counts[offsets].tolist()
        return list(counts if key == "n_synapses" else map(recordables, counts))

    def check_counts(self, offsets: NDArray[Any], lists: list[NDArray[Any]], has_simulated: bool) -> None:
        differs = self.counts[offsets] != [len(each) for each in lists]
        if (differs & self.connected[offsets]).any():
            raise NESTError(f"the length of {PORT_LIST} cannot change once a neuron has connections")
        if has_simulated and differs.any():
            raise unsupported(f"another length of {PORT_LIST} after Simulate")

    def set(self, offsets: NDArray[Any], lists: list[NDArray[Any]]) -> None:
        boxed = np.full(len(lists), None, object)
        for position, each in enumerate(lists):
            boxed[position] = each
        self._lists[offsets] = boxed
        self.counts[offsets] = [len(each) for each in lists]

    def params(self) -> Table:
        first = self._lists[0]
        is_shared = all(each is first for each in self._lists)
        return {PORT_LIST: port_entries([first] if is_shared else list(self._lists))}
