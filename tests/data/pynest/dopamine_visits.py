"""NEST's visits pair some spikes twice, and a weight is as of the last visit or of a spike just before it.

Rewards arrive in the first step of a slice, and no source fires in that one.
"""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR


def parrot(steps):
    cell, generator = nest.Create("parrot_neuron"), nest.Create("spike_generator")
    generator.spike_times = np.sort(steps) / 10
    nest.Connect(generator, cell, syn_spec={"delay": 1.5})
    return cell


def synapses():
    return nest.GetConnections(synapse_model="rewarded")


def show(what, values):
    print(what, *(f"{each:.4f}" for each in values))


for interval, baseline, delay in ((1, 0.0, 1.5), (1, 0.02, 2.2), (3, 0.0, 4.0)):
    nest.ResetKernel()
    targets = nest.Create("iaf_psc_exp", 4, {"I_e": [1500.0, 1100.0, 900.0, 700.0]})
    transmitter = nest.Create("volume_transmitter", params={"deliver_interval": interval})
    nest.Connect(parrot(np.arange(16, 5000, 15 * 13)), transmitter, syn_spec={"delay": 3.0})
    recorder = nest.Create("weight_recorder")
    rule = {"A_plus": 0.02, "A_minus": 0.021, "b": baseline, "tau_c": 300.0, "weight_recorder": recorder}
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", rule | {"volume_transmitter": transmitter})
    for first, period in ((20, 37), (33, 59)):
        steps = np.arange(first, 5000, period)
        steps = np.concatenate([steps, steps[::5] + 3, steps[::7]])  # Several in a slice, and in a step.
        source = parrot(steps[steps % 15 != 1])
        nest.Connect(source, targets, syn_spec={"synapse_model": "rewarded", "weight": 50.0, "delay": delay})
    for duration in (90.0, 45.7, 0.5, 44.1, 44.7):
        nest.Simulate(duration)
        show(f"{nest.biological_time:.1f}", synapses().weight)
    nest.Simulate(45.4)
    nest.GetConnections(target=targets[1:], synapse_model="rewarded").weight = 40.0
    show("set", synapses().weight)
    nest.Simulate(179.6)
    show("end", synapses().weight)
    show("delivered", [np.mean(recorder.events["weights"]), *recorder.events["weights"][-4:]])
