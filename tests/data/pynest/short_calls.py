"""Series of short Simulates, each of which ends with another kind of change or reading."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
drivers = nest.Create("iaf_psc_exp", 3, {"I_e": [450.0, 520.0, 610.0]})
learners = nest.Create("iaf_psc_alpha", 2, {"I_e": [400.0, 430.0]})
current = nest.Create("dc_generator")
recorder = nest.Create("spike_recorder")
meter = nest.Create("voltmeter", params={"interval": 4.0})
nest.CopyModel("stdp_pl_synapse_hom", "learning", {"lambda": 0.05})
nest.Connect(drivers, learners, syn_spec={"synapse_model": "learning", "weight": 32.0})
nest.Connect(learners, drivers, syn_spec={"weight": -64.0, "delay": 2.0})
nest.Connect(current, learners)
nest.Connect(drivers + learners, recorder)
nest.Connect(meter, learners[0])
plastic = nest.GetConnections(synapse_model="learning")


def simulate(calls, duration):
    for _ in range(calls):
        nest.Simulate(duration)
        print(recorder.events["times"].tolist(), np.round(meter.events["V_m"], 3).tolist())
        recorder.n_events = meter.n_events = 0


simulate(4, 7.0)
current.amplitude = 200.0
simulate(6, 5.0)
drivers.V_m = -70.0
simulate(8, 4.3)
nest.SetDefaults("learning", {"lambda": 0.01})
simulate(10, 6.0)
print(sorted(zip(plastic.source, plastic.target, np.round(plastic.weight, 4).tolist(), strict=True)))
simulate(2, 6.0)
simulate(1, 90.0)
simulate(3, 0.4)
print(np.round((drivers + learners).V_m, 5))
simulate(2, 5.0)
for duration in [2.0] * 9 + [0.7] + [3.0] * 5:
    simulate(1, duration)
    print(np.round((drivers + learners).V_m, 5))
nest.SetDefaults("learning", {"lambda": 0.02})
for _ in range(7):
    simulate(1, 2.0)
    print(np.round(learners.V_m, 5), np.round(sorted(plastic.weight), 4))
drivers[0].V_m = -60.0
simulate(5, 2.0)
print(np.round((drivers + learners).V_m, 5))
