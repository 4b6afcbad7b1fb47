"""What the benchmark does in a PyNEST script: `pynest_user.py ACTION COUNT THREADS`. It runs in NEST too."""

import fileinput
import sys
import tempfile
from typing import Any

import nest
import numpy as np
import pynest_calls
import pynest_learning
import pynest_space
from harness import Stopwatch, expect
from pynest_parts import FIRING_ONCE, driven_neurons, recorder_of, relayed


def connect_by_rule(synapses: int) -> None:
    rule = {"rule": "fixed_indegree", "indegree": 1000}
    inputs = relayed(synapses // 1000, lambda *ends: nest.Connect(*ends, rule), synapses)
    expect(bool(np.all(inputs == 1000)), "the indegrees are wrong")


def connect_by_outdegree(synapses: int) -> None:
    rule = {"rule": "fixed_outdegree", "outdegree": 1000}
    inputs = relayed(synapses // 1000, lambda *ends: nest.Connect(*ends, rule), synapses)
    expect(inputs.sum() == synapses, "synapses are missing")


def connect_with_gaps(synapses: int) -> None:
    rule = {"rule": "fixed_indegree", "indegree": 1000}
    inputs = relayed(
        synapses // 1000, lambda sources, targets: nest.Connect(sources[::3], targets, rule), synapses
    )
    expect(bool(np.all(inputs == 1000)), "the indegrees are wrong")


def connect_by_expressions(synapses: int) -> None:
    rule = {"rule": "fixed_indegree", "indegree": 1000}
    weight = nest.logic.conditional(nest.random.uniform() < 0.25, 4 + nest.random.normal(), 0.0)
    values = {"weight": weight, "delay": 1.2 + nest.math.min(nest.random.exponential(0.7), 3.0)}
    inputs = relayed(synapses // 1000, lambda *ends: nest.Connect(*ends, rule, values), synapses)
    expect(abs(inputs.mean() - 1000) < 400 / len(inputs) ** 0.5, "the mean weight is wrong")


def connect_to_ports(synapses: int) -> None:
    size = synapses // 1000
    watch = Stopwatch()
    sources = nest.Create("iaf_psc_delta", size, FIRING_ONCE)
    times = {"tau_syn": [0.1, 0.2, 0.3, 0.4], "tau_m": 1e6, "V_th": 1e9}
    targets = nest.Create("iaf_psc_exp_multisynapse", size, times)
    for port in range(1, 5):
        nest.Connect(sources, targets, {"rule": "fixed_indegree", "indegree": 250}, {"receptor_type": port})
    nest.Simulate(5)
    watch.report(synapses)
    expect(np.allclose(targets.V_m, -69), "the charges are wrong")


def connect_arrays(synapses: int) -> None:
    size, draw = synapses // 100, np.random.default_rng(1)
    sources, targets = draw.integers(size, size=(2, synapses))
    values = {"weight": draw.integers(1, 9, synapses) * 1.0, "delay": draw.integers(15, 40, synapses) / 10}
    inputs = relayed(
        size, lambda *_: nest.Connect(sources + 1, targets + size + 1, "one_to_one", values), synapses
    )
    expect(np.array_equal(inputs, np.bincount(targets, values["weight"], size)), "the input is wrong")


def connect_each(calls: int) -> None:
    def connect(sources: Any, targets: Any) -> None:
        for index in range(calls):
            nest.Connect(sources, targets[index], {"rule": "fixed_indegree", "indegree": 1 + index % 100})

    inputs = relayed(calls, connect, calls)
    expect(np.array_equal(inputs, 1 + np.arange(calls) % 100), "the indegrees are wrong")


def create_each(calls: int) -> None:
    watch = Stopwatch()
    for index in range(calls):
        nest.Create("iaf_psc_exp", params={"V_m": -50.0 if index % 2 == 0 else -70.0})
    recorder = recorder_of(nest.GetNodes())
    nest.Simulate(5)
    watch.report(calls)
    expect(sorted(recorder.events["senders"]) == list(range(1, calls + 1, 2)), "other neurons have fired")


def set_and_get(count: int) -> None:
    potentials = np.linspace(-69, -60, count)
    watch = Stopwatch()
    neurons = nest.Create("iaf_psc_exp", count)
    neurons.V_m = potentials
    nest.Simulate(10)
    decayed = neurons.V_m
    watch.report(count)
    expect(np.allclose(decayed, -70 + (potentials + 70) / np.e), "the potentials have not decayed")


def get_connections(synapses: int) -> None:
    neurons = driven_neurons(synapses // 1000)
    rule = {"rule": "fixed_indegree", "indegree": 1000}
    nest.Connect(neurons, neurons, rule, {"weight": nest.random.uniform(1, 2)})
    watch = Stopwatch()
    columns = nest.GetConnections().get(["target", "weight"])
    watch.report(synapses)
    expect(bool(np.all(np.bincount(columns["target"])[1:] == 1000)), "the indegrees are wrong")
    expect(1 <= min(columns["weight"]) < max(columns["weight"]) <= 2, "the weights are out of range")


def record_parrots(spikes: int, **params: object) -> Any:
    parrots = nest.Create("parrot_neuron", spikes // 100)
    nest.Connect(nest.Create("spike_generator", params={"spike_times": np.arange(1.0, 101)}), parrots)
    recorder = recorder_of(parrots, **params)
    nest.Simulate(105)
    return recorder


def spikes_in_memory(spikes: int) -> None:
    watch = Stopwatch()
    senders = record_parrots(spikes).events["senders"]
    watch.report(spikes)
    expect(np.array_equal(np.bincount(senders)[1:], np.full(spikes // 100, 100)), "spikes are missing")


def spikes_in_files(spikes: int) -> None:
    with tempfile.TemporaryDirectory() as nest.data_path:
        watch = Stopwatch()
        names = record_parrots(spikes, record_to="ascii").filenames
        watch.report(spikes)
        with fileinput.input(names, mode="rb") as lines:
            expect(sum(line[:1].isdigit() for line in lines) == spikes, "lines are missing")


def multimeter(samples: int) -> None:
    neurons = nest.Create("iaf_psc_exp", samples // 1000, {"V_m": -60.0})
    meter = nest.Create("multimeter", params={"record_from": ["V_m"], "interval": 0.1, "stop": 100.0})
    nest.Connect(meter, neurons)
    watch = Stopwatch()
    nest.Simulate(105)
    events = meter.events
    watch.report(samples)
    expect(len(events["V_m"]) == samples, "samples are missing")
    expect(np.allclose(events["V_m"], -70 + 10 * np.exp(-events["times"] / 10)), "the potentials are wrong")


def main(action: str, count: str, threads: str) -> None:
    nest.set(verbosity=nest.VerbosityLevel.ERROR, local_num_threads=int(threads))
    (vars(pynest_calls) | vars(pynest_learning) | vars(pynest_space) | globals())[action](int(count))


if __name__ == "__main__":
    main(*sys.argv[1:])
