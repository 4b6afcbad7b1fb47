"""A closed loop with 1 GB of learned weights, for what its kept run writes.

    python -m spikemux.nest --out kept bench/checkpoint/kept_script.py [TRIALS [SET_EVERY]]

Each trial of 100 ms sets a rate by the last one's spikes. Every SET_EVERY trials it also sets weights.
"""

import sys
import time

import nest

trials, set_every = (int(each) for each in [*sys.argv[1:], "0", "0"][:2])
neurons = nest.Create("iaf_psc_exp", 25_000, {"V_m": nest.random.uniform(-70, -56)})
noise, recorder = nest.Create("poisson_generator", params={"rate": 1400.0}), nest.Create("spike_recorder")
nest.Connect(noise, neurons, syn_spec={"weight": 100.0})
nest.Connect(neurons[:500], recorder)
nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": 1e-4})
learning = {"synapse_model": "stdp_pl_synapse_hom", "weight": 0.1, "delay": 1.5}
nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 5000}, learning)
nest.Simulate(1.5)
began, counted = time.monotonic(), 0
for trial in range(1, (trials or 400) + 1):
    nest.Simulate(100.0)
    rate, counted = (recorder.n_events - counted) / 50, recorder.n_events
    noise.rate += 10 * (4 - rate)
    if set_every and trial % set_every == 0:
        nest.GetConnections(neurons[:2], neurons).weight = 0.1
print(f"{counted} spikes in {time.monotonic() - began:.1f} s")
