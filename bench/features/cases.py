"""The commands. Each checks its answer."""

import csv
import json
import os
import struct
import subprocess
import sys
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

import networks
from harness import Case, Cost, Figure, Harness, Lacking, Run, expect
from networks import INDEGREE

Network = Callable[[int], str]

NEURONS = 40_000
SPIKES = 100_000_000
USER = Path(__file__).with_name("python_user.py")
STDP = "stdp_pl_synapse_hom"


def figure(unit: str, work: float, cost: Cost) -> Figure:
    return Figure(unit, work, cost.seconds, cost.peak_bytes)


def building(run: Run) -> Figure:
    """All of the command but simulating and saving, so reading the model counts."""
    seconds = run.cost.seconds - run.report["simulate_s"] - run.report["final_save_s"]
    return Figure("synapse built", run.report["synapses"], seconds, run.cost.peak_bytes)


def delivering(run: Run) -> Figure:
    return Figure("delivery", run.report["synaptic_events"], run.report["simulate_s"], run.cost.peak_bytes)


def reference(harness: Harness, size: float) -> list[Figure]:
    file = harness.write(networks.recurrent(round(NEURONS * size), 100))
    run = harness.simulate(harness.spikemux, "reference", file)
    expect(run.report["record_digest"] == harness.run(file).report["record_digest"], "the records differ")
    return [building(run), delivering(run)]


def resume(harness: Harness, size: float, network: Network, options: tuple[object, ...] = ()) -> list[Figure]:
    """Loads a checkpoint, simulates 3 ms and saves again."""
    file = harness.write(network(round(NEURONS * size)))
    return resumed(harness, file, harness.run(file, "--duration", 297, *options).folder)


def convert(harness: Harness, size: float) -> list[Figure]:
    """As `resume`, of an earlier release's folder."""
    if harness.earlier is None:
        raise Lacking("--earlier")
    file = harness.write(plastic(round(NEURONS * size)))
    old = harness.simulate(harness.earlier, "run", file, "--threads", harness.threads, "--duration", 297)
    return resumed(harness, file, old.folder)


def saving(harness: Harness, size: float, options: tuple[object, ...]) -> list[Figure]:
    run = harness.checked_run(plastic(round(NEURONS * size)), *options)
    return [figure("delivery", run.report["synaptic_events"], run.cost)]


def resumed(harness: Harness, file: Path, folder: Path, *options: object) -> list[Figure]:
    cost = harness.execute(harness.spikemux, "resume", folder, "--duration", 300, *options)
    run = Run(file, folder, cost, json.loads((folder / "report.json").read_text()))
    harness.check(run)
    return [figure("synapse", run.report["synapses"], cost)]


def branch(harness: Harness, size: float) -> list[Figure]:
    """As `resume`, onto two processes."""
    file = harness.write(plastic(round(NEURONS * size)))
    origin = harness.run(file, "--duration", 297).folder
    layout = ("--processes", 2, "--threads", max(1, harness.threads // 2))
    run = replace(
        harness.simulate(harness.spikemux, "branch", origin, "--duration", 300, *layout), model=file
    )
    harness.check(run)
    return [figure("synapse", run.report["synapses"], run.cost)]


def start_up(harness: Harness, size: float) -> list[Figure]:
    file = harness.write(networks.wired(max(10, round(100 * size)), "all_to_all"))
    runs = [harness.simulate(harness.spikemux, "run", file) for _ in range(10)]
    harness.check(runs[0])
    return [figure("run", 1, min((run.cost for run in runs), key=lambda cost: cost.seconds))]


def read_export(program: Path, header_lines: int, *arguments: object) -> tuple[list[bytes], bytes, int, int]:
    """Its header, its first megabyte, and the lines and bytes after the header."""
    command = [str(word) for word in (program, *arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
        assert child.stdout is not None
        header = [child.stdout.readline() for _ in range(header_lines)]
        start = chunk = child.stdout.read(1 << 20)
        lines = size = 0
        while chunk:
            lines, size = lines + chunk.count(b"\n"), size + len(chunk)
            chunk = child.stdout.read(1 << 20)
    return header, start, lines, size


def weights(harness: Harness, size: float, network: Network, synapse_type: str, types: int) -> list[Figure]:
    file = harness.write(network(round(NEURONS / 4 * size)))
    run = harness.run(file)
    options = ("--synapse-type", synapse_type)
    cost = harness.best(harness.spikemux, "weights", run.folder, *options, "--output", os.devnull)
    other = harness.simulate(harness.yardstick, "run", file, "--processes", 3, "--threads", 2)
    export = read_export(harness.spikemux, 1, "weights", run.folder, *options)
    expect(
        export == read_export(harness.yardstick, 1, "weights", other.folder, *options),
        "layouts' weights differ",
    )
    expect(export[2] == run.report["synapses"] // types, "rows are missing")
    return [figure("row", export[2], cost)]


def record(harness: Harness, size: float, *options: object) -> Run:
    return harness.run(harness.write(networks.many_spikes(round(SPIKES * size))), *options)


def recording(harness: Harness, size: float) -> list[Figure]:
    run = harness.checked_run(networks.many_spikes(round(SPIKES * size)))
    return [figure("spike", run.report["spikes"], run.cost)]


def spikes(harness: Harness, size: float, form: str) -> list[Figure]:
    """Checks the count, and the first spikes against the binary export's."""
    run = record(harness, size)
    cost = harness.best(harness.spikemux, "spikes", run.folder, "--format", form, "--output", os.devnull)
    _, pairs, _, binary_bytes = read_export(harness.spikemux, 1, "spikes", run.folder, "--format", "binary")
    expect(binary_bytes == 8 * run.report["spikes"], "spikes are missing")
    if form != "binary":
        _, text, lines, _ = read_export(
            harness.spikemux, 3 * (form == "nest"), "spikes", run.folder, "--format", form
        )
        expect(lines == run.report["spikes"], "lines are missing")
        unit_steps = 1 if form == "text" else 1 / networks.STEP_MS
        for line, pair in zip(text.splitlines()[:1000], struct.iter_unpack("<II", pairs), strict=False):
            neuron, time = line.split()
            expect((round(float(time) * unit_steps), int(neuron)) == pair, f"{line!r} is not {pair}")
    return [figure("spike", run.report["spikes"], cost)]


def chosen_spikes(harness: Harness, size: float) -> list[Figure]:
    """Every seventh of the first 1,000 neurons. The work is the whole record."""
    run = record(harness, size)
    chosen = range(1, min(1000, run.report["neurons"]), 7)
    command = ("spikes", run.folder, "--neurons", ",".join(map(str, chosen)), "--format", "binary")
    cost = harness.best(harness.spikemux, *command, "--output", os.devnull)
    pairs = struct.iter_unpack("<II", read_export(harness.spikemux, 1, *command)[1])
    expect({neuron for _, neuron in pairs} == set(chosen), "other neurons were chosen")
    return [figure("spike", run.report["spikes"], cost)]


def stats(harness: Harness, size: float) -> list[Figure]:
    run = record(harness, size)
    cost = harness.best(harness.spikemux, "stats", run.folder, "--window", 130)
    counted = sum(int(row["spikes"]) for row in csv.DictReader(cost.output.splitlines()))
    expect(counted == run.report["spikes"], "spikes are missing")
    return [figure("spike", counted, cost)]


def verify(harness: Harness, size: float, network: Network) -> list[Figure]:
    """Of one neuron in a hundred. It fails unless they agree."""
    neurons = round(NEURONS * size)
    run, sample = harness.run(harness.write(network(neurons))), max(1, neurons // 100)
    cost = harness.best(harness.spikemux, "verify", run.folder, "--neurons", sample)
    return [figure("delivery", run.report["synaptic_events"] * sample / neurons, cost)]


def sonata(harness: Harness, size: float) -> list[Figure]:
    run = record(harness, size)
    file = harness.new_path(".h5")
    cost = harness.best(harness.spikemux, "spikes", run.folder, "--format", "sonata", "--output", file)
    harness.execute(sys.executable, USER, "check_sonata", run.folder, file)
    return [figure("spike", run.report["spikes"], cost)]


def plot(harness: Harness, size: float, ending: str, start: bytes) -> list[Figure]:
    run = record(harness, size)
    file = harness.new_path(ending)
    cost = harness.best(harness.spikemux, "plot", run.folder, "--output", file)
    expect(start in file.read_bytes()[:200], f"the plot is no {ending} file")
    return [figure("spike", run.report["spikes"], cost)]


def compare(harness: Harness, size: float) -> list[Figure]:
    run, other = record(harness, size), record(harness, size, "--processes", 2)
    return [
        figure(
            "spike", run.report["spikes"], harness.best(harness.spikemux, "compare", run.folder, other.folder)
        )
    ]


def sampled_run(harness: Harness, size: float) -> Run:
    return harness.run(harness.write(networks.sampled(round(10_000 * size))))


def multimeter(harness: Harness, size: float) -> list[Figure]:
    run = sampled_run(harness, size)
    expected = harness.simulate(harness.yardstick, "reference", run.model)
    harness.execute(harness.spikemux, "compare", run.folder, expected.folder)
    return [figure("sample", run.report["neurons"] * run.report["last_step"], run.cost)]


def traces(harness: Harness, size: float, form: str, header_lines: int) -> list[Figure]:
    run = sampled_run(harness, size)
    command = ("traces", run.folder, "--recorder", "V", "--format", form)
    cost = harness.best(harness.spikemux, *command, "--output", os.devnull)
    samples = read_export(harness.spikemux, header_lines, *command)[2]
    expect(samples == run.report["neurons"] * run.report["last_step"], "samples are missing")
    return [figure("sample", samples, cost)]


def forecast(harness: Harness, size: float, verb: str) -> list[Figure]:
    """Of a run on 16 processes. `plan` counts all synapses, and `rehearse` those of its rank."""
    neurons = 16 * max(1, round(NEURONS * size))
    file = harness.write(networks.recurrent(neurons))
    layout = ("--processes", 16, "--threads", harness.threads, "--workers", harness.threads)
    cost = harness.best(harness.spikemux, verb, file, *layout, "--json")
    synapses = json.loads(cost.output[cost.output.index("{") :])["synapses"]
    expect(synapses == neurons * INDEGREE // (1 if verb == "plan" else 16), "synapses are missing")
    return [figure("synapse", synapses, cost)]


def by_total_number(neurons: int) -> str:
    return networks.wired(neurons, "fixed_total_number", N=INDEGREE * neurons)


SLICES = ("--checkpoint-every", 21, "--weights-every", "8checkpoints")
WHOLE = ("--checkpoint-every", 21, "--weights-every", "checkpoint")
plastic = partial(networks.typed, synapse=STDP, types=1)

CASES: dict[str, Case] = {
    "start-up": start_up,
    "reference": reference,
    "resume, static": partial(resume, network=networks.recurrent),
    "resume, STDP, whole": partial(resume, network=plastic, options=("--weights-every", "checkpoint")),
    "resume, STDP, brief": partial(resume, network=plastic, options=("--weights-every", 1000)),
    "resume, STDP, slices": partial(resume, network=plastic, options=SLICES),
    "resume, STDP, of an earlier format": convert,
    "a run with 15 whole checkpoints": partial(saving, options=WHOLE),
    "a run with 15 checkpoints of slices": partial(saving, options=SLICES),
    "resume, 100 tsodyks2 types": partial(
        resume, network=partial(networks.typed, synapse="tsodyks2_synapse", types=100)
    ),
    "branch, STDP": branch,
    "weights, static": partial(weights, network=by_total_number, synapse_type="static_synapse", types=1),
    "weights, STDP": partial(weights, network=plastic, synapse_type="t0", types=1),
    "weights, one of 100 types": partial(
        weights, network=partial(networks.typed, synapse=STDP, types=100), synapse_type="t50", types=100
    ),
    "recording": recording,
    **{f"spikes, {form}": partial(spikes, form=form) for form in ("text", "nest", "gdf", "binary")},
    "spikes, sonata": sonata,
    "spikes, chosen neurons": chosen_spikes,
    "stats": stats,
    "verify, static": partial(verify, network=networks.recurrent),
    "verify, STDP": partial(verify, network=plastic),
    "plot, SVG": partial(plot, ending=".svg", start=b"<svg"),
    "plot, PNG": partial(plot, ending=".png", start=b"PNG"),
    "compare": compare,
    "multimeter": multimeter,
    "traces, csv": partial(traces, form="csv", header_lines=1),
    "traces, nest": partial(traces, form="nest", header_lines=3),
    "plan": partial(forecast, verb="plan"),
    "rehearse": partial(forecast, verb="rehearse"),
}
