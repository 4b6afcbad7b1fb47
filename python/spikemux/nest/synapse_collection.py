"""NEST's `SynapseCollection`."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import link_status
from .catalog import by_position, is_sequence
from .collection import as_output
from .connection_order import Filters, Members, in_nests_order
from .errors import NESTError, unknown_name, unsupported
from .kernel import Kernel
from .link_status import Rows
from .links import Link
from .nodes import Ids


class SynapseCollection:
    """Some connections, in NEST's order. A rule's connections are listed only when something needs them."""

    _kernel: Kernel
    _parts: list[tuple[Link, Rows]]
    _filters: Filters

    def __init__(self, kernel: Kernel, parts: list[tuple[Link, Rows]], filters: Filters) -> None:
        self.__dict__.update(_kernel=kernel, _parts=parts, _filters=filters)

    @cached_property
    def _members(self) -> Members:
        listed = [(self._kernel.listing.listed(link), rows) for link, rows in self._parts]
        parts = [(link, np.arange(len(link.sources)) if rows is None else rows) for link, rows in listed]
        return in_nests_order(self._kernel, parts, self._filters)

    def _by_part(self) -> Iterator[tuple[Link, NDArray[Any], NDArray[Any]]]:
        """Each link, with its connections' positions here and their rows."""
        parts, rows = self._members.parts, self._members.rows
        order = np.argsort(parts, kind="stable")
        ends = parts[order].searchsorted(np.arange(1, len(self._parts)))
        for (link, _), positions in zip(self._parts, np.split(order, ends), strict=False):
            yield link, positions, rows[positions]

    def __len__(self) -> int:
        return sum(
            self._kernel.listing.count(link) if rows is None else len(rows) for link, rows in self._parts
        )

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, SynapseCollection):
            return NotImplemented
        return len(self) == len(other) and self._identities() == other._identities()

    def _identities(self) -> list[tuple[Link, int]]:
        parts, rows = self._members.parts, self._members.rows
        return [(self._parts[part][0], row) for part, row in zip(parts.tolist(), rows.tolist(), strict=True)]

    def __iter__(self) -> Iterator[SynapseCollection]:
        return (self[i] for i in range(len(self._members.rows)))

    def __getitem__(self, key: int | slice | list[int]) -> SynapseCollection:
        members = self._members
        parts, rows = np.atleast_1d(members.parts[key]), np.atleast_1d(members.rows[key])
        numbers, own_parts = np.unique(parts, return_inverse=True)
        own = [(self._parts[n][0], rows[parts == n]) for n in numbers]
        chosen = SynapseCollection(self._kernel, own, self._filters)
        chosen.__dict__.update(_members=Members(own_parts, rows))
        return chosen

    def __getattr__(self, key: str) -> Any:
        if key.startswith("_") or (self._parts and key not in self._keys()):
            raise unknown_name(f"{key} of these connections")
        return self.get(key)

    def __setattr__(self, key: str, value: Any) -> None:
        if key != "print_full":
            self.set({key: value})

    def __str__(self) -> str:
        if len(self) == 0:
            return "The synapse collection does not contain any connections."
        columns = {key: self._column(key) for key in ("source", "target", "synapse_model", "weight", "delay")}
        return "\n".join("\t".join(map(str, row)) for row in [columns, *zip(*columns.values(), strict=True)])

    def sources(self) -> Iterator[int]:
        return iter(self._column("source"))

    def targets(self) -> Iterator[int]:
        return iter(self._column("target"))

    def get(self, keys: Any = None, output: str = "") -> Any:
        if len(self) == 0 and not output:
            return {} if keys is None else ()
        names = sorted(self._keys()) if keys is None else [keys] if isinstance(keys, str) else list(keys)
        for key in set(names) - self._keys() if self._parts else ():
            raise unsupported(f"reading {key} of these connections")
        columns = {key: self._column(key) for key in names}
        return as_output(columns, isinstance(keys, str), output, lambda: self._column("source"), list)

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Takes a dict, keywords, or a dict for each connection."""
        if params and kwargs:
            raise TypeError("set takes params or keywords, not both")
        with link_status.all_or_nothing(self._kernel, [link for link, _ in self._parts]):
            self._set(params or kwargs)

    def _set(self, values: Any) -> None:
        if not isinstance(values, Mapping):
            if len(values) != len(self):
                raise NESTError(f"there are {len(values)} dicts for {len(self)} connections")
            for key in dict.fromkeys(key for each in values for key in each):
                chosen = [at for at, each in enumerate(values) if key in each]
                self[chosen]._set({key: [values[at][key] for at in chosen]})
            return
        for key, given in values.items():
            value = by_position(given)
            if not is_sequence(value):
                for link, rows in self._parts:
                    link_status.set_values(self._kernel, link, rows, key, value)
                continue
            if len(value) != len(self):
                raise NESTError(f"{key} has {len(value)} values for {len(self)} connections")
            for link, positions, rows in self._by_part():
                link_status.set_values(self._kernel, link, rows, key, np.asarray(value)[positions])

    def _keys(self) -> frozenset[str]:
        return frozenset(key for link, _ in self._parts for key in link_status.keys_of(self._kernel, link))

    def _column(self, key: str) -> list[Any]:
        values = np.full(len(self._members.rows), None, object)
        for link, positions, rows in self._by_part():
            if key in link_status.keys_of(self._kernel, link):
                values[positions] = link_status.get_values(self._kernel, link, rows, key).tolist()
        return list(values.tolist())


def find_connections(
    kernel: Kernel, sources: Ids | None, targets: Ids | None, model: str | None, label: int | None
) -> SynapseCollection:
    is_source, is_target = is_wanted = np.zeros((2, kernel.nodes.size + 1), bool)
    for mask, ids in zip(is_wanted, (sources, targets), strict=True):
        mask[slice(None) if ids is None else ids] = True

    def inside(link: Link) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        has_label = label in (None, -1) or link.values.get("synapse_label", -1) == label
        return is_source[link.sources] & has_label, is_target[link.targets]

    synapse = model and kernel.catalog[model]
    parts: list[tuple[Link, Rows]] = []
    for link in kernel.connector.links:
        if synapse not in (None, link.synapse):
            continue
        masks = inside(link)
        if all(mask.all() for mask in masks):
            parts.append((link, None))
        elif all(mask.any() for mask in masks):
            rows = np.flatnonzero(np.logical_and(*inside(kernel.listing.listed(link))))
            parts += [(link, rows)] if len(rows) > 0 else []
    return SynapseCollection(kernel, parts, Filters(sources is not None, targets is not None))
