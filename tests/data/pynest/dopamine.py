"""Dopamine learning: with busy neurons, coincident spikes, long silences, many delays and both bounds.

NEST's visits to all synapses disturb those whose source has fired within the slice, but only they let it
see a bound between two events. So they are either rare here, or the busy source fires at the ends of slices.
"""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
RULES = [
    ({"A_plus": 0.05, "A_minus": 0.06}, {}),
    (
        {"A_plus": 0.3, "A_minus": 0.2, "tau_c": 80.0, "tau_n": 30.0, "b": 0.03, "Wmin": 5.0, "Wmax": 30.0},
        {},
        1,
    ),
    ({"A_plus": 0.01, "A_minus": 0.01, "tau_c": 80.0, "tau_n": 30.0, "b": 0.03}, {}),
    ({"A_plus": 0.1, "A_minus": 0.002, "tau_plus": 1.0, "Wmin": -30.0, "Wmax": 0.0}, {"c": -0.1, "n": 0.2}),
]
TRAINS = [
    [31.0, 33.0, 33.0, 41.3, 70.0, 95.0, 96.0, 96.0, 130.0, 900.0, 912.0, 7050.0],
    [2.0, 1000.0, 1090.0],
    [800.0, 800.0, 800.1, 1080.0, 6000.0],
]
REWARDS = [*np.arange(20.0, 7500.0, 37.0), 3000.0, 3000.0, 3000.0]


def learn(common, own, deliver_interval=2500):
    nest.ResetKernel()
    rewards = nest.Create("spike_generator", params={"spike_times": sorted(REWARDS)})
    busy = np.arange(5.0, 7500.0, 7.0 if deliver_interval == 1 else 7.3).round(1)
    trains = [TRAINS[0], [each for each in busy if 5 < each % 2500 < 2490], *TRAINS[1:]]
    parrots = nest.Create("parrot_neuron", len(trains))
    for parrot, times in zip(parrots, trains, strict=True):
        nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
    neurons = nest.Create("iaf_psc_exp", 6, {"t_ref": 0.5})
    neurons.I_e = [0.0, 377.0, 390.0, 430.0, 500.0, 800.0]
    neurons.tau_minus = [10.0 + 3 * each for each in range(6)]
    transmitter = nest.Create("volume_transmitter", params={"deliver_interval": deliver_interval})
    nest.Connect(rewards, releaser := nest.Create("parrot_neuron"))
    nest.Connect(releaser, transmitter)
    nest.Connect(parrots[0] + neurons[2], transmitter, syn_spec={"delay": 2.3})
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", common | {"volume_transmitter": transmitter})
    nest.SetDefaults("rewarded", own)

    places = np.arange(len(parrots) * len(neurons)).reshape(len(neurons), -1)
    weights = (-1 if common.get("Wmin", 0) < 0 else 1) * (6.0 + places * 7 % 23)
    synapse = {"synapse_model": "rewarded", "weight": weights, "delay": 1 + places * 13 % 60 / 10}
    nest.Connect(parrots, neurons, syn_spec=synapse)
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)

    for turn in range(3):
        nest.Simulate(2500.0)
        found = nest.GetConnections(synapse_model="rewarded").get(["source", "target", "weight"])
        learned = np.array(found["weight"])[np.lexsort([found["source"], found["target"]])]
        print(*(f"{each:.4f}" for each in learned + 0.0))
        if turn == 0:
            nest.GetConnections(parrots[:2], neurons[3:]).weight = float(weights[0, 1])
        if turn == 1:
            nest.SetDefaults("rewarded", {"A_plus": 0.02, "b": 0.05})
    steps = np.rint(recorder.events["times"] * 10).astype(int)
    print(len(steps), steps @ recorder.events["senders"].astype(int))


for rule in RULES:
    learn(*rule)
