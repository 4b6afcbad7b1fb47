"""What the benchmark does in a PyNEST script: `pynest_user.py ACTION COUNT`. It runs in NEST too."""

import sys
import tempfile
from collections.abc import Callable
from typing import Any

import nest
import numpy as np
from harness import Stopwatch, expect

CALL_MS = 10.0


def driven_neurons(count: int) -> Any:
    """All of them fire within 30 ms."""
    return nest.Create("iaf_psc_exp", count, {"I_e": np.linspace(400, 500, count)})


def recorder_of(neurons: Any, **params: object) -> Any:
    recorder = nest.Create("spike_recorder", params=params)
    nest.Connect(neurons, recorder)
    return recorder


def relayed(size: int, connect: Callable[[Any, Any], object], synapses: int) -> Any:
    """Times the connecting and simulating of neurons that fire once. Returns their targets' input counts."""
    watch = Stopwatch()
    sources = nest.Create("iaf_psc_delta", size, {"V_m": -50.0})
    targets = nest.Create("iaf_psc_delta", size, {"E_L": 0.0, "V_m": 0.0, "V_th": 1e9, "tau_m": 1e12})
    connect(sources, targets)
    nest.Simulate(5)
    watch.report(synapses)
    return np.rint(targets.V_m)


def connect_by_rule(synapses: int) -> None:
    rule = {"rule": "fixed_indegree", "indegree": 1000}
    inputs = relayed(synapses // 1000, lambda *ends: nest.Connect(*ends, rule), synapses)
    expect(bool(np.all(inputs == 1000)), "the indegrees are wrong")


def connect_by_outdegree(synapses: int) -> None:
    rule = {"rule": "fixed_outdegree", "outdegree": 1000}
    inputs = relayed(synapses // 1000, lambda *ends: nest.Connect(*ends, rule), synapses)
    expect(inputs.sum() == synapses, "synapses are missing")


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
        [name] = record_parrots(spikes, record_to="ascii").filenames
        watch.report(spikes)
        with open(name, "rb") as file:
            expect(sum(line[:1].isdigit() for line in file) == spikes, "lines are missing")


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


def network() -> tuple[Any, Any, Any]:
    """Its neurons, which have 2.5 million synapses, their generator and their recorder."""
    nest.ResetKernel()
    neurons, generator = driven_neurons(2500), nest.Create("spike_generator")
    synapse = {"weight": nest.random.uniform(-3, 3), "delay": 1.0}
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 1000}, synapse)
    nest.Connect(generator, neurons, syn_spec={"weight": 500.0})
    return neurons, generator, recorder_of(neurons)


def in_calls(calls: int, each_call: Callable[[Any, Any, Any], object], input_ms: Any = ()) -> None:
    """Checks the spikes against those of one Simulate, whose generator has these times."""
    neurons, generator, recorder = network()
    watch = Stopwatch()
    for _ in range(calls):
        nest.Simulate(CALL_MS)
        each_call(neurons, generator, recorder)
    events = recorder.events
    watch.report(calls)
    _, generator, recorder = network()
    generator.spike_times = list(input_ms)
    nest.Simulate(calls * CALL_MS)
    for key, expected in recorder.events.items():
        expect(np.array_equal(events[key], expected), f"the {key} differ from those of one Simulate")


def simulate_often(calls: int) -> None:
    in_calls(calls, lambda neurons, generator, recorder: recorder.n_events)


def simulate_with_new_input(calls: int) -> None:
    def give_input(neurons: Any, generator: Any, recorder: Any) -> None:
        generator.spike_times = [nest.biological_time + 1]

    in_calls(calls, give_input, np.arange(1, calls) * CALL_MS + 1)


def simulate_and_read_potentials(calls: int) -> None:
    in_calls(calls, lambda neurons, generator, recorder: neurons.V_m)


if __name__ == "__main__":
    globals()[sys.argv[1]](int(sys.argv[2]))
