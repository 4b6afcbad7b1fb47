#!/usr/bin/env python3
"""Write a cortical model for P processes of T threads, with 0.9 synapses per source and thread, near 5 Hz.

It is the balanced random network of models/cortex_4m.toml at another size: 80% of the neurons are
excitatory, and one in eighty of those is far busier than the rest.
"""

import argparse
import math
import sys

NEURONS_PER_PROCESS = 15_625
FULL_INDEGREE = 11_000
SYNAPSES_PER_SOURCE_AND_THREAD = 0.9
SHARES = {"E": 0.79, "E_busy": 0.01, "I": 0.2}
WEIGHTS_PA = {"E": 15.0, "E_busy": 15.0, "I": -67.5}  # at the full in-degree

HEADER = """\
# A balanced random network of {neurons} neurons with {indegree} synapses each.

[simulation]
seed = 2027
step_ms = 0.1
duration_ms = 1000

[[synapse_type]]
name = "exc"
model = "static_synapse"

[[synapse_type]]
name = "inh"
copy_of = "exc"
"""

POPULATION = """
[[population]]
name = "{name}"
size = {size}
model = "iaf_psc_alpha"

[population.params]
E_L = 0.0
V_th = 20.0
V_reset = 0.0
tau_syn_ex = 0.3258
tau_syn_in = 0.3258
I_e = {{ distribution = "normal", mean = {current_pa}, std = 30.0 }}
V_m = {{ distribution = "uniform", min = 0.0, max = 18.0 }}

[[stimulus]]
model = "poisson_generator"
target = "{name}"
rate = {drive_hz:.0f}
weight = 120.0
delay = 1.5
"""

PROJECTION = """
[[projection]]
source = "{source}"
target = "{target}"
rule = "fixed_indegree"
indegree = {indegree}
allow_autapses = false
synapse_type = "{kind}"
weight = {{ distribution = "normal", mean = {weight:.4f}, std = {spread:.4f}, {bound} = 0.0 }}
delay = {{ distribution = "uniform", min = 1.5, max = 4.5 }}
"""


def split(total: int) -> dict[str, int]:
    parts = {name: round(total * SHARES[name]) for name in ("E_busy", "I")}
    return {"E": total - sum(parts.values()), **parts}


def model_text(neurons: int, indegree: int) -> str:
    gain = math.sqrt(FULL_INDEGREE / indegree)  # keeps the input's variance when the in-degree shrinks
    drive_hz = 3500 - 400 / gain  # keeps the mean rate
    if split(indegree)["E_busy"] == 0:
        drive_hz += 110  # in place of the busy neurons' input
    text = HEADER.format(neurons=neurons, indegree=indegree)
    for name, size in split(neurons).items():
        text += POPULATION.format(
            name=name, size=size, current_pa=450.0 * (name == "E_busy"), drive_hz=drive_hz
        )
    for target in SHARES:
        for source, count in split(indegree).items():
            if count == 0:
                continue
            # The second factor undoes the rounding of a small count, which would upset the balance.
            weight = WEIGHTS_PA[source] * gain * (SHARES[source] * indegree / count)
            kind, bound = ("exc", "min") if weight > 0 else ("inh", "max")
            text += PROJECTION.format(
                source=source,
                target=target,
                indegree=count,
                kind=kind,
                weight=weight,
                spread=abs(weight) / 10,
                bound=bound,
            )
    return text


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def add_model_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--threads", type=positive, default=48, help="per process; default: %(default)s")
    parser.add_argument(
        "--neurons-per-process",
        type=positive,
        default=NEURONS_PER_PROCESS,
        metavar="N",
        help="default: %(default)s",
    )
    parser.add_argument("--indegree", type=positive, help="default: 0.9 for each thread of the run")


def model_for(processes: int, args: argparse.Namespace) -> str:
    neurons = processes * args.neurons_per_process
    if split(neurons)["E_busy"] < 2:
        sys.exit(f"{neurons} neurons are too few for this model: it needs at least 150")
    return model_text(
        neurons, args.indegree or round(SYNAPSES_PER_SOURCE_AND_THREAD * processes * args.threads)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=positive, required=True)
    add_model_options(parser)
    parser.add_argument("--output", type=argparse.FileType("w"), default="-", metavar="FILE")
    args = parser.parse_args()
    args.output.write(model_for(args.processes, args))


if __name__ == "__main__":
    main()
