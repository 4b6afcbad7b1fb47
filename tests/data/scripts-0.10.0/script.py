import sys

import nest

cell = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
meter = nest.Create("voltmeter")
nest.Connect(meter, cell)
if sys.argv[1] == "dopamine":
    nest.SetDefaults("stdp_dopamine_synapse", {"volume_transmitter": nest.Create("volume_transmitter")})
    nest.Connect(cell, cell, syn_spec="stdp_dopamine_synapse")
nest.Simulate(5.0)
if sys.argv[1] == "window":
    meter.stop = 4.0
nest.Connect(nest.Create("voltmeter"), cell)
nest.Simulate(5.0)
