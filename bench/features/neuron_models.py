#!/usr/bin/env python3
"""Times a network of each neuron model on one thread, in turns with NEST. Needs PyNEST and the package."""

import argparse
import tempfile
import time
from pathlib import Path

import nest
import spikemux

DURATION_MS = 200
# An excitatory weight, an inhibitory one, and the rate of the Poisson input in Hz.
NETWORKS = {
    "iaf_cond_alpha": (1.0, -2.0, 9000.0),
    "iaf_cond_exp_sfa_rr": (0.7, -3.0, 11000.0),
    "aeif_cond_exp": (6.0, -6.0, 13000.0),
    "aeif_cond_alpha": (2.2, -2.2, 13000.0),
    "glif_psc": (5.0, -30.0, 9500.0),
    "iaf_psc_alpha_multisynapse": (5.0, -10.0, 14000.0),
    "iaf_psc_exp_multisynapse": (14.0, -28.0, 13500.0),
    "izhikevich": (0.5, -1.0, 16000.0),
}
WITH_PORTS = ("glif_psc", "iaf_psc_alpha_multisynapse", "iaf_psc_exp_multisynapse")


def build(neuron: str, size: int) -> None:
    nest.ResetKernel()
    excitation, inhibition, rate = NETWORKS[neuron]
    cells = nest.Create(neuron, size, {"V_m": nest.random.uniform(-70, -57)})
    synapse = {"delay": 1.5, "receptor_type": int(neuron in WITH_PORTS)}
    for sources, indegree, weight in (
        (cells[: size * 4 // 5], 80, excitation),
        (cells[size * 4 // 5 :], 20, inhibition),
    ):
        nest.Connect(
            sources, cells, {"rule": "fixed_indegree", "indegree": indegree}, synapse | {"weight": weight}
        )
    nest.Connect(
        nest.Create("poisson_generator", params={"rate": rate}),
        cells,
        syn_spec=synapse | {"weight": excitation},
    )
    nest.Connect(cells, nest.Create("spike_recorder"))


def measure(neuron: str, size: int, repeats: int) -> None:
    build(neuron, size)
    model = spikemux.from_nest(duration_ms=DURATION_MS)
    for _ in range(repeats):
        with tempfile.TemporaryDirectory() as folder:
            report = spikemux.run(model, Path(folder) / "run", threads=1, progress=False).report()
        build(neuron, size)
        with nest.RunManager():
            start = time.perf_counter()
            nest.Run(DURATION_MS)
            seconds = time.perf_counter() - start
        own = report["simulate_s"] + report["final_save_s"]
        print(
            f"{neuron},{size},{seconds:.3f},{own:.3f},{nest.local_spike_counter},{report['spikes']}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="*", default=[1000, 20000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--models", nargs="+", choices=NETWORKS, default=list(NETWORKS))
    arguments = parser.parse_args()
    nest.verbosity = nest.VerbosityLevel.ERROR
    print("model,neurons,nest_s,spikemux_s,nest_spikes,spikemux_spikes")
    for size in arguments.sizes:
        for neuron in arguments.models:
            measure(neuron, size, arguments.repeats)


if __name__ == "__main__":
    main()
