"""What sets realistic models apart: the suite's own shapes, and ones that are drawn from a seed."""

import math
import random
from dataclasses import dataclass, replace
from typing import Literal


@dataclass(frozen=True)
class Shape:
    """Areas on a ring, each a balanced network in which four neurons of five are excitatory."""

    neurons: int = 60_000
    indegree: int = 5_000
    rate_hz: float = 6.0
    neuron_model: str = "iaf_psc_exp"
    weights: Literal["constant", "normal", "lognormal"] = "normal"
    log_spread: float = 1.0  # of lognormal weights
    delays_ms: tuple[float, float] = (1.5, 4.5)
    plasticity: Literal["static", "stdp", "tsodyks"] = "static"
    plastic_targets: str = "E"  # the kinds of neuron whose excitatory inputs are plastic
    areas: int = 1
    neighbours: int = 0  # so many other areas give each one 30% of its inputs, over longer delays
    busy_areas: int = 0  # if any, the others have a fiftieth of the rate
    hub_fan_out: float = 0.0  # if not 0, one neuron in 500 has this many times the others' targets
    bursts: bool = False  # five times a second, a quarter of the neurons are made to fire together
    sampled_neurons: int = 0  # of each area, whose potentials are recorded every millisecond
    varied_neurons: bool = False  # each has its own time constant

    def scaled(self, factor: float) -> "Shape":
        """With that many times the synapses."""
        root = math.sqrt(factor)
        return replace(self, neurons=round(self.neurons * root), indegree=round(self.indegree * root))


LEARNING = Shape(neuron_model="iaf_psc_alpha", plasticity="stdp")
AREAS = Shape(neurons=160_000, indegree=4_000, weights="lognormal", log_spread=0.6, areas=16, neighbours=8)

SUITE = {
    "narrow": Shape(indegree=10_000),
    "one_weight": Shape(neuron_model="iaf_psc_delta", weights="constant", delays_ms=(1.5, 1.5), rate_hz=20),
    "wide_static": Shape(weights="lognormal", log_spread=1.6, delays_ms=(0.5, 12)),
    "narrow_learning": replace(LEARNING, weights="constant", delays_ms=(1.5, 1.5), indegree=10_000),
    "wide_learning": replace(LEARNING, neurons=12_500, indegree=11_000, weights="lognormal", log_spread=0.6),
    "sparse_learning": replace(
        LEARNING, neurons=400_000, indegree=1_000, weights="lognormal", log_spread=1.3, plastic_targets="EI"
    ),
    "depressing": Shape(plasticity="tsodyks", plastic_targets="EI", weights="lognormal", rate_hz=10),
    "areas": AREAS,
    "learning_areas": replace(AREAS, neuron_model="iaf_psc_alpha", plasticity="stdp"),
    "many_areas": replace(AREAS, areas=120, neighbours=40, busy_areas=6, rate_hz=30, delays_ms=(0.5, 3)),
    "large_quiet": Shape(neurons=2_000_000, indegree=200, rate_hz=1.0),
    "bursting_hubs": Shape(neurons=100_000, indegree=3_000, hub_fan_out=25, bursts=True, sampled_neurons=500),
    "conductances": Shape(neuron_model="iaf_cond_exp", delays_ms=(0.1, 2), indegree=2_000, rate_hz=15),
}


def drawn(seed: int) -> Shape:
    """Up to 600M synapses, which fit 16 GB."""
    rng = random.Random(seed)

    def spread(low: float, high: float) -> float:
        return low * (high / low) ** rng.random()

    neurons = round(spread(1e4, 1.5e6))
    areas = rng.choice([1, 1, 4, 16, 100] if neurons > 50_000 else [1, 1, 4])
    shortest = rng.choice([0.1, 0.5, 1.0, 1.5, 1.5])
    return Shape(
        neurons=neurons,
        indegree=round(min(spread(300, 11_000), 6e8 / neurons)),
        rate_hz=round(rng.choice([spread(0.1, 100), spread(2, 15)]), 2),
        neuron_model=rng.choice(["iaf_psc_exp", "iaf_psc_alpha"] * 2 + ["iaf_psc_delta", "iaf_cond_exp"]),
        weights=rng.choice(["constant", "normal", "lognormal", "lognormal"]),
        log_spread=round(rng.uniform(0.3, 1.8), 2),
        delays_ms=(shortest, shortest + rng.choice([0, 1, 3, 3, 10, 40])),
        plasticity=rng.choice(["static", "stdp", "stdp", "static", "tsodyks"]),
        plastic_targets=rng.choice(["E", "EI"]),
        areas=areas,
        neighbours=rng.randrange(min(areas, 40)),
        busy_areas=rng.choice([0, 0, areas // 8]),
        hub_fan_out=rng.choice([0, 0, 0, 25]),
        bursts=rng.random() < 0.2,
        sampled_neurons=rng.choice([0, 0, 50]),
        varied_neurons=rng.random() < 0.2,
    )
