"""Warms the cortical microcircuit up once, branches it into three conditions, and draws rates and potentials.

python3 examples/experiment/thalamic_pulse.py pulse --scale 0.1
"""

import argparse
import copy
from pathlib import Path

import numpy as np
import spikemux
from matplotlib.figure import Figure

MICROCIRCUIT = Path(__file__).resolve().parents[2] / "models/microcircuit.toml"
WARM_MS, PULSE_MS, END_MS = 300, 350, 400
# The chance that a thalamic neuron reaches a cortical one (Potjans and Diesmann 2014).
THALAMIC_INPUT = {"L4E": 0.0983, "L4I": 0.0619, "L6E": 0.0512, "L6I": 0.0196}
TAU_SYN_MS = 0.5


def microcircuit(scale: float) -> spikemux.Model:
    """With `scale` times the neurons, which keep their number of inputs, and a thalamus that is silent."""
    model = spikemux.Model.load(MICROCIRCUIT)
    for population in model.document["population"]:
        population["size"] = round(population["size"] * scale)
    for projection in model.document["projection"]:
        projection["N"] = round(projection["N"] * scale)
    for poisson in model.document.pop("stimulus"):
        mean_pa = poisson["rate"] * poisson["weight"] * TAU_SYN_MS / 1000
        model.add_stimulus("dc_generator", poisson["target"], amplitude=mean_pa)

    model.add_population("thalamus", 902, "parrot_neuron", record=False)
    synapses = {"weight": spikemux.normal(87.8, 8.78, min=0), "delay": spikemux.normal(1.5, 0.75, min=0.05)}
    for target, p in THALAMIC_INPUT.items():
        model.add_projection("thalamus", target, "pairwise_bernoulli", p=p, **synapses)
    model.add_recorder("V", "multimeter", "L4E", neurons=50, record_from=["V_m"], interval=0.5, start=WARM_MS)
    return model


def conditions(resting: spikemux.Model) -> dict[str, spikemux.Model]:
    pulse = copy.deepcopy(resting)
    pulse.add_stimulus("poisson_generator", "thalamus", rate=120, start=PULSE_MS, stop=PULSE_MS + 10)
    inhibited = copy.deepcopy(pulse)
    inhibited.add_stimulus("dc_generator", "L4I", amplitude=400, start=PULSE_MS - 20)
    return {"rest": resting, "pulse": pulse, "inhibited": inhibited}


def draw(runs: dict[str, spikemux.Run], file: Path) -> None:
    figure = Figure(figsize=(11, 6), layout="constrained")
    panels = figure.subplots(2, len(runs), sharex=True, sharey="row")
    edges_ms = np.arange(WARM_MS, END_MS + 1, 2)
    for (name, run), rates, potentials in zip(runs.items(), *panels, strict=True):
        for population in ("L23E", "L4E", "L5E", "L6E"):
            spikes = run.spikes(population, from_ms=WARM_MS)
            size = next(each.size for each in spikes.populations if each.name == population)
            counts, _ = np.histogram(spikes.times_ms, edges_ms)
            rates.stairs(counts / size / np.diff(edges_ms) * 1000, edges_ms, label=population)
        samples = run.traces("V")
        times_ms = np.unique(samples["time_ms"])
        by_neuron = samples["V_m"].reshape(len(times_ms), -1)
        potentials.plot(times_ms, by_neuron[:, :5], color="0.75", linewidth=0.7)
        potentials.plot(times_ms, by_neuron.mean(axis=1), color="C1")
        rates.set_title(name)
        potentials.set_xlabel("Time (ms)")
    panels[0, 0].set_ylabel("Rate (Hz)")
    panels[0, 0].legend()
    panels[1, 0].set_ylabel("L4E potentials and their mean (mV)")
    figure.savefig(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder for the runs and the figure")
    parser.add_argument("--scale", type=float, default=1, help="the share of the 77,169 neurons, from 0.01")
    arguments = parser.parse_args()

    resting = microcircuit(arguments.scale)
    warm = spikemux.run(resting, arguments.out / "warm", duration=WARM_MS)
    runs = {
        name: spikemux.branch(warm, arguments.out / name, model=model, duration=END_MS)
        for name, model in conditions(resting).items()
    }
    draw(runs, arguments.out / "figure.png")


if __name__ == "__main__":
    main()
