"""A longer tau_plus reaches the spikes of a long silence, whatever else has changed in it."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
LEARNING = "stdp_pl_synapse_hom"

nest.SetDefaults(LEARNING, {"tau_plus": 2.0, "lambda": 0.01})
sources = nest.Create("parrot_neuron", 3)
times = [[10.0, 2500.0], [20.0, 900.0, 2900.0], [1999.5, 2600.0]]
nest.Connect(
    nest.Create("spike_generator", 3, [{"spike_times": each} for each in times]), sources, "one_to_one"
)
targets = nest.Create("iaf_psc_exp", 2, {"I_e": [400.0, 450.0]})
nest.Connect(
    sources, targets, syn_spec={"synapse_model": LEARNING, "weight": np.arange(1.0, 7.0).reshape(2, 3)}
)
recorder, meter = nest.Create("spike_recorder"), nest.Create("voltmeter", params={"interval": 250.0})
nest.Connect(targets, recorder)
nest.Connect(meter, targets[0])

for trial in range(4):
    nest.Simulate(500)
    targets.set(V_m=-60.0, I_e=[410.0 + trial, 460.0 + trial])
for tau_plus in (700.0, 900.0):
    nest.SetDefaults(LEARNING, {"tau_plus": tau_plus})
    nest.Simulate(550)
    print(np.round(nest.GetConnections(sources, targets).weight, 4))
print(recorder.n_events, recorder.events["times"].sum().round(1), meter.events["V_m"].round(3))
