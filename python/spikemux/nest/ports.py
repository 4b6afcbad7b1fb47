"""The lists of one Create's neurons. The length of any tau_syn gives its receptor ports."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.library import MOST_ENTRIES, library_recordables
from ..nest_rules.nodes import IDLE_ENTRIES, LIST_GROUPS, PORT_LIST, neuron_recordables, unusable_lists
from ..nest_rules.sections import list_params
from .catalog import NestModel
from .conversion import by_position, is_sequence
from .errors import NESTError, unsupported
from .parameters import Parameter

MOST_PORTS = 255

Lists = dict[str, list[NDArray[Any]]]  # By key: one list for all neurons, or one for each.


def list_keys(model: NestModel) -> list[str]:
    return [key for key, default in model.defaults.items() if is_sequence(default)]


def checked_lists(model: NestModel, values: Table, tau_m: Any) -> Lists:
    """`tau_m` is the neurons', as a number or an array."""
    return {key: _checked(model, key, values[key], tau_m) for key in list_keys(model) if key in values}


def _checked(model: NestModel, key: str, given: Any, tau_m: Any) -> list[NDArray[Any]]:
    given = by_position(given)
    is_nested = is_sequence(given) and len(given) > 0 and is_sequence(by_position(given[0]))
    lists = [model.checked({key: each})[key] for each in (given if is_nested else [given])]
    most_ports = MOST_ENTRIES if model.is_in_library else MOST_PORTS
    if key == PORT_LIST and not all(1 <= len(each) <= most_ports for each in lists):
        raise unsupported(f"a {PORT_LIST} without entries, or with more than {most_ports}")
    if key != PORT_LIST and max(map(len, lists)) > MOST_ENTRIES:
        raise unsupported(f"more than {MOST_ENTRIES} entries in {key}")
    # NEST minds this only in a call that sets the list.
    if model.original == "iaf_psc_exp_multisynapse" and not isinstance(tau_m, Parameter):
        own: Any = np.broadcast_to(tau_m, len(lists)) if len(lists) > 1 else [tau_m]
        if any(np.isin(each, tau).any() for each, tau in zip(lists, own, strict=True)):
            raise NESTError(f"tau_m and each {PORT_LIST} of {model.name} must differ")
    return lists


def facts(model: NestModel, ports: int) -> Table:
    """What follows from a neuron's number of ports."""
    if model.is_in_library:
        return {"recordables": library_recordables(model.original, ports)}
    counted = {"n_synapses": ports} if model.rules.knows("n_synapses") else {}
    return {**counted, "recordables": neuron_recordables(model.original, ports)}


class Ports:
    def __init__(self, model: NestModel, size: int) -> None:
        self.counts = np.full(size, len(model.defaults.get(PORT_LIST, ())), np.uint8)
        self.connected = np.zeros(size, bool)  # To a source of spikes.
        # Neurons that were set together share theirs.
        self.lists = {key: np.full(size, None, object) for key in list_keys(model)}
        for key, column in self.lists.items():
            column.fill(np.array(model.defaults[key], float))

    def get(self, offsets: NDArray[Any], key: str) -> list[Any]:
        return [each.copy() for each in self.lists[key][offsets]]

    def check_counts(self, offsets: NDArray[Any], lists: list[NDArray[Any]], has_simulated: bool) -> None:
        differs = self.counts[offsets] != [len(each) for each in lists]
        if (differs & self.connected[offsets]).any():
            raise NESTError(f"the length of {PORT_LIST} cannot change once a neuron has connections")
        if has_simulated and differs.any():
            raise unsupported(f"another length of {PORT_LIST} after Simulate")

    def check_after_spike_currents(self, are_used: Any) -> None:
        """`are_used` is a flag for all neurons, or one for each."""
        chosen = np.broadcast_to(are_used, self.counts.shape)
        rows = zip(*(column[chosen] for column in self.lists.values()), strict=True)
        for row in {tuple(map(id, row)): row for row in rows}.values():
            if obstacle := unusable_lists(dict(zip(self.lists, row, strict=True))):
                raise unsupported(obstacle)

    def check_lengths(self) -> None:
        """NEST minds this as soon as a list is set."""
        for group in LIST_GROUPS:
            keys = [key for key in group if key in self.lists]
            if len(keys) == 2 and any(
                len(a) != len(b) for a, b in zip(*(self.lists[key] for key in keys), strict=True)
            ):
                raise NESTError(f"{' and '.join(keys)} must have the same length")

    def set(self, offsets: NDArray[Any], new: Lists) -> None:
        for key, lists in new.items():
            boxed = np.full(len(lists), None, object)
            for position, each in enumerate(lists):
                boxed[position] = each
            self.lists[key][offsets] = boxed
        if PORT_LIST in new:
            self.counts[offsets] = [len(each) for each in new[PORT_LIST]]

    def params(self) -> Table:
        def distinct(column: NDArray[Any]) -> list[NDArray[Any]]:
            return [column[0]] if all(each is column[0] for each in column) else list(column)

        return list_params(
            {key: distinct(column) for key, column in self.lists.items() if key in IDLE_ENTRIES}
        )
