#!/usr/bin/env python3
"""Prints a layered model of many areas: thousands of projections, lognormal weights and long delays.

bench/whole_runs/multi_area.py [NEURONS_PER_AREA] > multi_area.toml
"""

import itertools
import math
import sys

AREAS = 16
# A population's share of its area. Layers project to other areas from their excitatory neurons.
SHARES = {"upper_E": 0.42, "upper_I": 0.11, "deep_E": 0.38, "deep_I": 0.09}
LOCAL_INDEGREE = 4000
DISTANT_INDEGREE = 1500


def population(name: str, size: int) -> str:
    return f"""
[[population]]
name = "{name}"
size = {size}
model = "iaf_psc_exp"
params.tau_syn_ex = 0.5
params.tau_syn_in = 0.5
params.V_m = {{ distribution = "uniform", min = -70.0, max = -57.0 }}

[[stimulus]]
model = "poisson_generator"
target = "{name}"
rate = 8600
weight = 87.8
delay = 1.0
"""


def projection(source: str, target: str, indegree: float, delay_ms: float) -> str:
    weight = -7 * 30.0 if source.endswith("I") else 30.0
    return f"""
[[projection]]
source = "{source}"
target = "{target}"
rule = "fixed_indegree"
indegree = {round(indegree)}
weight = {{ distribution = "lognormal", mean = -0.5, std = 1.0, scale = {weight} }}
delay = {{ distribution = "normal", mean = {delay_ms:.2f}, std = {delay_ms / 3:.2f}, min = 1.0 }}
"""


def main(neurons: int) -> None:
    print("[simulation]\nseed = 1\nstep_ms = 0.1\nduration_ms = 1000")
    places = list(itertools.product(range(AREAS), SHARES))
    for area, layer in places:
        print(population(f"area{area}_{layer}", round(SHARES[layer] * neurons)))
    for (to_area, to_layer), (from_area, from_layer) in itertools.product(places, repeat=2):
        source, target = f"area{from_area}_{from_layer}", f"area{to_area}_{to_layer}"
        if from_area == to_area:
            print(projection(source, target, LOCAL_INDEGREE * SHARES[from_layer], 2.0))
        elif from_layer.endswith("E"):
            distance = math.dist(divmod(from_area, 4), divmod(to_area, 4))
            print(projection(source, target, DISTANT_INDEGREE / 16 / distance, 5.0 * distance))


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 8000)
