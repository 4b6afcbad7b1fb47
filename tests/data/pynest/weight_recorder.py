"""A weight_recorder's events: with chosen ends, a window, and calls that end within a slice."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
drive = nest.Create("spike_generator", params={"spike_times": [8.7, 8.7, 19.0, 28.9, 39.0, 55.5]})
parrot = nest.Create("parrot_neuron")
everything = nest.Create("weight_recorder")
cells = nest.Create("iaf_psc_exp", 4, {"I_e": [450.0, 600.0, 900.0, 1500.0]})
chosen = nest.Create(
    "weight_recorder", params={"senders": parrot + cells[3], "targets": cells[::2], "start": 10.0}
)
print(sorted(everything.events), everything.n_events)
nest.CopyModel("stdp_synapse", "learning", {"weight_recorder": everything})
nest.SetDefaults("tsodyks2_synapse", {"weight_recorder": chosen})
nest.SetDefaults("stdp_triplet_synapse", {"weight_recorder": chosen})
nest.Connect(drive, parrot)
nest.Connect(parrot, cells, syn_spec={"synapse_model": "learning", "weight": 20.0, "lambda": 0.1})
nest.Connect(cells[2], cells[0], syn_spec={"synapse_model": "learning", "weight": 30.0, "delay": 2.0})
nest.Connect(parrot + cells, cells, syn_spec={"synapse_model": "tsodyks2_synapse", "weight": 50.0})
nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_triplet_synapse", "weight": 10.0})

for duration in (20.0, 9.9, 0.3, 15.0, 20.0):
    nest.Simulate(duration)
    for recorder in (everything, chosen):
        events = recorder.events
        rows = sorted(zip(*(events[key] for key in ("times", "senders", "targets", "weights")), strict=True))
        print(recorder.n_events, *(f"{t:.1f}:{s}>{g}={w:.3f}" for t, s, g, w in rows))
        recorder.n_events = 0
    if np.isclose(nest.biological_time, 30.2):
        chosen.set(targets=cells[1], stop=60.0)
