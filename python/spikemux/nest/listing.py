"""Lists the connections of a link, as the program draws them."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np

from ..interrupts import temporary_folder
from ..model import Model, Table, save_temporary
from ..program import call
from .connect import MOST_LISTED
from .drawn_rows import drawn_rows
from .drawn_values import drawn_values
from .errors import unsupported
from .links import Link
from .nodes import Ids, Nodes
from .parameters import Parameter
from .patience import patient
from .receptors import is_ignored
from .removals import NO_CUTS, Cut, Cuts, Removals, are_left
from .rule_projections import projection_of
from .settings import Settings


@dataclass(frozen=True)
class Census:
    connections: int
    delay_steps: tuple[int, int] | None = None  # The shortest and the longest, if there is any.


@dataclass(eq=False, kw_only=True)
class Snapshot(Link):
    """Some connections of a rule that is too large to be listed, as they were when the script asked."""

    whole: Link
    values_then: Table

    def is_stale(self, has_simulated: bool) -> bool:
        return self.whole.values is not self.values_then or (self.learns and has_simulated)


class Listing:
    def __init__(self, nodes: Nodes, removals: Removals, settings: Settings) -> None:
        self._nodes = nodes
        self._removals = removals
        self._settings = settings
        self._drawn: dict[Link, Link] = {}
        self._counted: dict[Link, Census] = {}
        self._totals: dict[frozenset[Link], int] = {}  # Of rules that were counted together.
        self._left: dict[Link, tuple[Cuts, int]] = {}  # What these cuts leave of a rule too large to list.

    def listed(self, link: Link) -> Link:
        """The link itself if the program draws nothing of it, or else a copy with what it draws."""
        self._note_use(link)
        return self.listed_for_bounds(link)

    def _note_use(self, link: Link) -> None:
        has_draws = link.rule is not None and link.pairing == "random"
        is_random = any(isinstance(each, Parameter) and each.is_random for each in link.values.values())
        if has_draws or is_random:
            self._settings.listed_draws.note()

    def listed_for_bounds(self, link: Link) -> Link:
        """The same, where the script does not get to see it."""
        if link not in self._drawn and not link.is_listed:
            self._drawn[link] = (
                self._draw_values(link) if link.rule is None else self._draw(link, link.sources, link.targets)
            )
        return self._drawn.get(link, link)

    def known(self, link: Link) -> Link | None:
        """The same, if nothing must be drawn for it."""
        return self._drawn.get(link, link if link.is_listed else None)

    def snapshot(self, link: Link, sources: Ids, targets: Ids) -> Snapshot | None:
        """None if the link can be listed whole, or has learned."""
        if (
            link.rule is None
            or link.expected <= MOST_LISTED
            or (link.learns and self._settings.step > link.step)
        ):
            return None
        self._note_use(link)
        return Snapshot(**vars(self._draw(link, sources, targets)), whole=link, values_then=link.values)

    def forget(self, link: Link) -> None:
        """After its values have changed."""
        self._drawn.pop(link, None)
        self._counted.pop(link, None)
        self._totals = {links: total for links, total in self._totals.items() if link not in links}

    def census(self, link: Link) -> Census:
        """Of a rule. The program keeps none of its connections, so there may be any number."""
        if link not in self._counted:
            self._counted[link] = self._census_of([link])
        return self._counted[link]

    def total(self, links: Iterable[Link]) -> int:
        """Their connections that are left. The program draws the rules together, and positions only once."""
        left, total = dict.fromkeys(links), 0
        for link in [each for each in left if each in self._removals.by_link]:
            del left[link]
            if not self._removals.is_gone(link):
                total += self._count_left(link)
        if any(map(has_random_count, left)):
            self._settings.listed_draws.note()
        for counted, connections in self._totals.items():
            if counted <= left.keys():
                total += connections
                for link in counted:
                    del left[link]
        unknown: dict[bool, list[Link]] = {}
        for link in left:
            if has_random_count(link) and link not in self._drawn and link not in self._counted:
                unknown.setdefault(_is_static(link), []).append(link)
            else:
                total += self.count(link)
        for alike in unknown.values():
            census = self.census(alike[0]) if len(alike) == 1 else self._census_of(alike)
            total += self._totals.setdefault(frozenset(alike), census.connections)
        return int(total)

    def _count_left(self, link: Link) -> int:
        cuts = self._removals.of(link)
        if link.rule is None or link.expected <= MOST_LISTED:
            listed = self.listed(link)
            return int(np.count_nonzero(are_left(cuts, listed.sources, listed.targets)))
        self._note_use(link)
        if link not in self._left or self._left[link][0] is not cuts:
            self._left[link] = cuts, self._census_of([link], cuts).connections
        return self._left[link][1]

    @patient
    def _census_of(self, links: list[Link], cuts: Cuts = NO_CUTS) -> Census:
        model, ids = self._model_of(links), self._nodes.model_ids
        without = [Cut(each.form, ids(each.sources), ids(each.targets)).table for each in cuts.each]
        for projection in model.document["projection"]:
            projection["without"] = without or None
        with temporary_folder() as folder:
            return Census(**json.loads(call("census", save_temporary(model, folder))))

    def count(self, link: Link) -> int:
        link = self._drawn.get(link, link)
        if link.rule is None:
            return len(link.sources)
        name, expected = link.rule["rule"], link.expected
        if has_random_count(link):
            return self.census(link).connections
        if not link.rule["allow_autapses"] and name == "all_to_all":
            expected -= len(np.intersect1d(link.sources, link.targets))
        if not link.rule["allow_autapses"] and name == "one_to_one":
            expected -= np.count_nonzero(link.sources == link.targets)
        return round(expected)

    def _draw_values(self, link: Link) -> Link:
        """Of generators, whose targets ascend."""
        ids = self._nodes.model_ids(link.targets)
        drawn = {
            key: drawn_values(value, int(ids[-1] - ids[0]) + 1, self._settings)[ids - ids[0]]
            for key, value in link.values.items()
            if isinstance(value, Parameter)
        }
        return replace(link, values=link.values | drawn)

    def _model_of(self, links: list[Link]) -> Model:
        """All of them are static, or none. Each piece names its draws, so it needs no other link."""
        model = Model(0, step_ms=self._settings.file_ms(1), seed=self._settings.model_seed())
        model.document["simulation"]["from_script"] = True
        if _is_static(links[0]):  # Others stand as static ones here, and go by target.
            model.document["simulation"]["wiring"] = self._settings.wiring
        ends = (ids for link in links if link.sketch for ids in (link.sources, link.targets))
        layers = {self._nodes.creation_of(int(ids[0])).layer for ids in ends}
        for each in self._nodes.populations:
            positions = each.layer.keys if each.layer and each.layer in layers else None
            model.add_population(each.name, each.size, each.model.in_file, positions=positions)
        model.document["projection"] = [
            # These populations have the default ports.
            projection_of(link, piece, self._nodes)
            | {
                "receptor_type": 0
                if is_ignored(link, link.receptors, self._nodes)
                else min(link.receptors, 1)
            }
            for link in links
            for piece in range(len(link.pieces))
        ]
        return model

    def _draw(self, link: Link, sources: Ids, targets: Ids) -> Link:
        if link.expected * len(sources) / len(link.sources) * len(targets) / len(link.targets) > MOST_LISTED:
            raise unsupported(f"listing the more than {MOST_LISTED:,} connections of {link.line}")
        if link.sketch:
            link.sketch.note_listed()
        rows = drawn_rows(self._model_of([link]), *map(self._nodes.model_ids, (sources, targets)))
        sources, targets = (self._nodes.nest_ids(rows[key]).astype(np.int32) for key in ("source", "target"))
        values = {
            key: rows[key] if isinstance(value, Parameter) else value for key, value in link.values.items()
        }
        weight = link.values.get("weight")
        if (
            link.sketch and isinstance(weight, Parameter) and not weight.is_random
        ):  # With all digits, like a number.
            values["weight"] = weight.draw_at(self._settings.rng, link.sketch.places(sources, targets))
        return replace(link, sources=sources, targets=targets, values=values, rule=None, pieces=[])


def has_random_count(link: Link) -> bool:
    return link.rule is not None and link.rule["rule"] in ("pairwise_bernoulli", "pairwise_poisson")


def _is_static(link: Link) -> bool:
    return link.rules.model == "static_synapse"
