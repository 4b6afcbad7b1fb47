"""The actions of pynest_user.py that change or read a network between short Simulates."""

from collections.abc import Callable
from typing import Any

import nest
import numpy as np
from harness import Stopwatch, expect
from pynest_parts import counters, driven_neurons, recorder_of

CALL_MS = 10.0
GENERATORS = 500


def network() -> tuple[Any, Any, Any]:
    """Its neurons, which have 2.5 million synapses, their generator and their recorder."""
    threads = nest.local_num_threads
    nest.ResetKernel()
    nest.local_num_threads = threads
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


def fed_counters(model: str, key: str, values: Any) -> Any:
    """Each counter has a generator of its own, and each call a row of the values. Returns their counts."""
    generators, targets = nest.Create(model, GENERATORS), counters(GENERATORS)
    nest.Connect(generators, targets, "one_to_one")
    nest.Simulate(CALL_MS)
    rows = values.tolist()
    watch = Stopwatch()
    for row in rows:
        generators.set([{key: each} for each in row] if values.ndim == 3 else {key: row})
        nest.Simulate(CALL_MS)
    watch.report(len(values))
    generators.stop = nest.biological_time
    nest.Simulate(CALL_MS)
    return np.array(targets.V_m)


def loop_over_rates(calls: int) -> None:
    rates = np.random.default_rng(2).uniform(0, 900, (calls, GENERATORS)) * (np.arange(GENERATORS) % 5)
    counts, means = fed_counters("poisson_generator", "rate", rates), rates.sum(0) * CALL_MS / 1000
    expect(bool(np.all(np.abs(counts - means) <= 7 * np.sqrt(means))), "the counts do not fit the rates")


def loop_over_spike_times(calls: int) -> None:
    times = np.sort(np.random.default_rng(2).integers(1, 10, (calls, GENERATORS, 3)))
    times = times + CALL_MS * np.arange(1, calls + 1)[:, None, None]
    expect(
        np.allclose(fed_counters("spike_generator", "spike_times", times), 3 * calls), "spikes are missing"
    )


def loop_over_amplitudes(calls: int) -> None:
    amplitudes = np.random.default_rng(2).uniform(50, 90, (calls, GENERATORS))
    charges = 250 * fed_counters("dc_generator", "amplitude", amplitudes)
    expect(np.allclose(charges, amplitudes.sum(0) * CALL_MS, 0, 10), "the charges do not fit the currents")


def loop_over_potentials(settings: int) -> None:
    """Twenty times, of all neurons."""
    neurons, draw = nest.Create("iaf_psc_exp", settings // 20), np.random.default_rng(2)
    nest.Simulate(1)
    watch = Stopwatch()
    for _ in range(20):
        neurons.V_m = potentials = draw.uniform(-69, -60, len(neurons))
        nest.Simulate(1)
    watch.report(settings)
    expect(np.allclose(neurons.V_m, -70 + (potentials + 70) * np.exp(-0.1)), "the potentials were not set")


def lesions(work: int) -> None:
    """Four times, another source loses its synapses. Then the first six sources fire."""
    size = work // 4 // 1000
    sources, targets = nest.Create("parrot_neuron", size), counters(size)
    nest.Connect(sources, targets, {"rule": "fixed_outdegree", "outdegree": 1000})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [5.1 * CALL_MS]}), sources[:6])
    nest.Simulate(CALL_MS)
    watch = Stopwatch()
    for index in range(4):
        nest.GetConnections(sources[index], targets).weight = 0.0
        nest.Simulate(CALL_MS)
    watch.report(work)
    nest.Simulate(CALL_MS)
    expect(round(sum(targets.V_m)) == 2000, "other synapses were cut")
