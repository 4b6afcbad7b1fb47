import os

import nest

parrot, neuron = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp", params={"I_e": 400.0})
nest.Connect(nest.Create("spike_generator", params={"spike_times": [10.0, 50.0, 150.0]}), parrot)
nest.CopyModel("stdp_synapse", "recorded", {"weight_recorder": nest.Create("weight_recorder")})
nest.Connect(parrot, neuron, syn_spec={"synapse_model": "recorded"})
for _ in range(int(os.environ.get("CALLS", "2"))):
    nest.Simulate(100.0)
print(neuron.V_m)
