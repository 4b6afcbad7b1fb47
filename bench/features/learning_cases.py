"""Learning rules, models in NESTML, and the commands that a long learning run needs."""

import csv
import json
import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from cases import NEURONS, STDP, building, delivering, figure, plastic, read_export, record, resumed, saving
from harness import TOP, Case, Figure, Harness, expect
from model_cases import driven, simulation
from networks import INDEGREE, model, population, projection, section, uniform
from python_cases import two_machines

TRIPLET = "stdp_triplet_synapse"
REWARD = section("population", name="reward", size=1, model="volume_transmitter") + projection(
    target="reward", indegree=5, weight=1
)
SCHEDULE = [{"start": 10 * at, "params": {"lambda": at / 1e4}} for at in range(1, 30)]


def learning(neurons: int, rule: str, *more: str, **keys: Any) -> str:
    synapses = projection(indegree=INDEGREE, synapse_type="t0", weight=uniform(0.01, 0.1))
    return model(
        300, population(neurons), section("synapse_type", name="t0", model=rule, **keys), synapses, *more
    )


def rule(name: str, *more: str, **keys: Any) -> Case:
    return simulation(lambda count: learning(count, name, *more, **keys), NEURONS // 2, building, delivering)


def weight_recorder(harness: Harness, size: float) -> list[Figure]:
    recorder = section("recorder", name="W", model="weight_recorder", synapse_type="t0")
    run = harness.checked_run(learning(round(1000 * size), STDP, recorder))
    command = ("traces", run.folder, "--recorder", "W")
    cost = harness.best(harness.spikemux, *command, "--output", os.devnull)
    events = read_export(harness.spikemux, 1, *command)[2]
    expect(events == run.report["synaptic_events"], "events are missing")
    return [figure("event recorded", events, run.cost), figure("event exported", events, cost)]


def weights(
    harness: Harness, size: float, options: tuple[object, ...], rows: int | None = None
) -> list[Figure]:
    """The work is all synapses. Without `rows`, the table must count each."""
    run = harness.run(harness.write(plastic(round(NEURONS * size))))
    cost = harness.best(harness.spikemux, "weights", run.folder, "--synapse-type", "t0", *options)
    table = list(csv.DictReader(cost.output.splitlines()))
    if rows is None:
        counts = (each.get("count") or each["synapses"] for each in table)
        expect(sum(map(int, counts)) == run.report["synapses"], "weights are missing")
    else:
        expect(abs(len(table) - rows) < 0.05 * rows, "other synapses were chosen")
    return [figure("synapse", run.report["synapses"], cost)]


def of_chosen_neurons(harness: Harness, size: float) -> list[Figure]:
    """The work is the whole record."""
    run, chosen, file = record(harness, size), ("--neurons", "3-40,77"), harness.new_path(".svg")
    stats = harness.best(harness.spikemux, "stats", run.folder, *chosen)
    counted = sum(int(row["spikes"]) for row in csv.DictReader(stats.output.splitlines()))
    expect(
        counted == read_export(harness.spikemux, 0, "spikes", run.folder, *chosen)[2], "spikes are missing"
    )
    plot = harness.best(harness.spikemux, "plot", run.folder, *chosen, "--output", file)
    expect(b"<svg" in file.read_bytes()[:200], "the plot is no SVG file")
    return [
        figure("spike, stats", run.report["spikes"], stats),
        figure("spike, plot", run.report["spikes"], plot),
    ]


def gather(harness: Harness, size: float) -> list[Figure]:
    """The gathered folder must go on alone."""
    file, cluster = harness.write(plastic(round(NEURONS * size))), two_machines(harness)
    folders = [harness.new_path(), harness.new_path()]
    command = (
        harness.spikemux,
        "run",
        file,
        "--duration",
        297,
        "--threads",
        max(1, harness.threads // 2),
        *cluster,
    )
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda at: harness.execute(*command, "--host-index", at, "--out", folders[at]), (0, 1)))
    synapses = json.loads((folders[0] / "report.json").read_text())["synapses"]
    cost = harness.execute(harness.spikemux, "gather", *folders)
    resumed(harness, file, folders[0], "--hosts", "localhost")
    return [figure("synapse", synapses, cost)]


CASES: dict[str, Case] = {
    "power-law STDP": rule(STDP, params={"lambda": 0.001}),
    "Vogels": rule("vogels_sprekeler_synapse", params={"Wmax": 0.3}),
    "triplet": rule(TRIPLET, params={"Wmax": 0.3}),
    "dopamine": rule("stdp_dopamine_synapse", REWARD, volume_transmitter="reward", params={"A_plus": 0.001}),
    "normalization": rule(TRIPLET, params={"Wmax": 0.3}, normalization={"interval": 20, "mean": 0.05}),
    "a schedule": rule(STDP, params={"lambda": 0}, schedule=SCHEDULE),
    "a rule in NESTML": rule(str(Path(__file__).with_name("rule.nestml"))),
    "aeif_psc_exp in NESTML": driven(str(TOP / "models/nestml/aeif_psc_exp.nestml"), 11_300, 400),
    "mat2_psc_exp in NESTML": driven(str(TOP / "models/nestml/mat2_psc_exp.nestml"), 11_300, 40),
    "weight_recorder": weight_recorder,
    "weights onto 10 neurons": partial(weights, options=("--targets", "1-10"), rows=10 * INDEGREE),
    "weights from 10 neurons": partial(weights, options=("--sources", "1-10"), rows=10 * INDEGREE),
    "weights --histogram": partial(weights, options=("--histogram", 30)),
    "weights --means": partial(weights, options=("--means", "--group", "some=1-50")),
    "stats and plot --neurons": of_chosen_neurons,
    "a run that keeps 5 checkpoints": partial(saving, options=("--keep-every", 60)),
    "gather": gather,
}
