"""A script changes dopamine synapses after a slice in which their spikes have turned the weights' drift."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR


def parrot(*times):
    node = nest.Create("parrot_neuron")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), node)
    return node


def learn(change, sources, targets, rewards=(3.0,), **common):
    """The script pauses at 40 ms. A source's spike comes 1 ms after its time here, and the others 2 ms."""
    nest.ResetKernel()
    transmitter, recorder = nest.Create("volume_transmitter"), nest.Create("weight_recorder")
    nest.Connect(parrot(*rewards), transmitter)
    common |= {"volume_transmitter": transmitter, "weight_recorder": recorder, "tau_n": 50.0, "Wmax": 60.0}
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", common)
    synapse = {"synapse_model": "rewarded", "weight": 30.0, "receptor_type": 1}
    nest.Connect(parrot(*sources), parrot(*targets), syn_spec=synapse)
    nest.Simulate(40.0)
    found = nest.GetConnections(synapse_model="rewarded")
    if isinstance(change, dict):
        nest.SetDefaults("rewarded", change)
    else:
        found.weight = change
    weights = [found.weight]
    for duration in 1.0, 9.0:
        nest.Simulate(duration)
        weights.append(found.weight)
    print(change, *(f"{each + 0.0:.6f}" for each in [*weights, recorder.events["weights"][-1]]))


for weight in 0.0, 2.0**-10, 60.0 - 2.0**-10, 60.0:
    learn(weight, [33.0], [28.0, 37.7], A_plus=3.0)  # The target's spike turns c.
    learn(weight, [33.0], [28.0, 37.7], A_plus=3.0, b=0.02)
    learn(weight, [33.0], [28.0], [3.0, 37.3], b=0.02)  # A reward lifts n above b.
for weight in 0.0, 60.0:
    for b in 0.0, 0.02:  # Both spikes reach the synapse in one step.
        learn(weight, [5.0, 38.5], [8.0, 37.5], A_plus=1e-9, A_minus=0.0, c=1.0, b=b)
for change in {"b": 0.3}, {"tau_c": 5.0}, {"tau_n": 2.0}, {"b": -0.1, "tau_c": 20.0, "tau_n": 500.0}:
    learn(change, [5.0, 38.2], [8.0, 36.0])  # The source's spike is delivered after the change.
