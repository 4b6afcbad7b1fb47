#!/usr/bin/env python3
"""Times runs with and without a recorder, in turns: a multimeter on cortex_62k, and 10M sampled weights."""

import argparse
import json
import shutil
import tempfile
from pathlib import Path
from statistics import median

from harness import TOP, Cost, Harness

MULTIMETER = """
[[recorder]]
name = "V"
model = "multimeter"
target = "E"
neurons = 1000
record_from = ["V_m"]
"""

LEARNING = """
simulation.duration_ms = 100
synapse_type = [{ name = "stdp", model = "stdp_pl_synapse_hom" }]
population = [{ name = "E", size = 100_000, model = "iaf_cond_exp" }]
stimulus = [{ model = "noise_generator", target = "E", mean = 240, std = 300 }]

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 100
synapse_type = "stdp"
weight = 0.5
delay = 5
"""

WEIGHT_SAMPLER = """
[[recorder]]
name = "W"
model = "weight_sampler"
target = "E"
synapse_type = "stdp"
interval = 50
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spikemux", type=Path, default=TOP / "build/bin/spikemux")
    parser.add_argument("--cortex", type=Path, default=TOP / "models/cortex_62k.toml")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--pairs", type=int, default=5)
    parser.add_argument("--duration", type=float, default=4000, help="of cortex_62k, in ms")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        harness = Harness(options.spikemux, options.spikemux, options.threads, 1, Path(scratch), False)

        def run(text: str, *more: object) -> tuple[Path, Cost]:
            model, folder = harness.new_path(".toml"), harness.new_path()
            model.write_text(text)
            command = (options.spikemux, "run", model, "--out", folder, "--threads", options.threads, *more)
            return folder, harness.execute(*command)

        for _ in range(options.pairs):
            without = run(LEARNING)[1]
            folder, cost = run(LEARNING + WEIGHT_SAMPLER)
            traces = harness.execute(
                options.spikemux, "traces", folder, "--recorder", "W", "--output", "/dev/null"
            )
            shutil.rmtree(folder)
            print(
                f"weights: {without.seconds:.2f} s without, {cost.seconds:.2f} s and "
                f"{cost.peak_bytes / 1e6:.0f} MB with; traces {traces.seconds:.1f} s, "
                f"{traces.peak_bytes / 1e6:.0f} MB"
            )

        def simulate_s(recorder: str) -> float:
            folder, _ = run(options.cortex.read_text() + recorder, "--duration", options.duration)
            return float(json.loads((folder / "report.json").read_text())["simulate_s"])

        pairs = [(simulate_s(""), simulate_s(MULTIMETER)) for _ in range(options.pairs)]
        print("multimeter, s without and with:", *(f"{a:.2f}/{b:.2f}" for a, b in pairs))
        print(f"multimeter: median {100 * median(b / a - 1 for a, b in pairs):.1f}% longer")


if __name__ == "__main__":
    main()
