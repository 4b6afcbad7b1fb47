"""What stdp_synapse and stdp_synapse_hom learn: also at and beyond their bounds, and after a silence."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
KINDS = [
    {"weight": 40.0},
    {"weight": 0.0, "lambda": 0.3, "mu_plus": 0.0, "mu_minus": 0.0, "alpha": 0.4},
    {"weight": 5.0, "lambda": 0.2, "mu_plus": 0.0, "mu_minus": 0.0, "alpha": 3.0},
    {"weight": 12.5, "lambda": 0.05, "mu_plus": 0.4, "mu_minus": 2.0, "Wmax": 20.0, "tau_plus": 7.0},
    {"weight": -30.0, "lambda": 0.04, "mu_plus": 0.7, "mu_minus": 0.3, "Wmax": -50.0, "Kplus": 1.5},
    {"weight": 150.0, "mu_plus": 0.5},
    {"weight": 150.0, "tau_plus": 0.2},
    {"weight": 150.0, "lambda": 2.0, "alpha": 0.01, "mu_plus": 3.0, "Kplus": 9.0},
    {"weight": 60.0, "lambda": -0.1, "mu_plus": 2.0},
]
times = [31.0, 33.0, 33.0, 41.3, 70.0, 95.0, 96.0, 96.0, 130.0, 800.0, 812.0, 850.0]
parrot = nest.Create("parrot_neuron")
nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
neurons = nest.Create("iaf_psc_exp", len(KINDS) + 1, {"I_e": 450.0, "tau_minus": 12.0})
for neuron, kind in zip(neurons, KINDS, strict=False):
    nest.Connect(parrot, neuron, syn_spec={"synapse_model": "stdp_synapse", **kind})
nest.CopyModel("stdp_synapse_hom", "shared", {"lambda": 0.07, "Wmax": 300.0, "mu_minus": 0.5})
nest.Connect(parrot, neurons[-1], syn_spec={"synapse_model": "shared", "weight": 200.0, "delay": 2.5})
recorder = nest.Create("spike_recorder")
nest.Connect(neurons, recorder)

for duration in (32.0, 100.0, 678.0, 90.0):
    nest.Simulate(duration)
    print(*(f"{nest.GetConnections(parrot, neuron).weight:.7f}" for neuron in neurons))
    if duration == 100:
        nest.SetDefaults("shared", {"Wmax": 90.0})
        nest.GetConnections(parrot, neurons[4]).weight = -70.0

for node in neurons.tolist():
    spikes = recorder.events["times"][recorder.events["senders"] == node]
    print(node, len(spikes), spikes.sum().round(1))
