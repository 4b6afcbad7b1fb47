#!/usr/bin/env python3
"""Times cortex_62k with a neuron in NESTML, and with a rule in NESTML too, in turns with NEST.

    own_models.py PROGRAM [--nest-python PYTHON] [--scale 0.2] [--duration 200] [--turns 3]

PYTHON must have NEST and NESTML, which compiles the same two files. Everything runs on one thread. The scale
is that of the populations; each neuron keeps its 11,000 synapses. Above 0.24, one thread of NEST cannot
hold them.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NEURON, RULE = (ROOT / "tests/data/nestml" / name for name in ("alpha.nestml", "pair.nestml"))
# By where it runs: the neuron beside static synapses, the neuron beside the rule, and the rule.
NAMES = {
    "built in": ("iaf_psc_alpha", "iaf_psc_alpha", "stdp_synapse"),
    "NESTML": (NEURON, NEURON, RULE),
    "NEST": ("alpha_neuron", "alpha_neuron__with_pair_synapse", "pair_synapse__with_alpha_neuron"),
}
GENERATE = """
import sys
from pynestml.frontend.pynestml_frontend import generate_nest_target

pair = {"neuron": "alpha_neuron", "synapses": {"pair_synapse": {"post_ports": ["target"]}}}
options = {"neuron_synapse_pairs": [pair], "weight_variable": {"pair_synapse": "w"}}
generate_nest_target(sys.argv[2:], "target", sys.argv[1], module_name="own_module", codegen_opts=options)
"""


def model_text(side: str, learns: bool, scale: float) -> str:
    plain, paired, rule = NAMES[side]
    text = (ROOT / "models" / ("cortex_62k_stdp.toml" if learns else "cortex_62k.toml")).read_text()
    text = re.sub(r"size = (\d+)", lambda size: f"size = {round(int(size[1]) * scale)}", text)
    text = text.replace("iaf_psc_alpha", str(paired if learns else plain)).replace(" tau_minus = 30.0,", "")
    # The weights begin at half of Wmax, where this rule leaves them.
    return re.sub(r'stdp_pl_synapse_hom"\n.*', f'{rule}"\nparams = {{ lambda = 0.001, Wmax = 30.0 }}', text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--nest-python")
    parser.add_argument("--scale", type=float, default=0.2)
    parser.add_argument("--duration", default="200")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--only", choices=["neuron", "rule"])
    options = parser.parse_args()
    figures = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        model = Path(folder, "model.toml")
        own = [options.program, "run", model, "--processes", "1", "--threads", "1"]
        in_nest = [options.nest_python, ROOT / "bench/whole_runs/run_in_nest.py", model, "--sample", "100"]
        if options.nest_python:
            began = time.perf_counter()
            command = [options.nest_python, "-c", GENERATE, folder, NEURON, RULE]
            subprocess.run(command, cwd=folder, check=True, capture_output=True)
            print(f"NESTML compiled the models in {time.perf_counter() - began:.0f} s", flush=True)
        for _ in range(options.turns):
            for case in [options.only] if options.only else ["neuron", "rule"]:
                for side in list(NAMES)[: 3 if options.nest_python else 2]:
                    model.write_text(model_text(side, case == "rule", options.scale))
                    with tempfile.TemporaryDirectory(dir=folder) as scratch:
                        more = ["--install", f"{folder}/own_module"] if side == "NEST" else ["--out", "run"]
                        command = [
                            *(in_nest if side == "NEST" else own),
                            *more,
                            "--duration",
                            options.duration,
                        ]
                        done = subprocess.run(
                            command, cwd=scratch, check=True, capture_output=True, text=True
                        )
                        text = done.stdout if side == "NEST" else Path(scratch, "run/report.json").read_text()
                    report = json.loads(text[text.index("{") :])
                    figures[f"{case}, {side}"].append(report["real_time_factor"])
                    fired = f"{report['mean_rate_hz']} Hz" if side == "NEST" else f"{report['spikes']} spikes"
                    print(f"{case}, {side}: {report['real_time_factor']:.3g}, {fired}", flush=True)
    for name, values in figures.items():
        print(f"{name}: {statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})")


if __name__ == "__main__":
    main()
