"""What the benchmark does with the Python package, in a process of its own."""

import importlib
import sys
import tempfile
from pathlib import Path

import numpy as np
import spikemux
from harness import Stopwatch, expect


def read_spikes(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    spikes = run.spikes()
    watch.report(len(spikes))
    report = run.report()
    expect(len(spikes) == report["spikes"], "spikes are missing")
    expect(spikes.ids.min() == 1 and spikes.ids.max() == report["neurons"], "ids are out of range")
    expect(bool(np.all(spikes.steps[:-1] <= spikes.steps[1:])), "steps do not ascend")


def iterate_spikes(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    count = sum(map(len, run.iter_spikes()))
    watch.report(count)
    expect(count == run.report()["spikes"], "spikes are missing")


def to_neo(folder: str) -> None:
    importlib.import_module("neo")  # That takes half a second, which is not ours.
    spikes = spikemux.Run(folder).spikes()
    watch = Stopwatch()
    trains = spikes.to_neo()
    watch.report(len(trains))
    counts = np.bincount(spikes.ids, minlength=len(trains) + 1)[1:]
    expect([len(train) for train in trains] == counts.tolist(), "the trains have other spikes")


def read_stats(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    count = int(run.stats()["spikes"].sum())
    watch.report(count)
    expect(count == run.report()["spikes"], "spikes are missing")


def read_chosen_weights(folder: str) -> None:
    """The work is all synapses."""
    run = spikemux.Run(folder)
    watch = Stopwatch()
    rows = run.weights("t0", targets=range(1, 11))
    watch.report(run.report()["synapses"])
    expect(len(rows) == 10_000 and rows["target"].max() == 10, "other synapses were chosen")


def read_histogram(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    counts = run.weight_histogram("t0").counts
    watch.report(run.report()["synapses"])
    expect(counts.sum() == run.report()["synapses"], "weights are missing")


def read_weights(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    rows = run.weights("t0")
    watch.report(len(rows))
    expect(len(rows) == run.report()["synapses"], "rows are missing")
    expect(np.ptp(np.bincount(rows["target"])[1:]) == 0, "the indegrees differ")
    expect(bool(np.all((rows["weight"] > 0) & (rows["delay"] >= 1.5))), "values are out of range")


def read_traces(folder: str) -> None:
    run = spikemux.Run(folder)
    watch = Stopwatch()
    samples = run.traces("V")
    watch.report(len(samples))
    report, spikes = run.report(), run.spikes()
    potentials = samples["V_m"].reshape(report["last_step"], report["neurons"])
    expect(bool(np.all(potentials[spikes.steps - 1, spikes.ids - 1] == -70)), "a spike has no reset")


def new_folder(scratch: str) -> Path:
    return Path(tempfile.mkdtemp(dir=scratch), "run")


def add_neurons(model: spikemux.Model, name: str, size: int) -> None:
    model.add_population(name, size, "iaf_psc_exp", params={"I_e": np.linspace(400, 500, size)})


def run_edges(scratch: str, rows: str, threads: str) -> None:
    count, neurons = int(rows), int(rows) // 100
    draw = np.random.default_rng(1)
    source, target = draw.integers(1, neurons + 1, (2, count))
    weight, delay = draw.uniform(-3, 3, count), draw.integers(15, 40, count) / 10
    watch = Stopwatch()
    model = spikemux.Model(duration_ms=20)
    add_neurons(model, "n", neurons)
    model.add_edges(source, target, weight, delay)
    run = spikemux.run(model, new_folder(scratch), threads=threads, progress=False)
    watch.report(count)
    deliveries = np.bincount(source, minlength=neurons + 1)[run.spikes().ids].sum()
    expect(0 < deliveries == run.report()["synaptic_events"], "the deliveries do not fit the edges")


def run_sections(scratch: str, projections: str, threads: str) -> None:
    count, size = int(projections), 10
    populations = max(1, count // 20)
    watch = Stopwatch()
    model = spikemux.Model(duration_ms=20)
    for index in range(populations):
        add_neurons(model, f"p{index}", size)
    for index in range(count):
        ends = f"p{index % populations}", f"p{index * populations // count}"
        model.add_projection(*ends, "all_to_all", weight=spikemux.uniform(-3, 3), delay=1.5)
    run = spikemux.run(model, new_folder(scratch), threads=threads, progress=False)
    watch.report(count)
    expect(run.report()["synapses"] == count * size * size, "synapses are missing")


def resume_and_branch(scratch: str, synapses: str, threads: str) -> None:
    """Each of the two simulates 3 ms."""
    model = spikemux.Model(duration_ms=60)
    add_neurons(model, "n", int(synapses) // 1000)
    model.add_projection("n", "n", "fixed_indegree", indegree=1000, weight=spikemux.uniform(-3, 3), delay=1.5)
    whole = spikemux.run(model, new_folder(scratch), threads=threads, progress=False)
    origin = spikemux.run(model, new_folder(scratch), duration=54, threads=threads, progress=False)
    watch = Stopwatch()
    spikemux.resume(origin, duration=57, progress=False)
    branch = spikemux.branch(origin, new_folder(scratch), duration=60, progress=False)
    watch.report(int(synapses))
    expect(bool(spikemux.compare(whole, branch)), "the branch differs from a whole run")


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
