#!/usr/bin/env python3
"""Prints the model of a cortex that learns an assembly, and keeps it while all learning goes on.

The areas lie on a ring. Each neuron has 11,000 lognormal synapses at any size: 7,800 from its own area, and
3,200 from up to eight others. The 80% that reach excitatory neurons learn. The assembly is the first 5% of
the first area's excitatory neurons, and is wired like the rest. `--areas 80 --area-size 125000` gives 10M
neurons. docs/learning.md shows how to use it.
"""

import argparse
import math

LOCAL_EXCITATORY, LOCAL_INHIBITORY, DISTANT = 5600, 2200, 3200
OFFSETS = [1, -1, 2, -2, 3, -3, 7, -7]
SPREAD = 0.6  # of the weights' logarithms

HEAD = """[simulation]
seed = 2027
duration_ms = 90000

# Grows onto neurons that fire faster than about 3 Hz, and shrinks onto slower ones.
[[synapse_type]]
name = "excitatory"
model = "stdp_triplet_synapse"
params = { Aplus = 0, Aplus_triplet = 0.003, Aminus = 0.0008, Aminus_triplet = 0, Wmax = 4 }

# Draws each excitatory neuron towards alpha / (2 tau) = 3 Hz, where the rule above is at rest.
[[synapse_type]]
name = "inhibitory"
model = "vogels_sprekeler_synapse"
params = { eta = 0.01, alpha = 0.12, tau = 20, Wmax = -30 }
"""

NEURONS = {"E": "tau_m = 20, tau_syn_ex = 4", "I": "tau_m = 10, tau_syn_ex = 2"}
DRIVES = {"E": "rate = 550\nweight = 95", "I": "rate = 1000\nweight = 150"}
# The synapse type, the mean weight and the largest one in pA, by the kinds of source and target.
SYNAPSES = {
    "EE": ("excitatory", 1.0, 4.0),
    "EI": ("static_synapse", 4.0, 40.0),
    "IE": ("inhibitory", -3.0, 30.0),
    "II": ("static_synapse", -3.0, 30.0),
}


def population(name: str, size: int) -> str:
    return f"""
[[population]]
name = "{name}"
size = {size}
model = "iaf_psc_exp"
params = {{ {NEURONS[name[0]]}, tau_syn_in = 4, V_reset = -70, V_th = -50, V_m = "uniform(-70, -52)" }}

[[stimulus]]
name = "drive_{name}"
model = "poisson_generator"
target = "{name}"
{DRIVES[name[0]]}
"""


def projection(source: str, target: str, indegree: int, delays: tuple[float, float]) -> str:
    synapse_type, mean, largest = SYNAPSES[source[0] + target[0]]
    law = f"mean = {math.log(abs(mean)) - SPREAD**2 / 2:.4f}, std = {SPREAD}, max = {largest}"
    return f"""
[[projection]]
name = "{source}_{target}"
source = "{source}"
target = "{target}"
rule = "fixed_indegree"
indegree = {indegree}
allow_autapses = false
synapse_type = "{synapse_type}"
weight = {{ distribution = "lognormal", {law}{", scale = -1" if mean < 0 else ""} }}
delay = {{ distribution = "uniform", min = {delays[0]}, max = {delays[1]} }}
"""


def inputs(target: str, area: int, areas: int) -> str:
    text = projection(f"E{area}", target, LOCAL_EXCITATORY, (1.5, 4.5))
    text += projection(f"I{area}", target, LOCAL_INHIBITORY, (1.5, 2.5))
    distances: dict[int, int] = {}
    for offset in OFFSETS:
        if offset % areas != 0:
            distances.setdefault((area + offset) % areas, abs(offset))
    for position, (other, distance) in enumerate(distances.items()):
        indegree = (DISTANT + position) // len(distances)
        text += projection(f"E{other}", target, indegree, (2.0 + distance, 13.0 + distance))
    return text


def protocol(assembly: int) -> str:
    return f"""
# Ten pulses make the assembly's neurons fire together.
[[stimulus]]
name = "training"
model = "dc_generator"
target = "E0"
neurons = {assembly}
amplitude = 330
start = 10000
stop = 10500
repeat = {{ every = 1000, times = 10 }}

# A pulse to half of them, before the training and after it. Does the other half answer?
[[stimulus]]
name = "cue"
model = "dc_generator"
target = "E0"
neurons = {assembly // 2}
amplitude = 330
start = 5000
stop = 5500
repeat = {{ every = 80000, times = 2 }}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--areas", type=int, default=3, help="at least 2 (default: 3)")
    parser.add_argument("--area-size", type=int, default=1000, help="neurons, at least 100 (default: 1000)")
    options = parser.parse_args()
    if options.areas < 2 or options.area_size < 100:
        parser.error("the cortex needs at least 2 areas of 100 neurons")

    sizes = {"E": options.area_size - options.area_size // 5, "I": options.area_size // 5}
    text = HEAD
    for area in range(options.areas):
        for kind, size in sizes.items():
            text += population(f"{kind}{area}", size) + inputs(f"{kind}{area}", area, options.areas)
    print(text + protocol(sizes["E"] // 20), end="")


if __name__ == "__main__":
    main()
