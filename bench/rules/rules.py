#!/usr/bin/env python3
"""Time each learning rule, and a round of normalization, on one machine and on a rehearsed rank of 256 x 48.

The learning rates are tiny, so all rules get the same spikes. The rules take turns.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

MODELS = Path(__file__).parents[2] / "models"
ROUND_MS = 15
STDP = 'model = "stdp_pl_synapse_hom"\nparams = { lambda = 1e-9, tau_plus = 15.0 }'
RULES = {
    "stdp": STDP,
    "vogels": 'model = "vogels_sprekeler_synapse"\nparams = { eta = 1e-9, tau = 15.0, Wmax = 100.0 }',
    "triplet": 'model = "stdp_triplet_synapse"\n'
    "params = { Aplus_triplet = 1e-9, Aminus = 1e-9, Aminus_triplet = 1e-9, tau_plus = 15.0 }",
    "dopamine": 'model = "stdp_dopamine_synapse"\nvolume_transmitter = "reward"\n'
    "params = { A_plus = 1e-9, A_minus = 1e-9, tau_plus = 15.0, n = 0.1 }",
    "normalized": STDP + f"\nnormalization = {{ interval = {ROUND_MS}, mean = MEAN }}",
}
TRANSMITTER = """
[[population]]
name = "reward"
size = 1
model = "volume_transmitter"
[[stimulus]]
model = "poisson_generator"
target = "reward"
rate = 100
"""
# The model, its mean learning weight, and the layout. The first has an eighth of the neurons.
SETTINGS = {
    "machine": ("cortex_62k_stdp", 15.0, ["--processes", "1"]),
    "rank": ("hpc_4m", 45.6, ["--processes", "256", "--rate", "6"]),
}


def model_text(setting: str, rule: str) -> str:
    name, mean, _ = SETTINGS[setting]
    text = (MODELS / f"{name}.toml").read_text()
    text = re.sub(r'model = "stdp_pl_synapse_hom"\nparams = .*', RULES[rule].replace("MEAN", str(mean)), text)
    if setting == "machine":
        text = re.sub(r"size = (\d+)", lambda size: f"size = {int(size[1]) // 8}", text)
    return text + (TRANSMITTER if rule == "dopamine" else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("setting", choices=SETTINGS)
    parser.add_argument("--workers", default="2")
    parser.add_argument("--duration", type=int, default=600)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    threads = "48" if options.setting == "rank" else options.workers
    layout = [*SETTINGS[options.setting][2], "--threads", threads, "--workers", options.workers]
    figures = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        for _ in range(options.turns):
            found = {}
            for rule in RULES:
                (model := Path(folder, "model.toml")).write_text(model_text(options.setting, rule))
                command = [options.program, "rehearse", str(model), *layout, "--json"]
                output = subprocess.check_output([*command, "--duration", str(options.duration)])
                found[rule] = json.loads(output)["rehearsal"]
            normalized, plain = found.pop("normalized")["delivery_core_ns"], found["stdp"]
            for rule, each in found.items():
                figures[f"{rule}, core-ns a delivery"].append(each["delivery_core_ns"])
            share = (normalized - plain["delivery_core_ns"]) / plain["overall_core_ns"]
            figures["a round, in ms of model time"].append(share * ROUND_MS)
    for name, values in figures.items():
        print(f"{name}: {statistics.median(values):.1f} ({min(values):.1f}-{max(values):.1f})")


if __name__ == "__main__":
    main()
