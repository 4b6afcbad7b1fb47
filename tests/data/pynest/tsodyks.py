"""The currents that a tsodyks_synapse gives, also for spikes in one step and with changes between runs."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
KINDS = [
    {},
    {"U": 0.03, "tau_fac": 530.0, "tau_rec": 130.0, "tau_psc": 1.5},
    {"u": 0.6, "x": 0.3, "y": 0.45, "tau_fac": 20.0, "tau_rec": 9.0, "tau_psc": 30.0},
    {"U": 1.0, "tau_rec": 3.001},
]
times = [2.0, 3.0, 3.0, 11.3, 30.0, 31.0, 55.0, 56.0, 56.0, 56.0, 80.0]
parrot = nest.Create("parrot_neuron")
nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
neurons = nest.Create("iaf_psc_exp", len(KINDS), {"tau_syn_ex": 20.0})
for neuron, kind in zip(neurons, KINDS, strict=True):
    nest.Connect(parrot, neuron, syn_spec={"synapse_model": "tsodyks_synapse", "weight": 1024.0, **kind})
meter = nest.Create("multimeter", params={"record_from": ["I_syn_ex"], "interval": 7.0})
nest.Connect(meter, neurons)
recorder = nest.Create("spike_recorder")
nest.Connect(neurons, recorder)

nest.Simulate(50)
neurons.I_e = 100.0
nest.Simulate(50)

for node in neurons.tolist():
    print(node, *recorder.events["times"][recorder.events["senders"] == node].round(1))
    print(*meter.events["I_syn_ex"][meter.events["senders"] == node].round(3))
