"""NEST's `NodeCollection`."""

from __future__ import annotations

import json
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import UnsupportedError
from .errors import NESTError, UnsupportedName, unsupported
from .kernel import Kernel, current
from .node_status import get_values, keys_of, set_values
from .nodes import Ids


class NodeCollection:
    """Distinct nodes, by ascending id. Their values are also attributes."""

    _ids: Ids
    _kernel: Kernel

    def __init__(self, data: Any = None) -> None:
        ids = existing_ids([] if data is None else data)
        if (ids[1:] <= ids[:-1]).any():
            raise NESTError("the ids of a NodeCollection must be distinct and ascend")
        self.__dict__.update(_ids=ids, _kernel=current())

    def __len__(self) -> int:
        return len(self._ids)

    def __iter__(self) -> Iterator[NodeCollection]:
        return (self._of(self._ids[i : i + 1]) for i in range(len(self)))

    def __getitem__(self, key: Any) -> NodeCollection:
        if isinstance(key, slice):
            if (key.step or 1) < 1 or any(abs(end or 0) > len(self) for end in (key.start, key.stop)):
                raise IndexError("a slice must lie within the NodeCollection, and have a positive step")
            return self._of(self._ids[key])
        return NodeCollection(np.atleast_1d(self._ids[np.asarray(key) if np.size(key) else []]))

    def __add__(self, other: Any) -> NodeCollection:
        if isinstance(other, int) and other == 0:  # The start of a sum().
            return self
        if not isinstance(other, NodeCollection):
            raise TypeError(f"a {type(other).__name__} cannot be added to a NodeCollection")
        return NodeCollection(np.sort(np.concatenate([ids_of(self), ids_of(other)]), kind="stable"))

    __radd__ = __add__

    def __contains__(self, node: Any) -> bool:
        return bool(np.isin(node, self._ids).all())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, NodeCollection) and np.array_equal(self._ids, other._ids)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return self._ids.astype(dtype or np.int64)

    def __repr__(self) -> str:
        parts = []
        for creation, part in self._kernel.nodes.split(self._ids):
            ids = self._ids[part]
            last = f", last={ids[-1]}" if len(ids) > 1 else ""
            parts.append(f"model={creation.model.name}, size={len(ids)}, first={ids[0]}{last}")
        return f"NodeCollection(metadata=None, {'; '.join(parts)})" if parts else "NodeCollection(<empty>)"

    def __getattr__(self, key: str) -> Any:
        if key.startswith("_") or len(self) == 0:
            raise AttributeError(key)
        if key == "spatial":
            return None
        try:
            return self.get(key)
        except UnsupportedError as error:
            raise UnsupportedName(str(error)) from None

    def __setattr__(self, key: str, value: Any) -> None:
        self.set({key: value})

    def tolist(self) -> list[int]:
        return list(self._ids.tolist())

    def index(self, node: int) -> int:
        if node not in self:
            raise ValueError(f"{node} is not in the NodeCollection")
        return int(self._ids.searchsorted(node))

    def get(self, *path: Any, output: str = "") -> Any:
        """Takes nothing, one or more keys, or a key such as `events` and then one or more within it."""
        if len(self) == 0:
            raise ValueError("an empty NodeCollection has no values")
        ids, kernel = ids_of(self), self._kernel
        if len(path) > 2:
            raise unsupported(f"get with {len(path)} levels of keys")
        if not path:
            firsts = (int(ids[part][0]) for _, part in kernel.nodes.split(ids))
            path = (sorted({key for node in firsts for key in keys_of(kernel, node)}),)
        keys = [path[-1]] if isinstance(path[-1], str) else list(path[-1])
        if len(path) == 2:
            tables = get_values(kernel, ids, path[0])
            columns = {key: [table[key] for table in tables] for key in keys}
        else:
            columns = {key: get_values(kernel, ids, key) for key in keys}
        return as_output(
            columns, isinstance(path[-1], str), output, ids.tolist, tuple if len(path) == 1 else list
        )

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Takes a dict, keywords, or a dict for each node."""
        if params and kwargs:
            raise TypeError("set takes params or keywords, not both")
        if isinstance(params or kwargs, Mapping):
            set_values(self._kernel, ids_of(self), params or kwargs)
            return
        if len(params) not in (1, len(self)):
            raise TypeError(f"set needs a dict for each of the {len(self)} nodes, not {len(params)}")
        for nodes, values in zip([self] if len(params) == 1 else list(self), params, strict=True):
            nodes.set(values)

    def _of(self, ids: Ids) -> NodeCollection:
        return collection_of(ids, self._kernel)


def collection_of(ids: Ids, kernel: Kernel) -> NodeCollection:
    """For ids that need no check."""
    nodes = NodeCollection.__new__(NodeCollection)
    nodes.__dict__.update(_ids=ids, _kernel=kernel)
    return nodes


def ids_of(nodes: NodeCollection) -> Ids:
    if nodes._kernel is not current() and len(nodes) > 0:
        raise NESTError("this NodeCollection is from before ResetKernel")
    return nodes._ids


def existing_ids(data: Any) -> Ids:
    ids = np.asarray(data)
    if ids.ndim != 1 or (ids.dtype.kind not in "iu" and len(ids) > 0):
        raise TypeError("node ids must be a flat list of integers")
    if len(ids) > 0 and not 1 <= ids.min() <= ids.max() <= current().nodes.size:
        raise NESTError(f"node ids must be from 1 to {current().nodes.size}")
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
    return json.dumps(result, default=lambda array: array.tolist()) if output == "json" else result
