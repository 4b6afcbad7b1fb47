"""What one `Connect` asked for."""

from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.synapses import SynapseRules, is_learning
from .catalog import NestModel
from .nodes import Ids
from .overrides import Overrides
from .pairs import expected_count
from .parameters import Parameter
from .ratio import Ratio
from .seeding import Draws
from .sketch import Sketch


@dataclass(frozen=True)
class Piece:
    """One projection of a rule: the first and last of its sources and of its targets, in the model's ids."""

    sources: tuple[int, int]
    targets: tuple[int, int]
    draws: Draws | None  # If anything about it is random.
    is_whole: bool = False  # Then it has all of its link's neurons, with any gaps between them.


@dataclass(frozen=True)
class Scaling:
    """The weights that a script has set after a Simulate, as a multiple of those that there were."""

    ratio: Ratio
    step: int  # They hold for the spikes after it. Learned weights are multiplied as they were then.
    weights: NDArray[Any] | None  # As the script gave them, if the ratio misses digits that do not count.


def pair_keys(sources: NDArray[Any], targets: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(sources.astype(np.int64) << 32 | targets)


@dataclass(eq=False)
class Link:
    """The program draws the connections of a `rule`. Without one, `sources` and `targets` are pairs."""

    roles: tuple[str, str]  # Of the sources and of the targets.
    sources: Ids
    targets: Ids
    synapse: NestModel
    values: Table  # Each a number, a Parameter with a law, or an array beside the pairs.
    line: str
    call: int  # Which Connect made it.
    pairing: str  # "all_to_all", "one_to_one" or "random", also once it is listed.
    rule: Table | None = None  # The keys of a projection.
    sketch: Sketch | None = None  # If the rule uses positions.
    pieces: list[Piece] = field(default_factory=list)
    gain: Ratio = field(default_factory=Ratio)
    scaling: Scaling | None = None  # The latest.
    overrides: Overrides = ()
    step: int = 0  # At which it was made.

    @property
    def joins_neurons(self) -> bool:
        return self.roles == ("neuron", "neuron")

    @property
    def is_listed(self) -> bool:
        return self.rule is None and not any(isinstance(value, Parameter) for value in self.values.values())

    @property
    def expected(self) -> float:
        """The number of its connections, or their mean if that is random."""
        if self.rule is None:
            return len(self.sources)
        sizes = len(self.sources), len(self.targets)
        return self.sketch.expected if self.sketch else expected_count(self.rule, *sizes)

    @property
    def learns(self) -> bool:
        return is_learning(self.rules.in_file)

    @property
    def receptors(self) -> Any:
        """The receptor_type of all, or an array beside the pairs."""
        return self.values["receptor_type"]

    @property
    def rules(self) -> SynapseRules:
        return self.synapse.as_synapse

    def has_only(self, ends: tuple[Ids, Ids]) -> bool:
        """For some of its present `sources` and `targets`: whether those are all."""
        return (len(ends[0]), len(ends[1])) == (len(self.sources), len(self.targets))

    def rescale_at(self, step: int) -> None:
        """Only with a rescaling, even by 1, may a branch change how far weights of 0 can grow."""
        if self.scaling is None or self.scaling.step < step:
            self.scaling = Scaling(Ratio(), step, None)

    def may_go_by_source(self, wiring: str | None) -> bool:
        is_drawn = self.rule is not None and self.pairing == "random"
        return wiring == "by-source" and is_drawn and self.rules.model == "static_synapse"

    def check_signs(self, rows: Any, weights: Any) -> None:
        """NEST does so where a connection has its own Wmax."""
        if (bound := self.values.get("Wmax")) is not None:
            values = {"weight": weights, "Wmax": bound[rows] if np.ndim(bound) else bound}
            self.synapse.check_demands(["weight"], values.get)

    def value(self, key: str) -> Any:
        return (self.synapse.defaults if key in self.rules.common else self.values)[key]

    def file_value(self, key: str, piece: int | None = None) -> Any:
        """A value with draws of its own has taken a stream for each piece."""
        value = self.value(key)
        if not (isinstance(value, Parameter) and value.law):
            return value
        draws = value.law.draws
        if draws and piece is not None:
            draws = replace(draws, stream=draws.stream + piece, first_id=self.pieces[piece].targets[0])
        return replace(value.law, draws=draws).file_value()

    def column(self, key: str) -> NDArray[Any]:
        """For a link without a rule. It must not be changed."""
        value = self.value(key)
        is_column = type(value) is np.ndarray and value.shape == self.sources.shape
        return value if is_column else np.broadcast_to(value, len(self.sources))

    def weights_now(self, listed: "Link") -> NDArray[Any]:
        """Those of its list, with what the script has set since the first Simulate."""
        weights, scaling = listed.column("weight"), self.scaling
        if scaling:
            weights = scaling.ratio.times(weights) if scaling.weights is None else scaling.weights
        weights = np.array(weights) if self.overrides else weights
        for each in self.overrides:
            weights[each.among(listed.sources, listed.targets)] = each.weight
        return weights

    def only(self, kept: Any) -> "Link":
        """Some of the connections of a link without a rule."""
        values = {
            key: each[kept] if isinstance(each, np.ndarray) else each for key, each in self.values.items()
        }
        return replace(self, sources=self.sources[kept], targets=self.targets[kept], values=values)

    def extremes(self, key: str) -> tuple[float, float]:
        value = self.values[key]
        if isinstance(value, Parameter) and value.law:
            return value.law.extremes()
        return float(np.min(value)), float(np.max(value))


@dataclass(frozen=True)
class Part:
    """Those of a link's connections that have one kind and one receptor_type."""

    link: Link
    rows: Any  # Their positions, or a slice of all.
    receptor: int | None
