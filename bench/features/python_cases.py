"""The Python package's features. The scripts that use it check their answers, and print their seconds."""

import secrets
import socket
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import networks
from cases import NEURONS, USER, figure, plastic, record, sampled_run
from harness import Case, Figure, Harness, Lacking, Run, expect

PYNEST_USER = Path(__file__).with_name("pynest_user.py")


def timed(harness: Harness, unit: str, *command: object) -> list[Figure]:
    cost = harness.best(*command)
    work, seconds = map(float, cost.output.splitlines()[-1].split())
    return [Figure(unit, work, seconds, cost.peak_bytes)]


def reading(action: str, unit: str, make_run: Callable[[Harness, float], Run]) -> Case:
    return lambda harness, size: timed(
        harness, unit, sys.executable, USER, action, make_run(harness, size).folder
    )


def learned(harness: Harness, size: float) -> Run:
    return harness.run(harness.write(plastic(round(NEURONS / 4 * size))))


def recurrent(harness: Harness, size: float) -> Run:
    return harness.run(harness.write(networks.recurrent(round(NEURONS * size))))


def running(harness: Harness, size: float, action: str, unit: str, count: int) -> list[Figure]:
    return timed(
        harness,
        unit,
        sys.executable,
        USER,
        action,
        harness.scratch,
        max(1, round(count * size)),
        harness.threads,
    )


def script(harness: Harness, size: float, action: str, unit: str, count: int) -> list[Figure]:
    return timed(
        harness, unit, *harness.pynest(), PYNEST_USER, action, max(1, round(count * size)), harness.threads
    )


def free_ports(count: int) -> int:
    """The first of so many in a row on this machine."""
    for first in range(21_000, 30_000, count):
        with suppress(OSError), ExitStack() as stack:
            for port in range(first, first + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first
    raise Lacking("free ports")


def two_machines(harness: Harness) -> tuple[object, ...]:
    """The options for them. Both are this one."""
    secret, first = harness.new_path(), free_ports(20)
    secret.touch(0o600)
    secret.write_text(secrets.token_hex())
    return "--hosts", f"127.0.0.1:{first},127.0.0.1:{first + 10}", "--secret-file", secret, "--timeout", 60


def on_two_machines(harness: Harness, size: float) -> list[Figure]:
    half, cluster = replace(harness, threads=max(1, harness.threads // 2), repeats=1), two_machines(harness)
    user = (PYNEST_USER, "simulate_with_new_input", max(1, round(200 * size)), harness.threads)
    commands = [(*half.pynest(), *cluster, "--host-index", index, *user) for index in (0, 1)]
    with ThreadPoolExecutor(1) as pool:
        serving = pool.submit(half.execute, *commands[1])
        figures = timed(half, "call", *commands[0])
        serving.result()
    return figures


def going_on(harness: Harness, size: float) -> list[Figure]:
    """A kept script is started again, and makes one call more."""
    calls, command = max(1, round(1000 * size)), (*harness.pynest(), "--out", harness.new_path(), PYNEST_USER)
    first = harness.execute(*command, "closed_loop", calls, harness.threads)
    again = harness.execute(*command, "closed_loop", calls + 1, harness.threads)
    expect(again.output.startswith(first.output), "it has got other answers")
    return [figure("call, kept", calls, first), figure("call, again", calls, again)]


SCRIPTS = {
    "a rule": ("connect_by_rule", "synapse", 40_000_000),
    "fixed_outdegree": ("connect_by_outdegree", "synapse", 10_000_000),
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
    "short Simulates, new rates for 500 generators": ("loop_over_rates", "call", 100),
    "short Simulates, new times for 500 generators": ("loop_over_spike_times", "call", 100),
    "short Simulates, new amplitudes for 500 generators": ("loop_over_amplitudes", "call", 100),
    "short Simulates, new potentials": ("loop_over_potentials", "neuron set", 2_000_000),
    "lesions": ("lesions", "synapse and lesion", 40_000_000),
    "Learning, Vogels": ("learn_by_vogels", "synapse", 4_000_000),
    "Learning, triplet": ("learn_by_triplets", "synapse", 4_000_000),
    "Learning, dopamine": ("learn_by_dopamine", "synapse", 4_000_000),
    "Learning, normalization": ("learn_with_normalization", "synapse", 4_000_000),
    "Learning, weight_recorder": ("record_weights", "event", 400_000),
    "Learning, a new lambda for all": ("set_all_lambdas", "synapse and call", 40_000_000),
    "Learning, a new lambda for each": ("set_each_lambda", "synapse and call", 1_000_000),
    "Learning, single static weights": ("set_single_weights", "set", 40_000),
    "Learning, static weights by GetConnections": ("set_weights_by_pair", "set", 2000),
    "Learning, single learned weights": ("set_single_learned_weights", "set", 4000),
    "Learning, Connect after Simulate": ("connect_late", "synapse and call", 40_000_000),
    "Learning, Disconnect after Simulate": ("disconnect_late", "synapse and call", 40_000_000),
    "Learning, Create after Simulate": ("create_late", "synapse and call", 40_000_000),
    "Learning, many Connects between Simulates": ("connect_often", "call", 300),
    "Learning, many Disconnects between Simulates": ("disconnect_often", "call", 300),
    "sources with gaps": ("connect_with_gaps", "synapse", 40_000_000),
    "expressions": ("connect_by_expressions", "synapse", 40_000_000),
    "receptor ports": ("connect_to_ports", "synapse", 40_000_000),
    "space, a mask and a kernel": ("connect_by_distance", "synapse", 10_000_000),
    "space, a Create and a Connect for each layer": ("connect_layers", "layer", 100),
    "space, a Connect for each neuron": ("connect_each_by_distance", "call", 400),
    "space, SelectNodesByMask": ("select_by_mask", "call", 400),
    "space, FindNearestElement": ("find_nearest", "call", 400),
    "space, GetTargetNodes": ("get_target_nodes", "call", 400),
    "space, GetPosition and Distance": ("get_distances", "neuron", 1_000_000),
}

CASES: dict[str, Case] = {
    "spikes": reading("read_spikes", "spike", record),
    "iter_spikes": reading("iterate_spikes", "spike", record),
    "to_neo": reading("to_neo", "neuron", recurrent),
    "stats": reading("read_stats", "spike", record),
    "weights": reading("read_weights", "row", learned),
    "Learning, weights onto 10 neurons": reading("read_chosen_weights", "synapse", learned),
    "Learning, weight_histogram": reading("read_histogram", "synapse", learned),
    "traces": reading("read_traces", "sample", sampled_run),
    "run from edge arrays": partial(running, action="run_edges", unit="synapse", count=10_000_000),
    "run from many sections": partial(running, action="run_sections", unit="projection", count=10_000),
    "resume and branch": partial(running, action="resume_and_branch", unit="synapse", count=40_000_000),
    **{
        f"PyNEST, {name}": partial(script, action=action, unit=unit, count=count)
        for name, (action, unit, count) in SCRIPTS.items()
    },
    "Learning, going on with a kept script": going_on,
    "a script on two machines, with new input": on_two_machines,
}
