"""NEST's `NodeCollection`."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping
from numbers import Integral
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .boundary import entries
from .conversion import key_list, refuse_matrices, require_plain, to_json
from .errors import (
    Mistake,
    NESTError,
    WrongIndex,
    WrongObject,
    WrongSign,
    WrongType,
    WrongValue,
    missing_name,
    unsupported,
)
from .footprints import footprint_of_set
from .kernel import Kernel, changing_model, current
from .layers import Layer
from .node_status import as_indexed, get_values, keys_of, set_each, set_values, status_of
from .nodes import Ids
from .parameters import Parameter
from .weight_recorders import ENDS

OUTPUTS = ("json", "pandas")


@entries
class NodeCollection:
    """Distinct nodes, by ascending id. Their values are also attributes."""

    _ids: Ids
    _kernel: Kernel
    _layer: Layer | None  # As in NEST, only a Create's nodes and their slices know their positions.

    def __init__(self, data: Any = None) -> None:
        ids = existing_ids([] if data is None else data)
        if (ids[1:] <= ids[:-1]).any():
            raise NESTError("the ids of a NodeCollection must be distinct and ascend")
        self.__dict__.update(_ids=ids, _kernel=current(), _layer=None)

    def __len__(self) -> int:
        return len(self._ids)

    def __iter__(self) -> Iterator[NodeCollection]:
        return (self._of(self._ids[i : i + 1]) for i in range(len(self)))

    def __getitem__(self, key: Any) -> NodeCollection:
        if type(key) is int and 0 <= key < len(self._ids):
            return self._of(self._ids[key : key + 1].copy())
        if isinstance(key, slice):
            return self._sliced(key)
        if not isinstance(key, Integral | list | tuple | np.ndarray):
            raise WrongIndex(f"a NodeCollection takes an integer, a slice, a list or an array, not {key!r}")
        require_plain(key)
        chosen = np.array([int(key)]) if isinstance(key, Integral) else np.asarray(key)
        if chosen.size == 0:
            return NodeCollection()
        if chosen.ndim != 1 or chosen.dtype.kind not in "biu":
            raise WrongType("indices must be a flat list of integers or of bools")
        is_mask, size = chosen.dtype == bool, len(self)
        if len(chosen) != size if is_mask else not -size <= chosen.min() <= chosen.max() < size:
            raise WrongIndex(f"the index does not fit a NodeCollection of {size} nodes")
        if not is_mask and len(chosen) > 1 and len(np.unique(chosen)) < len(chosen):
            raise WrongValue(
                "All node IDs in a NodeCollection have to be unique"
            )  # PyNN looks for these words.
        return self._of(self._ids[chosen]) if isinstance(key, Integral) else NodeCollection(self._ids[chosen])

    def _sliced(self, key: slice) -> NodeCollection:
        size, step = len(self), 1 if key.step is None else key.step
        if step < 1 or not (-size <= (key.start or 0) < max(size, 1) and -size < (key.stop or 0) <= size):
            raise WrongIndex("a slice must lie within the NodeCollection, and have a positive step")
        if key.stop == 0:
            raise unsupported("a slice that ends at 0, for which NEST gives the nodes up to the last")
        if len(ids := self._ids[key]) == 0:
            raise NESTError("a slice of a NodeCollection cannot be empty")
        return self._of(ids)

    def __add__(self, other: Any) -> NodeCollection:
        if isinstance(other, int | float | np.number) and other == 0:  # The start of a sum().
            return self
        if not isinstance(other, NodeCollection):
            raise WrongType(f"a {type(other).__name__} cannot be added to a NodeCollection")
        if self._layer or other._layer:
            if len(self) > 0 and len(other) > 0:
                raise NESTError("nodes with positions cannot be added to others; add their lists of ids")
            return self or other
        return NodeCollection(np.sort(np.concatenate([ids_of(self), ids_of(other)]), kind="stable"))

    __radd__ = __add__

    def __contains__(self, node: Any) -> bool:
        return bool(np.isin(node, self._ids).all())

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, NodeCollection) or not np.array_equal(self._ids, other._ids):
            return False
        if self._layer is not other._layer:
            return False
        models = [
            [own.model.name for own, _ in each._kernel.nodes.split(each._ids)] for each in (self, other)
        ]
        return self._kernel is other._kernel or models[0] == models[1]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return self._ids.astype(dtype or np.int64)

    def __repr__(self) -> str:
        parts = []
        for creation, part in self._kernel.nodes.split(self._ids):
            ids = self._ids[part]
            last = f", last={ids[-1]}" if len(ids) > 1 else ""
            parts.append(f"model={creation.model.name}, size={len(ids)}, first={ids[0]}{last}")
        kind = "spatial" if self._layer else None
        return f"NodeCollection(metadata={kind}, {'; '.join(parts)})" if parts else "NodeCollection(<empty>)"

    def __getattr__(self, key: str) -> Any:
        if key.startswith("_") or len(self) == 0:
            raise missing_name(f"{key} of these nodes", is_in_nest=key in ("_datum", "_to_array"))
        return (self._layer and self._layer.status(self._ids)) if key == "spatial" else self.get(key)

    def __setattr__(self, key: str, value: Any) -> None:
        self.set({key: value})

    def tolist(self) -> list[int]:
        return list(self._ids.tolist())

    def index(self, node: int) -> int:
        if node not in self:
            raise WrongValue(f"{node} is not in the NodeCollection")
        return int(self._ids.searchsorted(node))

    def get(self, *path: Any, output: str = "") -> Any:
        """Takes nothing, one or more keys, or a key such as `events` and then one or more within it."""
        if len(self) == 0:
            raise WrongValue("an empty NodeCollection has no values")
        ids, kernel = ids_of(self), self._kernel
        if len(path) > 2:
            raise unsupported(f"get with {len(path)} levels of keys")
        if not path:
            firsts = (int(ids[part][0]) for _, part in kernel.nodes.split(ids))
            path = (sorted({key for node in firsts for key in keys_of(kernel, node)}),)
            if output not in OUTPUTS:
                return status_of(kernel, ids, _columns(kernel, ids, path[0]))
        keys = key_list(path[-1])
        if len(path) == 2:
            tables = get_values(kernel, ids, path[0])
            if not isinstance(tables[0], Mapping):
                error = WrongObject if isinstance(tables[0], str) else WrongType
                raise error(f"{path[0]} is no dict, and so has no keys")
            for key in (key for key in keys if key not in tables[0]):
                raise missing_name(f"reading {key} within {path[0]}", is_in_nest=False)
            columns = {key: [table[key] for table in tables] for key in keys}
        else:
            columns = _columns(kernel, ids, keys)
        return as_output(
            columns, isinstance(path[-1], str), output, ids.tolist, tuple if len(path) == 1 else list
        )

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Takes a dict, keywords, or a dict for each node."""
        if len(self) == 0:
            return
        given = one_of(params, kwargs)
        if isinstance(given, Mapping):
            tables = [as_indexed(self._kernel, ids_of(self), given)]
        else:
            for table in (tables := given):
                refuse_matrices(table)
        if len(tables) not in (1, len(self)):
            raise NESTError(f"set needs a dict for each of the {len(self)} nodes, not {len(tables)}")
        kernel, ids = self._kernel, ids_of(self)
        with changing_model(lambda: footprint_of_set(kernel.nodes, ids, tables, kernel.new_state)):
            if len(tables) == 1:
                set_values(kernel, ids, *tables)
            else:
                set_each(kernel, ids, list(tables))

    def _of(self, ids: Ids) -> NodeCollection:
        return collection_of(ids, self._kernel, self._layer)


def _columns(kernel: Kernel, ids: Ids, keys: list[str]) -> dict[str, list[Any]]:
    """A weight_recorder's ends are NodeCollections."""
    columns = {key: get_values(kernel, ids, key) for key in keys}
    for key in columns.keys() & ENDS:
        columns[key] = [NodeCollection(x) if isinstance(x, np.ndarray) else x for x in columns[key]]
    return columns


def collection_of(ids: Ids, kernel: Kernel, layer: Layer | None = None) -> NodeCollection:
    """For ids that need no check."""
    nodes = NodeCollection.__new__(NodeCollection)
    nodes.__dict__.update(_ids=ids, _kernel=kernel, _layer=layer)
    return nodes


def ids_of(nodes: NodeCollection) -> Ids:
    if nodes._kernel is not current() and len(nodes) > 0:
        raise NESTError("this NodeCollection is from before ResetKernel")
    return nodes._ids


def layer_of(nodes: Any, lack: type[Mistake] = NESTError) -> Layer:
    if not isinstance(nodes, NodeCollection):
        raise WrongType(f"this takes a NodeCollection with positions, not a {type(nodes).__name__}")
    if nodes._layer is None:
        raise lack("this takes the nodes of a Create with positions, or a slice of them")
    return nodes._layer


Parameter._nodes_of = lambda nodes: (nodes._layer, ids_of(nodes))


def one_of(params: Any, keywords: Mapping[str, Any]) -> Mapping[str, Any] | list[Mapping[str, Any]]:
    """The arguments of a `set`."""
    if params is not None and keywords:
        raise WrongType("set takes params or keywords, not both")
    given = keywords or params
    if isinstance(given, Mapping):
        return given
    tables = list(given) if isinstance(given, Iterable) else [given]
    if not all(isinstance(each, Mapping) for each in tables):
        raise WrongType("set takes a dict, keywords, or a list of dicts")
    return tables


def existing_ids(data: Any, if_negative: type[Mistake] = WrongSign) -> Ids:
    if not isinstance(data, NodeCollection):
        require_plain(data)
    ids = np.asarray(list(data) if isinstance(data, Iterable) and not hasattr(data, "__array__") else data)
    refuse_matrices({"node ids": data})
    if ids.ndim != 1 or ids.dtype.kind not in "biuf":
        raise WrongType("node ids must be a flat list of integers")
    if ids.dtype.kind == "f" and (ids != np.floor(ids)).any():
        raise unsupported("node ids that are not whole numbers")
    if len(ids) > 0 and not 1 <= ids.min() <= ids.max() <= current().nodes.size:
        error = if_negative if ids.min() < 0 else NESTError
        raise error(f"node ids must be from 1 to {current().nodes.size}")
    return ids.astype(np.int32)


def as_output(
    columns: Mapping[str, list[Any]], is_one_key: bool, output: str, index: Any, sequence: type
) -> Any:
    """What `get` returns: a single member gives bare values. `index` makes a DataFrame's row labels."""
    if output == "pandas":
        import pandas

        return pandas.DataFrame(columns, index=index())
    values = {key: column[0] if len(column) == 1 else sequence(column) for key, column in columns.items()}
    result = next(iter(values.values())) if is_one_key else values
    return to_json(result) if output == "json" else result
