"""NEST's `SynapseCollection`."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cached_property
from itertools import product
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from . import disconnect, link_status
from .boundary import entries
from .collection import OUTPUTS, as_output, one_of
from .connect import MOST_LISTED
from .connection_order import Order, Query
from .conversion import by_position, is_sequence, key_list, require_entries
from .errors import (
    NESTError,
    UnknownName,
    WrongIndex,
    WrongType,
    WrongValue,
    missing_name,
    partly_done_if,
    unsupported,
)
from .kernel import Kernel, changing_model, current
from .link_status import Rows
from .links import Link
from .listing import Snapshot
from .nodes import Ids
from .removals import are_left
from .single_weights import SingleWeight
from .status import Status, refusal

MOST_PRINTED = 34
MOST_READ_AHEAD = 1 << 16
PLAIN_NUMBERS = (float, np.float64, int, np.int64, np.float32)


class Asked:
    """A link's connections between some of its sources and targets, or without `ends` these `rows`."""

    def __init__(self, kernel: Kernel, link: Link, ends: tuple[Ids, Ids] | None, rows: Rows = None) -> None:
        self._kernel, self.link, self.ends, self._rows = kernel, link, ends, rows
        # Only now do the lengths tell: a later set may turn the link's rule into a list of pairs.
        self.is_whole = rows is None and (ends is None or link.has_only(ends))
        self.cuts = kernel.connector.removals.of(link)

    @cached_property
    def parts(self) -> list[tuple[Link, Rows]]:
        """One, unless there is no such connection."""
        if not (parts := self._parts_with_removed()) or not self.cuts:
            return parts
        [(link, rows)] = parts
        listed = self._kernel.listing.listed(link)
        own = np.arange(len(listed.sources)) if rows is None else rows
        left = own[are_left(self.cuts, listed.sources[own], listed.targets[own])]
        return [(link, left)] if len(left) > 0 else []

    def _parts_with_removed(self) -> list[tuple[Link, Rows]]:
        kernel, link = self._kernel, self.link
        if self.ends is None:
            return [(link, self._rows)]
        if some := link_status.excerpt(kernel, link, *self.ends) or kernel.listing.snapshot(link, *self.ends):
            return [(some, None)] if len(some.sources) > 0 else []
        is_source, is_target = np.zeros((2, kernel.nodes.size + 1), bool)
        is_source[self.ends[0]] = is_target[self.ends[1]] = True
        listed = kernel.listing.listed(link)
        rows = np.flatnonzero(is_source[listed.sources] & is_target[listed.targets])
        return [(link, rows)] if len(rows) > 0 else []


class Found:
    """The answer of one GetConnections. A rule's connections are listed only when something needs them."""

    def __init__(self, kernel: Kernel, asked: list[Asked], query: Query) -> None:
        self.kernel = kernel
        # Those that learn come from the simulation, which may end before the script looks at them.
        self.asked = [each for each in asked if not each.link.learns or each.parts]
        self._query = query
        self._read_last: tuple[int, int, NDArray[Any] | None] = 0, -1, None  # See `of_one`.
        self._ahead = range(0)  # The positions whose learned weights it has read last.
        self._may_wait: set[Link] = set()  # For single sets.

    @property
    def living_kernel(self) -> Kernel:
        if self.kernel is not current():
            raise NESTError("this SynapseCollection is from before ResetKernel")
        return self.kernel

    @cached_property
    def parts(self) -> list[tuple[Link, Rows]]:
        return [part for each in self.asked for part in each.parts]

    def as_blocks(self) -> list[tuple[Link, tuple[Ids, Ids] | None]] | None:
        """None unless it surely has all that is there now between these ends, or in that link."""
        connector, models = self.living_kernel.connector, {each.link.synapse for each in self.asked}
        if (
            self._query.has_label
            or any(link.synapse in models for link in connector.links[self._query.links :])
            or any(each.cuts is not connector.removals.of(each.link) for each in self.asked)
        ):
            return None
        return [(each.link, None if each.is_whole else each.ends) for each in self.asked]

    @cached_property
    def order(self) -> Order:
        listed = [(self.kernel.listing.listed(link), rows) for link, rows in self.parts]
        parts = [(link, np.arange(len(link.sources)) if rows is None else rows) for link, rows in listed]
        return Order(self.living_kernel, parts, self._query)

    @cached_property
    def is_read(self) -> NDArray[np.bool_]:
        """The positions of which the script knows what stands there."""
        return np.zeros(len(self.order.rows), bool)

    def of_one(self, position: int, keys: Any) -> dict[str, Any] | None:
        """For loops over single connections, which NumPy would slow down. None unless all are at hand."""
        if type(keys) is not list:
            return None
        kernel, order, values = self.living_kernel, self.order, {}
        for key in keys:
            if key == "source" or key == "target":
                values[key] = (order.sources if key == "source" else order.targets).item(position)
                continue
            if key != "weight":
                return None
            part = order.parts.item(position)
            if self._read_last[:2] != (part, kernel.changes):
                self._read_last = (
                    part,
                    kernel.changes,
                    link_status.static_weights_of(kernel, self.parts[part][0]),
                )
            if (weights := self._read_last[2]) is not None:
                values[key] = weights.item(order.rows.item(position))
            elif (weight := self._learned_weight(kernel, part, position)) is not None:
                values[key] = weight
            else:
                return None
        self.is_read[position] = True
        return values

    def _learned_weight(self, kernel: Kernel, part: int, position: int) -> float | None:
        link, order = self.parts[part][0], self.order
        if not (kernel.learned and link.learns) or kernel.kept_run or isinstance(link, Snapshot):
            return None
        known = kernel.learned.singles.known(link)
        if (row := order.rows.item(position)) not in known:
            if not link_status.learned_of(kernel, link) or self.has_lost_some():
                return None
            goes_on = self._ahead.start <= position <= self._ahead.stop and len(known) > 0
            size = min(max(len(known), 1) * 2, MOST_READ_AHEAD) if goes_on else 1
            self._ahead = range(position, position + size)
            rows = order.rows[position : position + size][order.parts[position : position + size] == part]
            known.update(zip(rows.tolist(), kernel.learned.get(link, rows).tolist(), strict=True))
        return known[row]

    def has_lost_some(self) -> bool:
        """Whether a Disconnect may have taken some since the GetConnections."""
        removals = self.kernel.connector.removals
        return bool(removals.by_link) and any(each.cuts is not removals.of(each.link) for each in self.asked)

    def set_one(self, position: int, weight: float, general_way: Callable[[], None]) -> None:
        kernel, order = self.living_kernel, self.order
        link, row = self.parts[order.parts.item(position)][0], order.rows.item(position)
        if self.has_lost_some():
            return general_way()
        if not self.is_read.item(position):
            self.require_known(np.array([position]), np.zeros(1))
        if kernel.learned and link in self._may_wait and kernel.learned.singles.hold(link, row, weight):
            return None
        if change := SingleWeight.before_set(kernel, link, row, weight):
            with changing_model(lambda: change):
                return change.make()
        learned = (
            None if kernel.kept_run or isinstance(link, Snapshot) else link_status.learned_of(kernel, link)
        )
        if not (learned and learned.gives_back_weights(link)):
            return general_way()
        self._may_wait.add(link)
        if not learned.singles.hold(link, row, weight):
            with learned.singles.sent_at_once(link, weight):
                general_way()
        return None

    def require_known(self, positions: NDArray[Any], labels: NDArray[Any]) -> None:
        """Before these positions go or get values, which are equal where their labels are."""
        if self.kernel.options.accepts_any_order or self.is_read[positions].all():
            return
        groups, order = self.order.groups, np.argsort(positions)
        own = groups[positions[order]]
        sizes = groups.searchsorted(own, "right") - groups.searchsorted(own)
        is_partial = sizes > own.searchsorted(own, "right") - own.searchsorted(own)
        is_mixed = np.isin(own, own[1:][(np.diff(own) == 0) & (np.diff(labels[order]) != 0)])
        if ((is_partial | is_mixed) & ~self.is_read[positions[order]]).any():
            raise unsupported(
                "removing or setting these connections by their position, since their order differs between "
                "NEST 3.10 and 3.11, or with NEST's threads or build. Go by the `source` and `target` of "
                "this same collection, or give the values to Connect. If any order will do, as for random "
                "values, use the option --any-connection-order"
            )


@entries
class SynapseCollection:
    """All connections that a GetConnections found, in NEST's order, or those at some of its positions."""

    _found: Found
    _chosen: NDArray[Any] | None
    print_full: bool

    def __init__(self, found: Found, chosen: NDArray[Any] | None = None) -> None:
        self.__dict__.update(_found=found, _chosen=chosen, print_full=False)

    @property
    def _kernel(self) -> Kernel:
        return self._found.living_kernel

    @property
    def _positions(self) -> NDArray[Any]:
        return np.arange(len(self._found.order.rows)) if self._chosen is None else self._chosen

    @cached_property
    def _parts(self) -> list[tuple[Link, Rows]]:
        return (
            self._found.parts if self._chosen is None else [(own, rows) for own, _, rows in self._by_part()]
        )

    def _by_part(self) -> Iterator[tuple[Link, NDArray[Any], NDArray[Any]]]:
        """Each link, with its connections' positions here and their rows."""
        parts, rows = self._found.order.parts[self._positions], self._found.order.rows[self._positions]
        if len(parts) == 1:
            yield self._found.parts[parts[0]][0], np.zeros(1, int), rows
            return
        order = np.argsort(parts, kind="stable")
        numbers, firsts = np.unique(parts[order], return_index=True)
        for number, positions in zip(numbers, np.split(order, firsts[1:]), strict=False):
            yield self._found.parts[number][0], positions, rows[positions]

    def __len__(self) -> int:
        if self._chosen is not None:
            return len(self._chosen)
        whole = self._found.kernel.listing.total(link for link, rows in self._parts if rows is None)
        return whole + sum(len(rows) for _, rows in self._parts if rows is not None)

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, SynapseCollection):
            return NotImplemented
        return len(self) == len(other) and self._identities() == other._identities()

    def _identities(self) -> dict[int, object]:
        """By position."""
        found: dict[int, object] = {}
        for link, positions, rows in self._by_part():
            found.update(
                zip(positions.tolist(), link_status.identities(self._kernel, link, rows), strict=True)
            )
        return found

    def __iter__(self) -> Iterator[SynapseCollection]:
        for position in self._positions[:, None]:  # The constructor is an entry, which takes as long again.
            one = object.__new__(SynapseCollection)
            one.__dict__.update(_found=self._found, _chosen=position, print_full=False)
            yield one

    def __getitem__(self, key: int | slice) -> SynapseCollection:
        size = len(self._found.order.rows if self._chosen is None else self._chosen)
        try:
            own = range(size)[key]
        except IndexError:
            raise WrongIndex(f"there is no connection {key} among {size}") from None
        except TypeError:
            raise WrongType(f"a SynapseCollection takes an integer or a slice, not {key!r}") from None
        chosen = np.arange(own.start, own.stop, own.step) if isinstance(own, range) else np.array([own])
        return SynapseCollection(self._found, chosen if self._chosen is None else self._chosen[chosen])

    def __getattr__(self, key: str) -> Any:
        is_in_nest = key == "_datum"
        if is_in_nest or key.startswith("__") or key in self.__annotations__ or hasattr(type(self), key):
            raise missing_name(f"{key} of these connections", is_in_nest)
        return self._distances() if key == "distance" else self.get(key)

    def _distances(self) -> list[float]:
        """In each target's layer. Between nodes without positions it is nan."""
        nodes, distances = self._kernel.nodes, np.full(len(self), np.nan)
        sources, targets = (np.array(ids, np.int32) for ids in self._read(["source", "target"]).values())
        for end, part in nodes.group(targets):
            onto = np.arange(len(targets))[part]
            for start, own in nodes.group(sources[onto]):
                if start.layer and end.layer:
                    ways = end.layer.displacements(start.layer.points(sources[onto[own]]), targets[onto[own]])
                    distances[onto[own]] = np.linalg.norm(ways, axis=1)
        return list(distances.tolist())

    def __setattr__(self, key: str, value: Any) -> None:
        if key == "print_full":
            self.__dict__[key] = value
        else:
            self.set({key: value})

    def __str__(self) -> str:
        """Printing tells the script nothing, so it does not count as reading."""
        if len(self) == 0:
            return "The synapse collection does not contain any connections."
        keys = ("source", "target", "synapse_model", "weight", "delay")
        return _table({key.replace("_", " "): self._column(key) for key in keys}, self.print_full)

    def disconnect(self) -> None:
        if self._chosen is None and (blocks := self._found.as_blocks()) is not None:
            disconnect.remove_blocks(self._kernel, blocks)
            return
        if any(self._have_gone()):
            raise unsupported("Disconnect of connections that were removed already")
        if self._chosen is not None:
            self._found.require_known(self._positions, np.zeros(len(self)))
        disconnect.remove_pairs(self._kernel, [(link.synapse, *ends) for link, ends in self._ends()])

    def _ends(self) -> Iterator[tuple[Link, tuple[Ids, Ids]]]:
        for link, rows in self._parts:
            listed = self._kernel.listing.listed(link)
            own = np.arange(len(listed.sources)) if rows is None else rows
            yield link, (listed.sources[own], listed.targets[own])

    def _have_gone(self) -> Iterator[bool]:
        """For each part, whether Disconnect has removed some of it since the GetConnections."""
        removals = self._kernel.connector.removals
        if self._found.has_lost_some():
            yield from (not are_left(removals.of(link), *ends).all() for link, ends in self._ends())

    def _require_present(self) -> None:
        if any(self._have_gone()):
            raise unsupported("the values of connections that Disconnect has removed")

    def sources(self) -> Iterator[int]:
        return iter(self._read(["source"])["source"])

    def targets(self) -> Iterator[int]:
        return iter(self._read(["target"])["target"])

    def get(self, keys: Any = None, output: str = "") -> Any:
        if self._chosen is not None and len(self._chosen) == 1 and not output:
            values = self._found.of_one(self._chosen.item(), [keys] if type(keys) is str else keys)
            if values:
                return values[keys] if type(keys) is str else values
        if len(self) == 0:
            return as_output({}, False, output, list, list) if keys is None or output in OUTPUTS else ()
        if isinstance(keys, str) and len(self) > 1 and keys not in self._keys():
            with suppress(UnknownName):  # NEST then gives an empty list.
                self._refusal()(keys)
            if output == "pandas":
                raise WrongValue(f"these connections have no {keys}")
            return as_output({keys: []}, True, output, list, list)
        columns = self._read(sorted(self._keys()) if keys is None else key_list(keys))
        result = as_output(columns, isinstance(keys, str), output, lambda: self._column("source"), list)
        return Status(result, self._refusal()) if keys is None and output not in OUTPUTS else result

    def _refusal(self) -> Callable[[str], NoReturn]:
        rules = {link.synapse: link.rules for link, _ in self._parts}.values()
        in_nest = {key for each in rules for key in each.values.keys_in_nest.difference(each.common)}
        return refusal("these connections", in_nest)

    def _read(self, keys: list[str]) -> dict[str, list[Any]]:
        for key in set(keys) - self._keys() if self._parts else ():
            self._refusal()(key)
        columns = {key: self._column(key) for key in keys}
        self._found.is_read[self._positions] = True
        return columns

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Takes a dict, keywords, or a dict for each connection."""
        given = one_of(params, kwargs)

        def general_way() -> None:
            with changing_model():
                self._set_given(given)

        weight: Any = given.get("weight") if type(given) is dict and len(given) == 1 else None
        is_plain = type(weight) in PLAIN_NUMBERS and abs(weight) < 1e18  # A larger int may be refused.
        if is_plain and self._chosen is not None and len(self._chosen) == 1:
            self._found.set_one(self._chosen.item(), float(weight), general_way)
        else:
            general_way()

    def _set_given(self, given: Any) -> None:
        self._require_present()
        links = (
            [each.link for each in self._found.asked]
            if self._chosen is None
            else [link for link, _ in self._parts]
        )
        for synapse in {link.synapse for link in links if link.synapse.aliases}:
            if any(link.synapse.aliases != synapse.aliases for link in links):
                break  # Another model has other names, so only NEST's own will do.
            is_one = isinstance(given, Mapping)
            given = synapse.without_aliases(given) if is_one else list(map(synapse.without_aliases, given))
        if not isinstance(given, Mapping):
            with self._setting(links, list(dict.fromkeys(key for each in given for key in each)), True):
                self._set_each(given)
            return
        values = {key: by_position(value) for key, value in given.items()} if links else {}
        known = [key for key in values if any(link_status.has_key(link, key) for link in links)]
        for key in (key for key in known if isinstance(values[key], str | Mapping)):
            require_entries(key, values[key], len(self))
        if is_listed := any(map(is_sequence, values.values())):
            with partly_done_if(lambda: known):
                self._require_of_all(values)
            for link, _ in self._parts[:1]:  # With a wrong type at its start, a list changes nothing in NEST.
                link.synapse.checked({key: each[:1] for key, each in values.items() if is_sequence(each)})
        with self._setting(links, known, is_listed):
            for key in known:
                self._set(key, values[key])
        for key in values.keys() - known:  # NEST raises only now, and only if no connection has the key.
            link_status.refuse_key(links[0], key)

    @contextmanager
    def _setting(self, links: list[Link], keys: list[str], is_listed: bool) -> Iterator[None]:
        """NEST goes connection by connection and key by key, and keeps a value that breaks a demand."""
        with link_status.all_or_nothing(self._kernel, links):
            with partly_done_if(lambda: is_listed or len(keys) > 1 or "delay" in keys or len(links) > 1):
                yield
            with partly_done_if(lambda: True):
                for link, rows in self._parts_with_values() if keys else ():
                    link_status.check_demands(link, rows, keys)

    def _parts_with_values(self) -> list[tuple[Link, Rows]]:
        """Not those that the program has. What changes of them is checked as it is set."""

        def has_values(link: Link) -> bool:
            return not self._kernel.is_built(link)

        if self._chosen is None:  # The others need not be listed.
            return [part for each in self._found.asked if has_values(each.link) for part in each.parts]
        return [(link, rows) for link, rows in self._parts if has_values(link)]

    def _require_of_all(self, keys: Iterable[str]) -> None:
        """As NEST does where each connection gets values of its own."""
        for (link, _), key in product(self._parts, keys):
            if not link_status.has_key(link, key):
                link_status.refuse_key(link, key)

    def _set_each(self, tables: list[Mapping[str, Any]]) -> None:
        if len(tables) != len(self):
            raise WrongType(f"there are {len(tables)} dicts for {len(self)} connections")
        for key in dict.fromkeys(key for each in tables for key in each):
            own = [at for at, each in enumerate(tables) if key in each]
            values = by_position([tables[at][key] for at in own])
            some = SynapseCollection(self._found, self._positions[own])
            some._require_of_all([key])
            some._set(key, values)

    def _set(self, key: str, value: Any) -> None:
        if not is_sequence(value) and self._chosen is None:
            for each in self._found.asked:
                if not (
                    each.ends
                    and link_status.set_without_list(
                        self._kernel, each.link, each.ends, each.is_whole, key, value
                    )
                ):
                    self._set_parts(each.parts, key, value)
        elif not is_sequence(value):
            self._found.require_known(self._positions, np.zeros(len(self)))
            self._set_parts(self._parts, key, value)
        elif self._parts:
            self._set_list(key, value)

    def _set_parts(self, parts: list[tuple[Link, Rows]], key: str, value: Any) -> None:
        for link, rows in parts:
            if not link_status.has_key(link, key):
                continue
            if isinstance(link, Snapshot):
                raise unsupported(
                    f"setting only some of the more than {MOST_LISTED:,} connections of {link.line}, "
                    "but to one weight after Simulate"
                )
            link_status.set_values(self._kernel, link, rows, key, value)

    def _set_list(self, key: str, value: Any) -> None:
        if len(value) != len(self):
            problem = f"{len(value)} values of {key} for {len(self)} connections"
            raise NESTError(f"there are {problem}") if len(value) < len(self) else unsupported(problem)
        values = np.asarray(value)
        for link, positions, rows in self._by_part():
            self._set_parts([(link, rows)], key, values[positions])
        self._found.require_known(self._positions, np.unique(values, return_inverse=True)[1])

    def _keys(self) -> frozenset[str]:
        return frozenset(key for link, _ in self._parts for key in link_status.keys_of(self._kernel, link))

    def _column(self, key: str) -> list[Any]:
        values = np.full(len(self._positions), None, object)
        if key not in ("source", "target", "synapse_model"):
            self._require_present()
        for link, positions, rows in self._by_part():
            is_stale = isinstance(link, Snapshot) and link.is_stale(self._kernel.is_built(link))
            if is_stale and key not in ("source", "target"):
                raise unsupported(
                    f"reading values of {link.line} that have changed since this GetConnections"
                )
            if key in link_status.keys_of(self._kernel, link):
                values[positions] = link_status.get_values(
                    self._kernel, link, rows, link.synapse.aliases.get(key, key)
                ).tolist()
        return list(values.tolist())


def _table(columns: Mapping[str, list[Any]], is_full: bool) -> str:
    """In NEST's layout."""
    lines: list[list[str]] = []
    for title, values in columns.items():
        width = max([len(title) + 2, *(len(each) for each in set(values) if isinstance(each, str))])
        if len(values) > MOST_PRINTED and not is_full:
            values = [*values[:15], "⋮ ", *values[-15:]]
        cells = [f"{each:#.4g}" if isinstance(each, float) else str(each) for each in values]
        lines.append([f"{title:^{width}}", "-" * width, *(each.rjust(width - (not lines)) for each in cells)])
    return "\n".join(map(" ".join, zip(*lines, strict=True)))


def find_connections(
    kernel: Kernel, sources: Ids | None, targets: Ids | None, model: str | None, label: int | None
) -> SynapseCollection:
    is_source, is_target = is_wanted = np.zeros((2, kernel.nodes.size + 1), bool)
    for mask, ids in zip(is_wanted, (sources, targets), strict=True):
        mask[slice(None) if ids is None else ids] = True
    synapse = None if model is None else kernel.catalog.synapse(model)
    asked, removals = [], kernel.connector.removals
    for link in kernel.connector.links:
        has_label = label is None or link.values.get("synapse_label", -1) == label
        if synapse not in (None, link.synapse) or not np.any(has_label) or removals.is_gone(link):
            continue
        masks = is_source[link.sources], is_target[link.targets]
        if not np.all(has_label):  # Then it is a list, in which no choice of nodes picks the right ones.
            if len(rows := np.flatnonzero(masks[0] & masks[1] & has_label)) > 0:
                asked.append(Asked(kernel, link, None, rows))
            continue
        ends = link.sources[masks[0]], link.targets[masks[1]]
        if link.has_only(ends) and not removals.of(link):
            asked.append(Asked(kernel, link, None))
        elif 0 not in map(len, ends):
            asked.append(Asked(kernel, link, ends))
    settings, links = kernel.settings, len(kernel.connector.links)
    filters = sources is not None, targets is not None
    query = Query(
        *filters,
        settings.values["use_compressed_spikes"],
        settings.step > 0,
        links,
        kernel.passed_step,
        label is not None,
    )
    return SynapseCollection(Found(kernel, asked, query))
