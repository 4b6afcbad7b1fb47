"""The Python package's features. The scripts that use it check their answers, and print their seconds."""

import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import networks
from cases import NEURONS, USER, plastic, record, sampled_run
from harness import Case, Figure, Harness, Run

PYNEST_USER = Path(__file__).with_name("pynest_user.py")


def timed(harness: Harness, unit: str, *arguments: object) -> list[Figure]:
    cost = harness.best(sys.executable, *arguments)
    work, seconds = map(float, cost.output.split())
    return [Figure(unit, work, seconds, cost.peak_bytes)]


def reading(action: str, unit: str, make_run: Callable[[Harness, float], Run]) -> Case:
    return lambda harness, size: timed(harness, unit, USER, action, make_run(harness, size).folder)


def learned(harness: Harness, size: float) -> Run:
    return harness.run(harness.write(plastic(round(NEURONS / 4 * size))))


def recurrent(harness: Harness, size: float) -> Run:
    return harness.run(harness.write(networks.recurrent(round(NEURONS * size))))


def running(harness: Harness, size: float, action: str, unit: str, count: int) -> list[Figure]:
    return timed(harness, unit, USER, action, harness.scratch, max(1, round(count * size)), harness.threads)


def script(harness: Harness, size: float, action: str, unit: str, count: int) -> list[Figure]:
    pynest = ("-m", "spikemux.nest", "--threads", harness.threads, PYNEST_USER)
    return timed(harness, unit, *pynest, action, max(1, round(count * size)))


SCRIPTS = {
    "a rule": ("connect_by_rule", "synapse", 40_000_000),
    "a listed rule": ("connect_by_outdegree", "synapse", 10_000_000),
    "Connect with arrays": ("connect_arrays", "synapse", 10_000_000),
    "a Connect for each neuron": ("connect_each", "call", 10_000),
    "a Create for each neuron": ("create_each", "call", 10_000),
    "set and get": ("set_and_get", "neuron", 1_000_000),
    "GetConnections": ("get_connections", "synapse", 10_000_000),
    "spikes in memory": ("spikes_in_memory", "spike", 10_000_000),
    "spikes in files": ("spikes_in_files", "spike", 10_000_000),
    "a multimeter": ("multimeter", "sample", 10_000_000),
    "short Simulates": ("simulate_often", "call", 200),
    "short Simulates, with new input": ("simulate_with_new_input", "call", 200),
    "short Simulates, reading V_m": ("simulate_and_read_potentials", "call", 200),
}

CASES: dict[str, Case] = {
    "spikes": reading("read_spikes", "spike", record),
    "iter_spikes": reading("iterate_spikes", "spike", record),
    "to_neo": reading("to_neo", "neuron", recurrent),
    "weights": reading("read_weights", "row", learned),
    "traces": reading("read_traces", "sample", sampled_run),
    "run from edge arrays": partial(running, action="run_edges", unit="synapse", count=10_000_000),
    "run from many sections": partial(running, action="run_sections", unit="projection", count=10_000),
    "resume and branch": partial(running, action="resume_and_branch", unit="synapse", count=40_000_000),
    **{
        f"PyNEST, {name}": partial(script, action=action, unit=unit, count=count)
        for name, (action, unit, count) in SCRIPTS.items()
    },
}
