"""Reads and sets the learned weights of a live simulation, at a cost that follows their number."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from .description import Description
from .dopamine import check_new_weights, check_present_weights
from .errors import unsupported
from .links import Link, Part, pair_keys
from .listing import Listing, Snapshot
from .live import LiveRun
from .messages import (
    LEARNED,
    OWN_TRACE,
    READ_OWN_TRACES,
    READ_WEIGHTS,
    TRACE,
    Request,
    choice,
    read_traces,
    set_weights,
)
from .nodes import Ids, Nodes
from .removals import Removals, are_left
from .settings import Settings
from .single_learned import SingleLearned
from .value_sections import turns_of


@dataclass(eq=False, kw_only=True)
class Excerpt(Link):
    """All of a rule's connections from some sources onto some targets."""

    whole: Link


def whole_of(link: Link) -> Link:
    return link.whole if isinstance(link, Excerpt) else link


class LearnedWeights:
    """The program knows a synapse by its type, source and target, and by its *turn* among those alike."""

    def __init__(
        self,
        run: LiveRun,
        description: Description,
        listing: Listing,
        nodes: Nodes,
        removals: Removals,
        settings: Settings,
    ) -> None:
        self._run = run
        self._description = description
        self._listing = listing
        self._nodes = nodes
        self._removals = removals
        self._settings = settings
        self._places: WeakKeyDictionary[Link, NDArray[Any]] = WeakKeyDictionary()
        self._rivals: dict[Link, dict[int, list[Part]]] = {}
        self._set_links: set[Link] = set()
        self._pending: list[Request] = []
        self.singles = SingleLearned(self._set_at_once)

    def _set_at_once(self, link: Link, rows: NDArray[Any], weights: NDArray[Any]) -> None:
        with self.setting():
            self.set(link, rows, weights)

    def gives_back_weights(self, link: Link) -> bool:
        """Whether they are read just as they were set, and all pass the same checks."""
        is_plain = not (link.rules.is_modulated or link.synapse.rules.definition)
        return is_plain and len(self._rivals_of(whole_of(link))) == 1

    def were_set(self, link: Link) -> bool:
        return whole_of(link) in self._set_links

    def excerpt(self, link: Link, sources: Ids, targets: Ids) -> Excerpt | None:
        """None if only the link's whole list tells its synapses from those of others."""
        if (chosen := self._own_choice(link, sources, targets)) is None:
            return None
        found = self._read(chosen)
        sources, targets = (
            self._nodes.nest_ids(found[key].astype(int) + 1).astype(np.int32) for key in ("source", "target")
        )
        values = link.values | {"weight": found["weight"], "delay": self._settings.delay_ms(found["delay"])}
        listed = replace(link, sources=sources, targets=targets, values=values, rule=None, pieces=[])
        return Excerpt(**vars(listed), whole=link)

    def places(self, link: Link, rows: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(self._places_of(link)[:, rows])

    def get(self, link: Link, rows: NDArray[Any]) -> NDArray[Any]:
        check_present_weights("reading", link, self._nodes, self._settings)
        weights = np.empty(len(rows))
        for own, _, found, at in self._find(link, rows):
            weights[own] = found["weight"][at]
        return weights

    def traces(self, link: Link, rows: NDArray[Any]) -> NDArray[Any]:
        """Their own, or else those of the rows' sources. The link need not learn."""
        whole = link.whole if isinstance(link, Snapshot) else whole_of(link)
        sources, types = self._listing.listed(link).sources[rows], list(self._rivals_of(whole))
        type_of = np.full(len(rows), types[0]) if len(types) == 1 else self._places_of(link)[0, rows]
        traces = np.empty(len(rows), TRACE)
        if self._has_own_traces(whole):
            if isinstance(link, Snapshot):
                raise unsupported(
                    f"reading the state of {whole.line}, whose connections differ in their parameters"
                )
            for own, _, found, at in self._find(link, rows, READ_OWN_TRACES):
                traces[own] = found["trace"][at]
            return traces
        for synapse_type in np.unique(type_of).tolist():
            distinct, at = np.unique(sources[own := type_of == synapse_type], return_inverse=True)
            reply = self._run.read(read_traces(self._nodes.model_ids(distinct), synapse_type))
            traces[own] = np.frombuffer(reply, TRACE)[at]
        return traces

    def _has_own_traces(self, link: Link) -> bool:
        assert self._description.wiring is not None
        own = (each for each in self._description.wiring.values.values() if each.has_own_traces)
        return any(part.link is link for each in own for part in each.parts)

    @contextmanager
    def setting(self) -> Iterator[None]:
        """What is set within the block acts at its end, unless it raises."""
        set_before = self._set_links.copy()
        try:
            yield
            if self._pending:
                self._run.change(self._pending)
        except BaseException:
            self._set_links = set_before
            raise
        finally:
            self._pending = []

    def set(self, link: Link, rows: NDArray[Any] | None, weights: Any) -> None:
        """A number, or an array beside the rows. None stands for all rows."""
        sizes = np.abs(weights)
        if not np.all(sizes <= np.finfo(np.float32).max):
            raise unsupported(f"weights of {link.synapse.name} that are too large for float32")
        if np.any(sizes != weights) and "Wmax" not in link.synapse.rules.carried:
            raise unsupported(f"weights of {link.synapse.name} that are negative")
        link.check_signs(slice(None) if rows is None else rows, weights)
        check_new_weights(link, weights)
        check_present_weights("setting", link, self._nodes, self._settings)
        self._set_links.add(whole_of(link))
        if (
            rows is None
            and np.ndim(weights) == 0
            and (chosen := self._own_choice(link, link.sources, link.targets))
        ):
            self._pending.append(set_weights(chosen, np.empty(0, LEARNED), weights))
            return
        rows = np.arange(len(self._listing.listed(link).sources)) if rows is None else rows
        for own, chosen, found, at in self._find(link, rows):
            found["weight"] = np.nan
            found["weight"][at] = np.broadcast_to(weights, len(rows))[own]
            pairs = pair_keys(found["source"], found["target"])
            self._pending.append(
                set_weights(chosen, found if len(at) == len(found) else found[np.isin(pairs, pairs[at])])
            )

    def _read(self, chosen: bytes, verb: int = READ_WEIGHTS) -> NDArray[Any]:
        self.singles.send()
        kind = LEARNED if verb == READ_WEIGHTS else OWN_TRACE
        return np.frombuffer(self._run.read(Request(verb, chosen)), kind)

    def _choice(self, synapse_type: int, sources: Ids, targets: Ids) -> bytes:
        return choice(
            synapse_type, *(self._nodes.model_ids(self._nodes.present(each)) for each in (sources, targets))
        )

    def _own_choice(self, link: Link, sources: Ids, targets: Ids) -> bytes | None:
        """Of a rule's synapses and no others, if there is one."""
        for synapse_type, parts in self._rivals_of(link).items() if link.rule else ():
            if len(parts) == 1:
                return self._choice(synapse_type, sources, targets)
        return None

    def _find(
        self, link: Link, rows: NDArray[Any], verb: int = READ_WEIGHTS
    ) -> Iterator[tuple[Any, bytes, NDArray[Any], NDArray[Any]]]:
        """For each type: a mask of the rows, a choice that covers them, its synapses, the rows' places."""
        listed, (types, turns) = self._listing.listed(link), self._places_of(link)[:, rows]
        for synapse_type in self._rivals_of(whole_of(link)):
            if (own := types == synapse_type).any():
                ends = listed.sources[rows[own]], listed.targets[rows[own]]
                found = self._read(chosen := self._choice(synapse_type, *ends), verb)
                pairs = pair_keys(*(self._nodes.model_ids(each) - 1 for each in ends))
                yield (
                    own,
                    chosen,
                    found,
                    pair_keys(found["source"], found["target"]).searchsorted(pairs) + turns[own],
                )

    def _places_of(self, link: Link) -> NDArray[Any]:
        """The types and the turns of its rows."""
        if link not in self._places:
            places = np.empty((2, len(self._listing.listed(link).sources)), np.int32)
            for synapse_type, rivals in self._rivals_of(whole_of(link)).items():
                parts = [Part(link, slice(None), 0)] if isinstance(link, Excerpt) else rivals
                for part, turns in zip(parts, self._turns_in(parts), strict=True):
                    if part.link is link:
                        places[0, part.rows], places[1, part.rows] = synapse_type, turns
            self._places[link] = places
        return self._places[link]

    def _turns_in(self, parts: list[Part]) -> list[NDArray[Any]]:
        links = [self._listing.listed(part.link) for part in parts]
        ends = [
            (link.sources[part.rows], link.targets[part.rows])
            for link, part in zip(links, parts, strict=True)
        ]
        each = [  # A later link of the same type may join a pair again that was removed.
            np.where(are_left(self._removals.of(part.link), *own), pair_keys(*own), -1)
            for own, part in zip(ends, parts, strict=True)
        ]
        return np.split(turns_of(np.concatenate(each)), np.cumsum(list(map(len, each)))[:-1])

    def _rivals_of(self, link: Link) -> dict[int, list[Part]]:
        """For each of its types: its parts and those that may join the same pairs, in the program's order."""
        if link not in self._rivals:
            assert self._description.wiring is not None
            is_source, is_target = np.zeros((2, self._nodes.size + 1), bool)
            is_source[link.sources] = is_target[link.targets] = True
            self._rivals[link] = {
                number: [
                    part
                    for part in sorted(parts, key=lambda part: part.receptor or 0)
                    if is_source[part.link.sources].any() and is_target[part.link.targets].any()
                ]
                for number, parts in enumerate(self._description.wiring.declared_parts(), 1)
                if any(part.link is link for part in parts)
            }
        return self._rivals[link]
