"""Lists that are set by position: across synapse models, devices and the parts of one Connect."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR

for is_sorted in (True, False):
    nest.ResetKernel()
    nest.use_compressed_spikes = is_sorted
    nest.CopyModel("static_synapse", "z_first")
    nest.CopyModel("static_synapse", "a_second")
    early = nest.Create("dc_generator", 2, {"amplitude": 30.0})
    neurons = nest.Create("iaf_psc_delta", 4, {"I_e": [380.0, 400.0, 420.0, 440.0]})
    recorders = nest.Create("spike_recorder", 2)
    late = nest.Create("spike_generator", params={"spike_times": [5.0, 20.0]})
    for model in ("a_second", "tsodyks2_synapse", "static_synapse_lbl", "z_first", "stdp_pl_synapse_hom"):
        nest.Connect(neurons[2:], neurons[:2], syn_spec=model)
    nest.Connect(late, neurons[2:])
    nest.Connect(neurons, recorders[1])
    nest.Connect(neurons[1:], recorders[0])
    nest.Connect(early, neurons)
    nest.Connect(late, neurons[:3])
    nest.Connect(np.array([6, 3, 6]), np.array([5, 5, 3]), "one_to_one", {"weight": np.ones(3)})
    nest.Connect(neurons[:2], neurons[1:3], syn_spec=nest.CollocatedSynapses({"delay": 2.0}, {"delay": 3.0}))

    nodes = nest.GetNodes()
    for filters in ({}, {"source": nodes}, {"target": nodes}, {"source": nodes, "target": nodes}):
        synapses = nest.GetConnections(**filters)
        print(*zip(synapses.source, synapses.target, synapses.delay, strict=True))
    synapses = nest.GetConnections(target=neurons)
    synapses.weight = np.linspace(0.5, 6.0, len(synapses.source)).round(2).tolist()
    nest.Simulate(60)
    print(recorders[1].events["senders"], recorders[1].events["times"].round(1))
