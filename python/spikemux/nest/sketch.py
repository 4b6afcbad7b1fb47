"""Asks the program about a `Connect` that uses positions. Only the program knows masks."""

import json
from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np

from ..errors import InputError
from ..interrupts import temporary_folder
from ..model import Model, Table, save_temporary
from ..program import stream
from .drawn_rows import drawn_rows
from .errors import as_mistakes, unsupported, without_place
from .laws import Law
from .layers import Layer
from .math import max as at_least
from .math import min as at_most
from .nodes import Ids
from .pairs import RULES, rule_keys, shape_of
from .parameters import Parameter
from .patience import patient
from .pieces import scattered
from .places import Places
from .questions import answer_to
from .seeding import Draws

FEW_PAIRS = 100_000  # More are read as they come, and not held twice.
LARGEST_ODDS = 1e30  # For a `p` that only counts beside those of other pairs.


class Sketch:
    """A model of the two layers alone, in which parrots stand for the nodes, also for devices.

    A projection with the same rule and `draws` has the same pairs in any other model.
    """

    def __init__(
        self,
        layers: tuple[Layer, Layer],
        ids: tuple[Ids, Ids],
        rule: Table,
        draws: Draws,
        simulation: Table,
        expected: float | None = None,
    ) -> None:
        """A rule without a kernel may come with its `expected` connections, which saves a question."""
        self.rule = rule
        self.draws = draws
        self._layers = layers
        self._ids = ids
        self._simulation = simulation
        before_targets = 0 if layers[0] is layers[1] else layers[0].size
        self._shifts = 1 - layers[0].first_node, 1 + before_targets - layers[1].first_node
        self._ends = ids[0] + self._shifts[0], ids[1] + self._shifts[1]  # In this model.
        self.expected = self._settle_rule() if expected is None else expected

    def _settle_rule(self) -> float:
        """Returns the expected number of connections. A `p` with a pole, such as 1 / distance, is cut off."""
        if (outline := self.outline()) is None:
            kernel = "p" if "p" in self.rule else str(RULES[self.rule["rule"]])
            value = self.rule.get(kernel)
            with as_mistakes():
                self._census({kernel: 1} if isinstance(value, Parameter) else {}, "--outline")
            if kernel == "p":
                most = 1 if self.rule["rule"] == "pairwise_bernoulli" else LARGEST_ODDS
                self.rule = self.rule | {"p": at_least(at_most(self.rule["p"], most), 0)}
            try:
                outline = self._census({}, "--outline")
            except InputError as error:
                raise unsupported(f"this {kernel}: {without_place(error)}") from None
        shape = shape_of(self.rule, *map(len, self._ids))
        return float(outline["connections"] if shape is None else np.prod(shape))

    def outline(self, **values: Any) -> Table | None:
        """Its expected `connections` and the bounds of its `delay_steps`. None if the program refuses it."""
        known, key = self._layers[0].outlines, (self._layers[1], repr(self._projection(values)))
        if key not in known:
            try:
                known[key] = self._census(values, "--outline")
            except InputError:
                known[key] = None
        return known[key]

    def delay_law(self, text: str) -> Law | None:
        steps = (self.outline(delay=text) or {}).get("delay_steps")
        if steps is None:
            return None
        low, high = (each * self._simulation["step_ms"] for each in steps)
        return Law("expression", low=low, high=high, text=text)

    def count(self) -> int:
        """Only drawing shows whether each node has enough partners within its mask."""
        with as_mistakes():
            return int(self._census({})["connections"])

    @property
    def is_random(self) -> bool:
        """Whether another seed may give other pairs of the same positions."""
        p = self.rule.get("p")
        return self.rule["rule"] != "pairwise_bernoulli" or isinstance(p, Parameter) or p != 1

    def note_listed(self) -> None:
        for layer in self._layers:
            layer.is_read = True

    @cached_property
    def pairs(self) -> tuple[Ids, Ids]:
        self.note_listed()
        with as_mistakes():
            rows = drawn_rows(
                self._model({}), *self._ends, ask=answer_to if self.expected <= FEW_PAIRS else stream
            )
        sources, targets = rows["source"] - self._shifts[0], rows["target"] - self._shifts[1]
        return sources.astype(np.int32), targets.astype(np.int32)

    def sample(self, connections: int) -> Places:
        """Of at most about so many. It thins out only the nodes that choose their partners."""
        every = int(self.expected // connections) + 1
        sources, targets = self._ids
        ids = (sources[::every], targets) if "outdegree" in self.rule else (sources, targets[::every])
        return self.places(*Sketch(self._layers, ids, self.rule, self.draws, self._simulation).pairs)

    def places(self, sources: Ids, targets: Ids) -> Places:
        """Of some pairs. The edges are those of the layer in which the mask looks for partners."""
        source, target = self._layers
        in_targets = self.rule["rule"] in ("pairwise_bernoulli", "fixed_outdegree")
        pool = target if in_targets and not self.rule.get("use_on_source") else source
        if "mask" not in self.rule:
            return pool.between(source.points(sources), target.points(targets))
        if "outdegree" in self.rule:
            return pool.between(source.points(sources), pool.folded(target, targets))
        return pool.between(pool.folded(source, sources), target.points(targets))

    @patient
    def _census(self, keys: Table, *options: str) -> Table:
        with temporary_folder() as folder:
            file = save_temporary(self._model(keys), folder)
            with answer_to("census", file, *options) as output:
                return dict(json.load(output))

    def _projection(self, keys: Table) -> Table:
        sources, targets = self._ends
        return {"source": scattered(sources), "target": scattered(targets)} | rule_keys(self.rule) | keys

    def _model(self, keys: Table) -> Model:
        model = Model(0, **self._simulation)
        model.document["simulation"]["from_script"] = True
        for name, layer in zip(("sources", "targets"), dict.fromkeys(self._layers), strict=False):
            model.add_population(name, layer.size, "parrot_neuron", positions=layer.keys)
        draws = replace(self.draws, first_id=int(self._ends[1][0]))
        model.document["projection"] = [self._projection(keys) | {"draws": draws.table()}]
        return model
