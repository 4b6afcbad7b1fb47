"""A pairing protocol through a parrot's port 1, and nodes that are frozen."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR


def show(what, values):
    print(what, *(f"{each:.6g}" for each in np.ravel(values)))


def generator(times):
    return nest.Create("spike_generator", params={"spike_times": times})


for model in ("stdp_synapse", "stdp_triplet_synapse", "tsodyks2_synapse", "static_synapse"):
    nest.ResetKernel()
    pre, posts = nest.Create("parrot_neuron"), nest.Create("parrot_neuron", 4)
    spikes, weights = nest.Create("spike_recorder"), nest.Create("weight_recorder")
    nest.CopyModel(model, "tested", {} if model == "static_synapse" else {"weight_recorder": weights})
    nest.Connect(generator([20.0, 60.0, 100.0, 300.0]), pre)
    for post, lag in zip(posts, (-9.0, -1.0, 4.0, 15.0), strict=True):
        nest.Connect(generator([20.0 + lag, 60.0 + lag, 100.0 + lag]), post)
    nest.Connect(generator([5.0]), posts, syn_spec={"receptor_type": 1})
    synapse = {"synapse_model": "tested", "weight": 30.0}
    nest.Connect(pre, posts[:2], syn_spec=synapse | {"receptor_type": 1})
    nest.Connect(pre, posts[2:], syn_spec=synapse | {"receptor_type": np.array([[1], [0]])})
    nest.Connect(posts, spikes)
    nest.Simulate(80)
    nest.GetConnections(pre, posts[1:3]).weight = 12.0
    nest.Simulate(300)
    print(model, nest.GetConnections(pre).receptor, np.bincount(spikes.events["senders"])[2:])
    show(" weights", nest.GetConnections(pre).weight)
    show(" recorded", np.sort(weights.events["weights"]))

nest.ResetKernel()
neurons = nest.Create("iaf_psc_exp", 5, {"I_e": [420.0, 500.0, 600.0, 700.0, 300.0]})
never = nest.Create("aeif_cond_alpha", 2, {"I_e": 900.0, "V_m": -64.0, "frozen": [True, False]})
parrots = nest.Create("parrot_neuron", 2)
current, train = nest.Create("dc_generator", params={"amplitude": 150.0}), generator(np.arange(5.0, 200, 10))
noise = nest.Create("poisson_generator", params={"rate": 5000.0, "frozen": True})
spikes = nest.Create("spike_recorder")
nest.Connect(neurons, neurons, syn_spec={"synapse_model": "stdp_synapse", "weight": 40.0})
nest.Connect(current + noise, neurons)
nest.Connect(train, parrots)
nest.Connect(neurons + never + parrots, spikes)
for change in (
    "pass",
    "neurons[1:3].frozen = True; parrots[0].frozen = True",
    "neurons[1].V_m = -61.0; current.frozen = train.frozen = True",
    "neurons[3].frozen = True; neurons[3].frozen = False; current.frozen = train.frozen = False",
    "neurons.V_m = -66.0",
    "neurons[0].frozen = True",
    "neurons.frozen = True",
):
    exec(change)
    nest.Simulate(33.3)
    print(change, np.bincount(spikes.events["senders"], minlength=10), neurons.frozen, current.frozen)
    show(" V_m", [*neurons.V_m, never[0].V_m, never[0].w])
    show(" weights", np.sort(nest.GetConnections(neurons[2:4], neurons).weight))
