"""What the benchmark does with NumPy, in a process of its own. Timed actions print their seconds."""

import sys
import time

import numpy as np
import spikemux
from harness import expect


def read_spikes(folder: str) -> None:
    run = spikemux.Run(folder)
    start = time.perf_counter()
    spikes = run.spikes()
    print(time.perf_counter() - start)
    report = run.report()
    expect(len(spikes) == report["spikes"], "spikes are missing")
    expect(spikes.ids.min() == 1 and spikes.ids.max() == report["neurons"], "ids are out of range")
    expect(bool(np.all(spikes.steps[:-1] <= spikes.steps[1:])), "steps do not ascend")


def run_edges(folder: str, rows: str, threads: str) -> None:
    count, neurons = int(rows), int(rows) // 100
    draw = np.random.default_rng(1)
    source, target = draw.integers(1, neurons + 1, (2, count))
    weight, delay = draw.uniform(-3, 3, count), draw.integers(15, 40, count) / 10
    start = time.perf_counter()
    model = spikemux.Model(duration_ms=20)
    model.add_population("n", neurons, "iaf_psc_exp", params={"I_e": draw.uniform(400, 500, neurons)})
    model.add_edges(source, target, weight, delay)
    run = spikemux.run(model, folder, threads=int(threads), progress=False)
    print(time.perf_counter() - start)
    deliveries = np.bincount(source, minlength=neurons + 1)[run.spikes().ids].sum()
    expect(0 < deliveries == run.report()["synaptic_events"], "the deliveries do not fit the edges")


def check_sonata(folder: str, file: str) -> None:
    import h5py

    run = spikemux.Run(folder)
    with h5py.File(file) as sonata:
        groups = sonata["spikes"]
        expect(
            sum(len(group["node_ids"]) for group in groups.values()) == run.report()["spikes"],
            "spikes are missing",
        )
        expected = run.spikes(population="p0")
        expect(np.array_equal(groups["p0/node_ids"], expected.ids - 1), "the ids differ")
        expect(np.array_equal(groups["p0/timestamps"], expected.times_ms), "the times differ")


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
