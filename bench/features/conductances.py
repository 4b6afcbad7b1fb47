#!/usr/bin/env python3
"""Times iaf_cond_exp, with and without a multimeter, in turns with NEST. Needs PyNEST and the package."""

import argparse
import tempfile
import time
from pathlib import Path

import nest
import spikemux

DURATION_MS = 500
THREADS = 4
PARAMS = {"g_L": 10.0, "C_m": 200.0, "E_L": -60.0, "E_in": -80.0, "V_th": -50.0, "t_ref": 5.0}
PARAMS |= {"tau_syn_ex": 5.0, "tau_syn_in": 10.0, "I_e": 150.0}


def build(neurons: int, sampled: int) -> None:
    """The conductance-based network of Vogels and Abbott (2005), kept active by a current."""
    nest.ResetKernel()
    nest.local_num_threads = THREADS
    cells = nest.Create("iaf_cond_exp", neurons, PARAMS | {"V_m": nest.random.uniform(-60, -50)})
    for sources, indegree, weight in (
        (cells[: neurons * 4 // 5], 64, 6.0),
        (cells[neurons * 4 // 5 :], 16, -67.0),
    ):
        nest.Connect(sources, cells, {"rule": "fixed_indegree", "indegree": indegree}, {"weight": weight})
    nest.Connect(cells, nest.Create("spike_recorder"))
    if sampled > 0:
        nest.Connect(nest.Create("multimeter", params={"record_from": ["V_m"]}), cells[:sampled])


def measure(neurons: int, sampled: int) -> str:
    build(neurons, sampled)
    model = spikemux.from_nest(duration_ms=DURATION_MS)
    with tempfile.TemporaryDirectory() as folder:
        report = spikemux.run(model, Path(folder) / "run", threads=THREADS, progress=False).report()
    nest.Prepare()
    start = time.perf_counter()
    nest.Run(DURATION_MS)
    seconds = time.perf_counter() - start
    nest.Cleanup()
    own_seconds = report["simulate_s"] + report["final_save_s"]
    return (
        f"{neurons},{sampled},{seconds:.3f},{own_seconds:.3f},{nest.local_spike_counter},{report['spikes']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("neurons", type=int, nargs="*", default=[4000, 20000])
    arguments = parser.parse_args()
    nest.verbosity = nest.VerbosityLevel.ERROR
    print("neurons,sampled,nest_s,spikemux_s,nest_spikes,spikemux_spikes")
    for neurons in arguments.neurons:
        for sampled in (0, 1000) * 3:
            print(measure(neurons, sampled), flush=True)


if __name__ == "__main__":
    main()
