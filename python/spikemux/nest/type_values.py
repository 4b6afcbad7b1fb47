"""The parameters of one synapse type's connections, also after a script has set some of them."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .errors import script_line, unsupported
from .links import Link, Part, pair_keys
from .listing import Listing
from .nodes import Ids
from .parameter_sets import Params, may_be_individual
from .removals import Removals, are_left
from .value_sections import Section, compacted, size_of, turns_of

SMALL_SIZE = 10_000  # Of a key's sections, in rows.


@dataclass(frozen=True)
class Setting:
    """A new value for a part's `rows`, or else for all its connections between the `ends`."""

    part: int
    link: Link  # Whose rows those are: the part's own, or an excerpt of that.
    rows: NDArray[Any] | None
    ends: tuple[Ids, Ids] | None  # None, like `rows`, for the whole part.
    value: Any  # A number, or an array beside the rows.


@dataclass(frozen=True)
class State:
    params: dict[str, float]
    sections: tuple[Section, ...] = ()
    # For each key that was set or differs: the parts without the type's value, with their one value or None.
    odd: dict[str, dict[int, float | None]] = field(default_factory=dict)


class TypeValues:
    """What holds for all its synapses goes into the type. Only the rest needs sections, which are slower."""

    def __init__(
        self, name: str, parts: list[Part], params: Params, is_crowd: bool, removals: Removals
    ) -> None:
        self.parts = parts
        self.state = State(dict(params))
        self._name = name
        self._removals = removals
        self._rules = parts[0].link.rules
        self._turns: WeakKeyDictionary[Link, dict[int, NDArray[Any]]] = WeakKeyDictionary()
        self._told: set[Section] = set()  # The program may have these, so they cannot grow.
        self._compact_sizes: dict[str, int] = {}  # By key, when its sections were last compacted.
        self._own_traces: set[str] = set()  # It has had these keys, and so may keep a trace for each synapse.
        if is_crowd:
            self._add_first_sections()

    @property
    def has_own_traces(self) -> bool:
        return bool(self._own_traces)

    def keys(self) -> Table:
        """Of the type's section."""
        keys = {key for section in self.state.sections for key in section.values}
        learns, state = self.parts[0].link.learns, self._rules.state
        self._own_traces |= {key for key in keys if not learns or key in state or key.startswith("tau")}
        return {"params": dict(self.state.params), "individual": sorted(keys | self._own_traces) or None}

    def tables(self) -> list[Table]:
        self._told = set(self.state.sections)
        return [section.table for section in self.state.sections]

    def largest(self, key: str) -> float:
        own = (np.max(each.values[key]) for each in self.state.sections if key in each.values)
        return max(self.state.params.get(key, 0.0), *own, 0.0)

    def get(self, listing: Listing, part: int, link: Link, rows: NDArray[Any], key: str) -> NDArray[Any]:
        if (one := self._one_value(key, part)) is not None:
            return np.full(len(rows), one)
        listed, values = listing.listed(link), np.full(len(rows), self.state.params[key])
        receptor = self.parts[part].receptor or None
        sections = [each for each in self.state.sections if key in each.values and each.receptor == receptor]
        needs_turns = any(each.turns is not None for each in sections)
        turns = self._turns_in(listing, part, link)[rows] if needs_turns else None
        for section in sections:
            section.put(key, listed.sources[rows], listed.targets[rows], turns, values)
        return values

    def set(self, listing: Listing, key: str, settings: list[Setting]) -> None:
        """All that one call gives the type's connections for this key."""
        state = self.state
        if key == "Wmax" and any(np.any(each.value * np.sign(state.params[key]) <= 0) for each in settings):
            raise unsupported("a Wmax of 0 or of another sign after Simulate")
        settings = [each for each in settings if not _is_just(each.value, self._one_value(key, each.part))]
        odd = state.odd.get(key, {}) | {
            each.part: each.value if each.rows is None and each.ends is None else None for each in settings
        }
        odd = {part: value for part, value in odd.items() if value != state.params[key]}
        values = set(odd.values()) | ({state.params[key]} if len(odd) < len(self.parts) else set())
        if len(values) == 1 and (value := values.pop()) is not None:
            sections = (section.without(key) for section in state.sections)
            kept = tuple(section for section in sections if section.values)
            self.state = State(state.params | {key: value}, kept, state.odd | {key: {}})
            return
        if not may_be_individual(self._rules, key):
            raise unsupported(f"a new {key} for only some connections of {self._name} after Simulate")
        if key == "Wmax" and self.parts[0].link.synapse.normalization:
            raise unsupported(f"normalizing {self._name} while its connections differ in their Wmax")
        added = list(state.sections)
        for section in self._sections_for(listing, key, settings):
            at = next((at for at in reversed(range(len(added))) if key in added[at].values), None)
            if at is not None and added[at] not in self._told and (both := added[at].joined(section)):
                added[at] = both
            else:
                added.append(section)
        size = size_of(added, key)
        if size > 2 * self._compact_sizes.setdefault(key, size) + SMALL_SIZE:  # So a loop does not grow.
            added = compacted(added, key)
            self._compact_sizes[key] = size_of(added, key)
        self.state = replace(state, sections=tuple(added), odd=state.odd | {key: odd})

    def _one_value(self, key: str, part: int) -> float | None:
        return self.state.odd.get(key, {}).get(part, self.state.params[key])

    def _sections_for(self, listing: Listing, key: str, settings: list[Setting]) -> Iterator[Section]:
        """The program cannot tell links apart, so a block serves only if it means all synapses within it."""
        blocks, line = {each.part: each for each in settings if each.rows is None}, script_line()
        for each in settings:
            part, rows = self.parts[each.part], each.rows
            head = self._name, line, part.receptor or None
            ends = each.ends or self._ends(each.part)
            is_single = part.link.rule is None and len(ends[0]) == 1  # Lists can be joined, and blocks not.
            if rows is None and not is_single and self._holds_for_all(each, ends, blocks):
                yield Section(*head, np.unique(ends[0]), np.unique(ends[1]), None, {key: each.value})
                continue
            listed = listing.listed(each.link)
            if rows is None:
                rows = np.arange(len(listed.sources))[part.rows]
                rows = rows[np.isin(listed.sources[rows], ends[0]) & np.isin(listed.targets[rows], ends[1])]
                rows = np.asarray(rows[self._are_left(listed, each.link, rows)])
            if len(rows) > 0:
                turns = self._turns_in(listing, each.part, each.link)[rows]
                values = {key: np.array(np.broadcast_to(each.value, len(rows)), float)}
                yield Section(*head, listed.sources[rows], listed.targets[rows], turns, values)

    def _are_left(self, listed: Link, link: Link, rows: Any) -> NDArray[Any]:
        """Removed connections take no turn, and a later link may have joined their pairs again."""
        return are_left(self._removals.of(link), listed.sources[rows], listed.targets[rows])

    def _holds_for_all(self, block: Setting, ends: tuple[Ids, Ids], blocks: dict[int, Setting]) -> bool:
        """Whether the call gives its value also to all that other parts have between these ends."""
        for rival in self._rivals(block.part, *ends):
            if (other := blocks.get(rival)) is None or other.value != block.value:
                return False
            for own, present, chosen in zip(ends, self._ends(rival), other.ends or (), strict=False):
                if not np.isin(present[np.isin(present, own)], chosen).all():
                    return False
        return True

    def _ends(self, part: int) -> tuple[Ids, Ids]:
        own = self.parts[part]
        return own.link.sources[own.rows], own.link.targets[own.rows]

    @cached_property
    def _spans(self) -> NDArray[Any]:
        """By part: its receptor_type, and the lowest and highest of its sources and targets."""
        ends = map(self._ends, range(len(self.parts)))
        spans = [[bound(ids) for ids in each for bound in (np.min, np.max)] for each in ends]
        return np.column_stack([[each.receptor or 0 for each in self.parts], spans]).T

    def _rivals(self, part: int, sources: Ids, targets: Ids) -> list[int]:
        """The other parts with its receptor_type that may have connections between these."""
        receptors, low_source, high_source, low_target, high_target = self._spans
        is_near = (receptors == receptors[part]) & (np.arange(len(self.parts)) != part)
        is_near &= (low_source <= sources.max()) & (high_source >= sources.min())
        is_near &= (low_target <= targets.max()) & (high_target >= targets.min())
        return [
            other
            for other in np.flatnonzero(is_near).tolist()
            if all(np.isin(*each).any() for each in zip(self._ends(other), (sources, targets), strict=True))
        ]

    def _turns_in(self, listing: Listing, part: int, link: Link) -> NDArray[Any]:
        """Beside the link's rows. Only those of the part mean anything."""
        known = self._turns.setdefault(link, {})
        if part not in known:
            earlier = [self.parts[other] for other in self._rivals(part, *self._ends(part)) if other < part]
            pairs = []
            for each in [*earlier, replace(self.parts[part], link=link)]:
                listed = listing.listed(each.link)
                keys = pair_keys(listed.sources[each.rows], listed.targets[each.rows])
                pairs.append(np.where(self._are_left(listed, each.link, each.rows), keys, -1))
            turns = known[part] = np.zeros(len(listed.sources), np.int32)
            turns[self.parts[part].rows] = turns_of(np.concatenate(pairs))[sum(map(len, pairs[:-1])) :]
        return known[part]

    def _add_first_sections(self) -> None:
        """Initial values get sections of their own, since those can never change."""
        params, line = self.state.params, self.parts[0].link.line
        sections = []
        odd: dict[str, dict[int, float | None]] = {}
        for receptor in dict.fromkeys(part.receptor or None for part in self.parts):
            own = [part for part in self.parts if (part.receptor or None) == receptor]
            left = np.concatenate([self._are_left(part.link, part.link, part.rows) for part in own])
            sources = np.concatenate([part.link.sources[part.rows] for part in own])[left]
            targets = np.concatenate([part.link.targets[part.rows] for part in own])[left]
            head = self._name, line, receptor, sources, targets, turns_of(pair_keys(sources, targets))
            columns = {
                key: np.concatenate([each.link.column(key)[each.rows] for each in own])[left]
                for key in params
            }
            columns = {
                key: each.astype(float) for key, each in columns.items() if np.any(each != params[key])
            }
            for is_initial in (True, False):
                values = {
                    key: each for key, each in columns.items() if (key in self._rules.state) == is_initial
                }
                sections += [Section(*head, values)] if values else []
            odd |= {key: dict.fromkeys(range(len(self.parts))) for key in columns}
        self.state = State(params, tuple(sections), odd)


def _is_just(given: Any, value: float | None) -> bool:
    return value is not None and bool(np.all(given == value))
