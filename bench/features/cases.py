"""The command line's features. Each checks its answer."""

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
from harness import Case, Cost, Figure, Harness, Run, expect
from networks import INDEGREE, model, population, uniform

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


def setting_up(run: Run) -> Figure:
    return replace(building(run), unit="neuron built", work=run.report["neurons"])


def delivering(run: Run) -> Figure:
    return Figure("delivery", run.report["synaptic_events"], run.report["simulate_s"], run.cost.peak_bytes)


def updating(run: Run) -> Figure:
    steps = run.report["neurons"] * run.report["last_step"]
    return Figure("neuron step", steps, run.report["simulate_s"], run.cost.peak_bytes)


def simulation(network: Network, count: int, *figures: Callable[[Run], Figure]) -> Case:
    def measure(harness: Harness, size: float) -> list[Figure]:
        run = harness.checked_run(network(max(1, round(count * size))))
        return [read(run) for read in figures]

    return measure


def edge_file(harness: Harness, size: float) -> list[Figure]:
    return [building(harness.checked_run(networks.from_file(round(1e7 * size), harness.new_path(".csv"))))]


def reference(harness: Harness, size: float) -> list[Figure]:
    file = harness.write(networks.recurrent(round(NEURONS * size), 100))
    run = harness.simulate(harness.spikemux, "reference", file)
    expect(run.report["record_digest"] == harness.run(file).report["record_digest"], "the records differ")
    return [building(run), delivering(run)]


def resume(harness: Harness, size: float, network: Network, saving: tuple[object, ...] = ()) -> list[Figure]:
    """Loads a checkpoint, simulates 3 ms and saves again."""
    file = harness.write(network(round(NEURONS * size)))
    folder = harness.run(file, "--duration", 297, *saving).folder
    cost = harness.execute(harness.spikemux, "resume", folder, "--duration", 300)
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


def rule(name: str, keys: Callable[[int], dict[str, object]], neurons: int = NEURONS) -> Case:
    return simulation(lambda count: networks.wired(count, name, **keys(count)), neurons, building)


def neuron(name: str, *stimuli: str, **params: object) -> Case:
    def network(count: int) -> str:
        return model(300, population(count, "n", name, **params), *stimuli)

    return simulation(network, 10 * NEURONS, updating)


def synapse(name: str, types: int) -> Case:
    return simulation(partial(networks.typed, synapse=name, types=types), NEURONS, building, delivering)


def all_to_all(synapses: int) -> str:
    return networks.wired(round(synapses**0.5), "all_to_all")


def relay(neurons: int) -> str:
    """Parrots with Poisson input, which 100 parrots each repeat."""
    sources = networks.parrots(neurons) + networks.poisson(20)
    targets = networks.parrots(neurons, "out")
    return model(300, sources, targets, networks.projection(target="out", indegree=100))


def by_total_number(neurons: int) -> str:
    return networks.wired(neurons, "fixed_total_number", N=INDEGREE * neurons)


def sparse_total_number(neurons: int) -> str:
    """Ten projections, each with one synapse for a neuron."""
    return model(20, population(neurons), networks.projection("fixed_total_number", N=neurons) * 10)


DISTINCT: dict[str, object] = {"allow_multapses": False, "allow_autapses": False}
LOGNORMAL = {"distribution": "lognormal", "mean": 0, "std": 1, "min": 1.5, "max": 10}
TIMES_MS = list(range(1, 300))
GENERATORS: dict[str, dict[str, object]] = {
    "inhomogeneous_poisson_generator": {"rate_times": TIMES_MS, "rate_values": TIMES_MS},
    "dc_generator": {"amplitude": 5},
    "step_current_generator": {"amplitude_times": TIMES_MS, "amplitude_values": TIMES_MS, "weight": 0.01},
    "noise_generator": {"std": 50},
}
plastic = partial(networks.typed, synapse=STDP, types=1)

CASES: dict[str, Case] = {
    "fixed_indegree": rule("fixed_indegree", lambda _: {"indegree": INDEGREE}),
    "fixed_indegree, no multapses": rule(
        "fixed_indegree", lambda n: {"indegree": min(n - 1, INDEGREE)} | DISTINCT
    ),
    "fixed_indegree, truncated lognormal delays": rule(
        "fixed_indegree", lambda _: {"indegree": INDEGREE, "delay": LOGNORMAL}
    ),
    "fixed_total_number": simulation(by_total_number, NEURONS, building),
    "fixed_total_number, no multapses": rule(
        "fixed_total_number", lambda n: {"N": min(n // 2, INDEGREE) * n} | DISTINCT
    ),
    "fixed_total_number, sparse": simulation(sparse_total_number, 1_000_000, building),
    "pairwise_bernoulli": rule("pairwise_bernoulli", lambda n: {"p": min(0.5, INDEGREE / n)}),
    "pairwise_bernoulli, sparse": rule("pairwise_bernoulli", lambda n: {"p": 10 / n}, 1_000_000),
    "one_to_one": rule("one_to_one", lambda _: {}, 2_000_000),
    "all_to_all": simulation(all_to_all, NEURONS * INDEGREE, building),
    "from_file": edge_file,
    "iaf_psc_exp": neuron("iaf_psc_exp"),
    "iaf_psc_alpha": neuron("iaf_psc_alpha"),
    "iaf_psc_delta": neuron("iaf_psc_delta"),
    "iaf_cond_exp": neuron("iaf_cond_exp"),
    "iaf_psc_alpha, own time constants": neuron(
        "iaf_psc_alpha", tau_m=uniform(10, 11), tau_syn_ex=uniform(1, 3)
    ),
    "poisson_generator, 10 Hz": neuron("iaf_psc_exp", networks.poisson(10)),
    "poisson_generator, 8 kHz": neuron("iaf_psc_exp", networks.poisson(8000, weight=0.1)),
    "poisson_generator, 1 MHz": neuron("iaf_psc_exp", networks.poisson(1e6, weight=0.001)),
    **{name: neuron("iaf_psc_exp", networks.stimulus(name, **keys)) for name, keys in GENERATORS.items()},
    "spike_generator": simulation(networks.spike_generators, NEURONS, updating),
    "parrot_neuron": simulation(relay, NEURONS, delivering),
    "static_synapse": synapse("static_synapse", 1),
    "tsodyks2_synapse": synapse("tsodyks2_synapse", 1),
    STDP: synapse(STDP, 1),
    "1,000 static types": synapse("static_synapse", 1000),
    "100 tsodyks2 types": synapse("tsodyks2_synapse", 100),
    "100 STDP types": synapse(STDP, 100),
    "delays of one step": simulation(partial(networks.recurrent, delay=0.1), NEURONS, delivering),
    "delays from 0.1 to 20 ms": simulation(
        partial(networks.recurrent, delay=uniform(0.1, 20)), NEURONS, delivering
    ),
    "delays from 1.5 ms to 1 s": simulation(
        partial(networks.recurrent, duration_ms=1500, delay=uniform(1.5, 1000)), NEURONS, delivering
    ),
    "500 populations, 10,000 projections": simulation(
        partial(networks.areas, size=80, rule="fixed_indegree"), 500, building, delivering
    ),
    "the same by fixed_total_number": simulation(
        partial(networks.areas, size=80, rule="fixed_total_number"), 500, building
    ),
    "20,000 populations of one, with generators": simulation(networks.inputs, 20_000, building, updating),
    "parameters as lists": simulation(networks.listed_parameters, 200_000, setting_up),
    "start-up": start_up,
    "reference": reference,
    "resume, static": partial(resume, network=networks.recurrent),
    "resume, STDP, whole": partial(resume, network=plastic, saving=("--weights-every", "checkpoint")),
    "resume, STDP, brief": partial(resume, network=plastic, saving=("--weights-every", 1000)),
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
    "plot, SVG": partial(plot, ending=".svg", start=b"<svg"),
    "plot, PNG": partial(plot, ending=".png", start=b"PNG"),
    "compare": compare,
    "multimeter": multimeter,
    "traces, csv": partial(traces, form="csv", header_lines=1),
    "traces, nest": partial(traces, form="nest", header_lines=3),
    "plan": partial(forecast, verb="plan"),
    "rehearse": partial(forecast, verb="rehearse"),
}
