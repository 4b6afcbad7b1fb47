import sys

import nest

cells = nest.Create("iaf_psc_exp", 4, {"I_e": [3000.0, 2500.0, 2000.0, 1500.0]})
nest.Connect(cells, transmitter := nest.Create("volume_transmitter"))
nest.CopyModel("stdp_dopamine_synapse", "rewarded", {"volume_transmitter": transmitter, "A_plus": 0.1})
for model in "stdp_synapse_hom", "rewarded":
    nest.Connect(cells, cells, syn_spec={"synapse_model": model, "weight": 20.0})
nest.Connect(cells, nest.Create("spike_recorder"))
nest.Simulate(20.0)
if sys.argv[1] == "parameter":
    nest.SetDefaults("stdp_synapse_hom", {"lambda": 0.02})
if sys.argv[1] in ("weights", "both"):
    nest.GetConnections(synapse_model="stdp_synapse_hom").weight = 10.0
if sys.argv[1] == "both":
    nest.SetDefaults("rewarded", {"A_plus": 0.2})
nest.Simulate(10.0)
