"""Weights that a script reads and sets between Simulates, and a new tau_minus."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
LEARNING = "stdp_pl_synapse_hom"


def firing_at(times):
    parrot = nest.Create("parrot_neuron")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
    return parrot


def recorded(neurons):
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    return recorder


print("a weight that each trial depresses a thousandfold is set back")
nest.SetDefaults(LEARNING, {"alpha": 3.0})
times = np.arange(20.0, 7000.0, 25.0)
pre, post = firing_at(times), nest.Create("iaf_psc_exp", params={"tau_syn_ex": 0.1})
nest.Connect(
    nest.Create("spike_generator", params={"spike_times": times - 5}), post, syn_spec={"weight": 1e5}
)
nest.Connect(pre, post, syn_spec={"synapse_model": LEARNING, "weight": 100.0})
recorder, synapse = recorded(post), nest.GetConnections(pre, post)
for _ in range(14):
    nest.Simulate(500)
    print(recorder.n_events, round(synapse.weight, 6), end=" ")
    synapse.weight = 100.0
    print(synapse.weight)

print("a listed Connect and a rule join the same pair")
nest.ResetKernel()
pre, post = firing_at([5.0, 25.0, 45.0]), firing_at([10.0, 30.0])
for label, weight in enumerate(([[40.0]], 0.5, [[3.0]], 7.0)):
    nest.Connect(
        pre, post, syn_spec={"synapse_model": LEARNING + "_lbl", "weight": weight, "synapse_label": label}
    )
nest.Simulate(60)
print([round(nest.GetConnections(synapse_label=label).weight, 5) for label in range(4)])

print("a new weight is the very number, and so reaches the threshold")
for old, new in ((11.0, 15.0), ([[11.0], [33.0]], [15.0, 45.0])):
    nest.ResetKernel()
    pre, post = firing_at([20.0]), nest.Create("iaf_psc_delta", 2)
    nest.Connect(pre, post, syn_spec={"weight": old})
    recorder, synapses = recorded(post), nest.GetConnections(pre, post)
    nest.Simulate(10)
    synapses.weight = new
    nest.Simulate(20)
    print(synapses.weight, recorder.n_events)
for factor in (0.9, 1.7, 0.3):
    wanted = [weight * factor for weight in synapses.weight]
    synapses.weight = wanted
    print(synapses.weight == wanted)

print("additive learning brings weights back from 0")
for is_additive in (False, True):
    nest.ResetKernel()
    nest.SetDefaults(LEARNING, {"mu": 0.0 if is_additive else 0.4, "alpha": 0.1})
    pre, post = firing_at(np.arange(5.0, 200.0, 20.0)), nest.Create("iaf_psc_exp", params={"I_e": 600.0})
    nest.Connect(pre, post, syn_spec={"synapse_model": LEARNING, "weight": 9.0})
    synapse = nest.GetConnections(pre, post)
    nest.Simulate(50)
    synapse.weight = 0.0
    nest.SetDefaults(LEARNING, {"mu": 0.0})
    nest.Simulate(140)
    print(round(synapse.weight, 6), round(post.V_m, 5))

print("a new tau_minus reaches the last spikes of the source, but not those of the target")
for first_time in (2.0, 20.0):
    nest.ResetKernel()
    nest.set(min_delay=4.0, max_delay=4.0)
    nest.SetDefaults("static_synapse", {"delay": 4.0})
    pre, post = firing_at([13.0, 15.0, 30.0]), firing_at([1.0, 6.0, 14.0, 17.0])
    nest.Connect(pre, post, syn_spec={"synapse_model": LEARNING, "weight": 5.0, "delay": 4.0})
    for duration, tau in ((first_time, 50.0), (1.5, 4.0), (1.0, 9.0)):
        nest.Simulate(duration)
        post.tau_minus = tau
    nest.Simulate(40)
    print(round(nest.GetConnections(pre, post).weight, 8))

print("additive learning that began at 0 gets another rate, or is frozen")
nest.ResetKernel()
nest.SetDefaults(LEARNING, {"mu": 0.0, "alpha": 0.1, "lambda": 5.0})
pre, post = firing_at(np.arange(5.0, 300.0, 7.0)), nest.Create("iaf_psc_exp", params={"I_e": 600.0})
nest.Connect(pre, post, syn_spec={"synapse_model": LEARNING, "weight": 0.0, "delay": 8.0})
for rate in (0.01, 0.0, 1.0):
    nest.Simulate(62)
    nest.SetDefaults(LEARNING, {"lambda": rate})
    nest.Simulate(9)
    print(round(nest.GetConnections(pre, post).weight, 6), round(post.V_m, 4))

print("one of many listed Connects is scaled")
nest.ResetKernel()
neurons = nest.Create("iaf_psc_exp", 40, {"I_e": 500.0 + np.arange(40)})
for source in neurons:
    nest.Connect(source, neurons[:2], syn_spec={"weight": [[4.0], [8.0]]})
nest.Simulate(20)
synapses = nest.GetConnections(neurons[3])
synapses.set([{"weight": 40.0 * target} for target in synapses.target])
nest.Simulate(20)
print(np.round(neurons[:2].V_m, 6))
