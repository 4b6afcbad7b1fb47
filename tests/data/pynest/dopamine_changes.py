"""A script changes dopamine synapses just after spikes of their targets, and of their sources."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR


def parrots(*trains):
    nodes = nest.Create("parrot_neuron", len(trains))
    for node, times in zip(nodes, trains, strict=True):
        nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), node)
    return nodes


def learn(change, last_spike):
    """In the last slice, a target comes before a source. NEST would pair it twice in the other order."""
    nest.ResetKernel()
    transmitter = nest.Create("volume_transmitter", params={"deliver_interval": 40})
    nest.Connect(parrots([3.0, 20.0, 50.0]), transmitter)
    common = {"volume_transmitter": transmitter, "tau_n": 50.0, "Wmax": 60.0}
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", common)
    sources = parrots([5.0, 25.0, 60.0], [5.0, last_spike, 60.0], [15.0, 60.0])
    targets = parrots([8.0, 55.0], [2.0, 12.0, 37.3], [2.0])
    synapse = {"synapse_model": "rewarded", "weight": 30.0, "receptor_type": 1}
    nest.Connect(sources, targets, syn_spec=synapse)
    nest.Simulate(40.0)
    if isinstance(change, dict):
        nest.SetDefaults("rewarded", change)
    elif change is not None:
        nest.GetConnections(sources[:2], synapse_model="rewarded").weight = change
    show()
    nest.Simulate(40.0)
    show()


def show():
    found = nest.GetConnections(synapse_model="rewarded").get(["source", "target", "weight"])
    print(
        *(
            f"{each + 0.0:.6f}"
            for each in np.array(found["weight"])[np.lexsort([found["source"], found["target"]])]
        )
    )


for change in None, 10.0, 0.0, 60.0, {"A_plus": 3.0}, {"A_minus": 0.5}, {"Wmax": 90.0}:
    print(change)
    learn(change, 38.5)
# NEST applies these to what a source's spike in the last slice has added before the change.
for change in {"b": 0.05}, {"tau_c": 100.0}, {"tau_n": 10.0}:
    print(change)
    learn(change, 39.0)
