"""The actions of pynest_user.py that learn, or that change connections after a Simulate."""

from collections.abc import Callable
from typing import Any

import nest
import numpy as np
from harness import Stopwatch, expect
from pynest_parts import counters, driven_neurons, recorder_of

INDEGREE = 500
CALLS = 10


def recurrent(synapses: int, model: str, **values: object) -> Any:
    neurons = driven_neurons(max(CALLS, synapses // INDEGREE))
    rule = {"rule": "fixed_indegree", "indegree": INDEGREE}
    nest.Connect(neurons, neurons, rule, {"synapse_model": model, "weight": 0.05, "delay": 1.5, **values})
    return neurons


def weights_onto(neuron: Any) -> Any:
    return np.array(nest.GetConnections(target=neuron).weight)


def learn(synapses: int, model: str, prepare: Callable[[Any], object] = id, **values: object) -> Any:
    watch = Stopwatch()
    prepare(neurons := recurrent(synapses, model, **values))
    nest.Simulate(200)
    watch.report(synapses)
    weights = weights_onto(neurons[0])
    expect(len(weights) == INDEGREE and np.ptp(weights) > 0, "they have not learned")
    return weights


def learn_by_vogels(synapses: int) -> None:
    learn(synapses, "vogels_sprekeler_synapse")


def learn_by_triplets(synapses: int) -> None:
    learn(synapses, "stdp_triplet_synapse")


def learn_by_dopamine(synapses: int) -> None:
    transmitter = nest.Create("volume_transmitter")
    nest.SetDefaults(
        "stdp_dopamine_synapse", {"volume_transmitter": transmitter, "A_plus": 0.01, "A_minus": 0.01}
    )
    learn(synapses, "stdp_dopamine_synapse", lambda neurons: nest.Connect(neurons[:2], transmitter))


def learn_with_normalization(synapses: int) -> None:
    nest.Normalize("stdp_triplet_synapse", interval=20.0, mean=0.07)
    expect(abs(learn(synapses, "stdp_triplet_synapse").mean() - 0.07) < 0.02, "they are not normalized")


def record_weights(synapses: int) -> None:
    recorder = nest.Create("weight_recorder")
    nest.CopyModel("stdp_synapse", "recorded", {"weight_recorder": recorder})
    watch = Stopwatch()
    spikes = recorder_of(recurrent(synapses, "recorded"))
    nest.Simulate(200)
    events = len(recorder.events["weights"])
    watch.report(events)
    expect(0.9 < events / spikes.n_events / INDEGREE < 1.1, "events are missing")


def between_calls(work: int, change: Callable[[int], object], calls: int = CALLS) -> None:
    nest.Simulate(3)
    watch = Stopwatch()
    for call in range(calls):
        change(call)
        nest.Simulate(3)
    watch.report(work)


def set_all_lambdas(work: int) -> None:
    neurons = recurrent(work // CALLS, "stdp_synapse")
    between_calls(work, lambda call: nest.GetConnections().set({"lambda": call / 100}))
    expect(set(nest.GetConnections(target=neurons[0]).get("lambda")) == {0.09}, "lambda was not set")


def set_each_lambda(work: int) -> None:
    recurrent(work // CALLS, "stdp_synapse")
    nest.Simulate(3)
    found = nest.GetConnections()
    values = (np.array(found.target) + found.source) / 1e5
    between_calls(work, lambda call: found.set({"lambda": (values * call).tolist()}))
    expect(np.allclose(nest.GetConnections().get("lambda"), values * (CALLS - 1)), "lambda was not set")


def set_one_by_one(sets: int, model: str) -> None:
    """All weights of a Connect, in two halves."""
    recurrent(sets, model, weight=nest.random.uniform(0.01, 0.1))
    nest.Simulate(3)
    found = nest.GetConnections()

    def change(call: int) -> None:
        for each in found[call * len(found) // 2 : (call + 1) * len(found) // 2]:
            each.weight = each.source / 1024

    between_calls(len(found), change, calls=2)
    found = nest.GetConnections()
    expect(np.allclose(found.weight, np.array(found.source) / 1024), "the weights were not set")


def set_single_weights(sets: int) -> None:
    set_one_by_one(sets, "static_synapse")


def set_single_learned_weights(sets: int) -> None:
    set_one_by_one(max(sets, 2 * INDEGREE), "stdp_synapse")


def set_weights_by_pair(sets: int) -> None:
    sources, targets = driven_neurons(CALLS), driven_neurons(max(1, sets // CALLS))
    nest.Connect(sources, targets)

    def change(call: int) -> None:
        for at, target in enumerate(targets):
            nest.GetConnections(sources[call], target).weight += 1.0 + at

    between_calls(sets, change)
    expect(set(weights_onto(targets[-1])) == {len(targets) + 1}, "the weights were not set")


def connect_late(work: int, calls: int = CALLS, synapses: int = 0) -> None:
    neurons = recurrent(synapses or work // calls, "static_synapse")
    between_calls(work, lambda call: nest.Connect(neurons[:9], neurons[call], syn_spec={"delay": 1.5}), calls)
    expect(len(weights_onto(neurons[0])) == INDEGREE + 9, "synapses are missing")


def disconnect_late(work: int, calls: int = CALLS, synapses: int = 0) -> None:
    neurons = recurrent(synapses or work // calls, "static_synapse")
    between_calls(work, lambda call: nest.GetConnections(target=neurons[call]).disconnect(), calls)
    expect(nest.num_connections == INDEGREE * (len(neurons) - calls), "other synapses were removed")


def connect_often(calls: int) -> None:
    connect_late(calls, calls, 200_000)


def disconnect_often(calls: int) -> None:
    disconnect_late(calls, calls, 200_000)


def create_late(work: int) -> None:
    neurons, new = recurrent(work // CALLS, "static_synapse"), []

    def create(call: int) -> None:
        new.append(counters(10))
        nest.Connect(neurons[:10], new[-1], syn_spec={"delay": 1.5})

    between_calls(work, create)
    nest.Simulate(30)
    expect(min(new[-1].V_m) > 0, "the new neurons get no spikes")


def closed_loop(calls: int) -> None:
    neurons, generator = recurrent(1_000_000, "stdp_synapse"), nest.Create("poisson_generator")
    nest.Connect(generator, neurons, syn_spec={"delay": 1.5})
    recorder = recorder_of(neurons[:100])
    for _ in range(calls):
        nest.Simulate(10)
        generator.rate = 100.0 + recorder.n_events % 89
        print(recorder.n_events)
