"""Networks that learn by each rule: with busy neurons, coincident spikes, long silences and many delays.

Every seventh weight is listed, and all enter a sum.
"""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
RULES = [
    ("vogels_sprekeler_synapse", {"eta": 0.05, "alpha": 3.0, "Wmax": -60.0, "tau": 15.0}),
    ("vogels_sprekeler_synapse", {"eta": 0.4, "alpha": 5.0, "Wmax": 30.0, "tau": 1.0, "Kplus": 2.0}),
    ("stdp_triplet_synapse", {"Aminus": 0.2, "Aplus_triplet": 0.03, "Aminus_triplet": 0.01, "Wmax": 90.0}),
    (
        "stdp_triplet_synapse",
        {"Aplus": 2.0, "Wmax": -30.0, "tau_plus": 1.0, "Kplus": 1.0, "Kplus_triplet": 3.0},
    ),
    ("stdp_nn_symm_synapse", {"lambda": 0.02}),
    (
        "stdp_nn_symm_synapse",
        {"lambda": 0.1, "mu_plus": 0.0, "mu_minus": 0.4, "Wmax": -30.0, "tau_plus": 1.0},
    ),
    ("stdp_nn_restr_synapse", {"lambda": 0.03, "alpha": 0.8}),
    (
        "stdp_nn_restr_synapse",
        {"lambda": 0.1, "mu_plus": 0.5, "mu_minus": 2.0, "Wmax": 30.0, "tau_plus": 1.0},
    ),
    ("stdp_nn_pre_centered_synapse", {"lambda": 0.02, "Kplus": 4.0}),
    ("stdp_nn_pre_centered_synapse", {"lambda": 0.1, "mu_plus": 3.0, "Wmax": -30.0, "tau_plus": 1.0}),
]
# The parrots fire twice in a step, in bursts, and after silences that outlast any horizon.
TRAINS = [
    [31.0, 33.0, 33.0, 41.3, 70.0, 95.0, 96.0, 96.0, 130.0, 900.0, 912.0, 1050.0],
    [*np.arange(5.0, 1100.0, 7.0)],
    [2.0, 1000.0, 1090.0],
    [800.0, 800.0, 800.1, 1080.0],
]


def learn(model, parameters):
    nest.ResetKernel()
    parrots = nest.Create("parrot_neuron", len(TRAINS))
    for parrot, times in zip(parrots, TRAINS, strict=True):
        nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
    neurons = nest.Create("iaf_psc_exp", 8, {"t_ref": 0.5})
    neurons.I_e = [0.0, 377.0, 390.0, 430.0, 500.0, 800.0, 1500.0, 5000.0]
    neurons.tau_minus = [10.0 + 3 * each for each in range(8)]
    neurons.tau_minus_triplet = [140.0 - 11 * each for each in range(8)]
    echo = nest.Create("parrot_neuron")  # It fires so that its synapses see it with their source's spike.
    nest.Connect(parrots[0], echo)

    sources, targets = parrots + neurons, neurons + echo
    places = np.arange(len(sources) * len(targets)).reshape(len(targets), -1)
    weights = np.sign(parameters.get("Wmax", 1)) * (1 + places * 7 % 40)  # Some begin beyond their bound.
    delays = 1 + places * 13 % 60 / 10
    synapse = {"synapse_model": model, **parameters}
    nest.Connect(sources, neurons, syn_spec=synapse | {"weight": weights[:-1] * 1.0, "delay": delays[:-1]})
    nest.Connect(parrots[:1], echo, syn_spec=synapse | {"weight": float(weights[-1, 3]), "delay": 1.0})
    recorder = nest.Create("spike_recorder")
    nest.Connect(targets, recorder)

    for duration in (100.0, 750.0, 250.0):
        nest.Simulate(duration)
        found = nest.GetConnections(synapse_model=model).get(["source", "target", "weight"])
        learned = np.array(found["weight"])[np.lexsort([found["source"], found["target"]])]
        print(
            f"{learned @ np.cos(np.arange(len(learned))):.5f}",
            *(f"{each:.5g}" for each in learned[::7] + 0.0),
        )
        neurons[4:].tau_minus_triplet = 60.0
    if not model.startswith("stdp_nn"):
        for key in ("Kplus", "Kplus_triplet")[: 1 + ("triplet" in model)]:
            print(key, f"{np.sum(nest.GetConnections(synapse_model=model).get(key)):.6f}")
    steps = np.rint(recorder.events["times"] * 10).astype(int)
    print(len(steps), steps @ recorder.events["senders"].astype(int))


for rule in RULES:
    print(rule[0])
    learn(*rule)
