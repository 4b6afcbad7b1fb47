"""Puts a `set` of nodes into a form that a copy of the script's process can repeat."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import numpy as np

from .errors import repeated_line
from .kernel import Kernel, current
from .neurons import Neurons
from .node_status import get_values, set_each, set_values
from .nodes import Ids
from .parameters import Parameter


def set_tables(ids: Ids, tables: list[Any]) -> None:
    """Takes one dict for all nodes, or one for each."""
    if len(tables) == 1:
        set_values(current(), ids, *tables)
    else:
        set_each(current(), ids, tables)


def repetition(kernel: Kernel, line: str, ids: Ids, tables: list[Any]) -> Callable[[], None] | None:
    """Of a `set_tables` that has just been done. None if there is none; a tau_plus may need a new run."""
    if not all(isinstance(each, Mapping) and "tau_plus" not in each for each in tables):
        return None
    tables = [dict(each) for each in tables]
    creation = kernel.nodes.creation_of(int(ids[0]))
    if len(ids) == 1 and not (isinstance(creation, Neurons) and creation.size == 1):  # That would keep a law.
        drawn = [key for key, value in tables[0].items() if isinstance(value, Parameter)]
        tables[0] |= {key: get_values(kernel, ids, key)[0] for key in drawn if key != "Ca"}
    is_plain = _is_plain([list(each.items()) for each in tables])
    return partial(_repeat, line, ids, tables) if is_plain else None


def _repeat(line: str, ids: Ids, tables: list[Any]) -> None:
    repeated_line[:] = [line]
    current().preparation = None  # It only refuses, and the script may have called Cleanup since the fork.
    set_tables(ids, tables)


def _is_plain(value: Any) -> bool:
    if type(value) in (list, tuple):
        return all(map(_is_plain, value))
    if type(value) is np.ndarray or isinstance(value, np.generic):
        return not value.dtype.hasobject
    return type(value) in (bool, int, float, str, range)
