"""Gets and sets the parameters of connections between neurons after a Simulate."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .description import Description
from .errors import partly_done_if, unsupported
from .link_state import clocks_of
from .links import Link
from .listing import Listing
from .nodes import Ids
from .parameter_sets import own_keys
from .type_values import Setting, State, TypeValues


class LiveParameters:
    """A link keeps the values of its first Simulate. Its synapse types know the later ones."""

    def __init__(self, description: Description, listing: Listing) -> None:
        self._description = description
        self._listing = listing
        self._parts: dict[Link, list[tuple[TypeValues, int]]] = {}
        self._pending: dict[tuple[TypeValues, str], list[Setting]] = defaultdict(list)
        self._before: dict[TypeValues, State] = {}

    @staticmethod
    def can_set(link: Link, key: str) -> bool:
        return key in own_keys(link.rules) and key not in (*link.rules.state, *clocks_of(link.rules))

    def get(self, link: Link, rows: NDArray[Any], key: str) -> NDArray[Any]:
        values = np.empty(len(rows))
        for of_type, part in self._parts_of(link):
            own = _among(rows, of_type.parts[part].rows)
            values[own] = of_type.get(self._listing, part, link, rows[own], key)
        return values

    @contextmanager
    def all_or_nothing(self) -> Iterator[None]:
        """Around each call that sets any, which must `finish` within it."""
        try:
            yield
        except BaseException:
            for of_type, state in self._before.items():
                of_type.state = state
            raise
        finally:
            self._pending.clear()
            self._before.clear()

    def finish(self) -> None:
        """Only now is it known whether the call has reached all synapses of a type."""
        for (of_type, key), settings in self._pending.items():
            self._before.setdefault(of_type, of_type.state)
            of_type.set(self._listing, key, settings)

    def set_between(self, link: Link, ends: tuple[Ids, Ids] | None, key: str, value: float) -> None:
        """For all connections between these sources and targets, or without them for the whole link."""
        self._check(link, key, value)
        for of_type, part in self._parts_of(link):
            self._pending[of_type, key].append(Setting(part, link, None, ends, value))

    def set(self, link: Link, rows: NDArray[Any], key: str, value: Any) -> None:
        """A number, or an array beside the rows."""
        self._check(link, key, value)
        values = np.broadcast_to(value, len(rows))
        for of_type, part in self._parts_of(link):
            whole = of_type.parts[part]
            if len(given := values[own := _among(rows, whole.rows)]) == 0:
                continue
            size = len(self._listing.listed(link).sources[whole.rows])
            if link is whole.link and len(given) == size and np.all(given == given[0]):
                setting = Setting(part, link, None, None, float(given[0]))
            else:
                setting = Setting(part, link, rows[own], None, given)
            self._pending[of_type, key].append(setting)

    @staticmethod
    def _check(link: Link, key: str, value: Any) -> None:
        if np.isnan(value).any():
            raise unsupported(f"a {key} that is nan")
        with partly_done_if(lambda: True):  # NEST keeps a value that breaks a demand.
            link.synapse.check_demands([key], {key: value}.get)

    def _parts_of(self, link: Link) -> list[tuple[TypeValues, int]]:
        whole = getattr(link, "whole", link)
        if whole not in self._parts:
            assert self._description.wiring is not None
            self._parts = defaultdict(list)
            for of_type in self._description.wiring.values.values():
                for number, part in enumerate(of_type.parts):
                    self._parts[part.link].append((of_type, number))
        return self._parts[whole]


def _among(rows: NDArray[Any], of_part: Any) -> Any:
    return of_part if isinstance(of_part, slice) else np.isin(rows, of_part)
