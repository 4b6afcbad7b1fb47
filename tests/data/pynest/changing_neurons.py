"""Parameters, potentials and weights that a script reads and changes between Simulates.

Some neurons fire in the last millisecond of a Simulate, so NEST has not yet passed their spikes on.
"""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
drivers = nest.Create("iaf_psc_exp", 3, {"I_e": [450.0, 520.0, 610.0]})
learners = nest.Create("iaf_psc_alpha", 2, {"I_e": [400.0, 430.0]})
recorder = nest.Create("spike_recorder")
nest.CopyModel("stdp_pl_synapse_hom", "learning", {"lambda": 0.05})
nest.Connect(drivers, learners, syn_spec={"synapse_model": "learning", "weight": 32.0})
nest.Connect(learners, drivers, syn_spec={"weight": -64.0, "delay": 2.0})
nest.Connect(drivers + learners, recorder)
plastic = nest.GetConnections(synapse_model="learning")
nest.GetConnections(drivers[0], learners[1]).weight = 48.0


def simulate(duration):
    nest.Simulate(duration)
    print(*zip(recorder.events["senders"].tolist(), recorder.events["times"].tolist(), strict=True))
    print(np.round((drivers + learners).V_m, 5))
    print(sorted(zip(plastic.source, plastic.target, np.round(plastic.weight, 4).tolist(), strict=True)))
    recorder.n_events = 0


simulate(63.0)
drivers[1].I_e = 700.0
learners.set(tau_m=14.0, E_L=-72.0)
simulate(43.0)
drivers.V_m = -70.0
learners[0].V_m = -56.0
nest.SetDefaults("learning", {"lambda": 0.0})
simulate(43.0)
drivers.V_m = -70.0
nest.GetConnections(learners, drivers).weight = -16.0
simulate(43.0)
start = [-57.0, -63.0]
for factor in (0.5, 0.0):
    learners.V_m = start
    drivers[0].set(tau_minus=10.0 + factor, I_e=500.0 + 900 * factor)
    plastic.weight = np.array(plastic.weight) * factor
    simulate(23.0)
