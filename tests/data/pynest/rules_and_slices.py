"""Slices and sums, copies and defaults, with devices between the neurons."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
nest.set(resolution=0.125, local_num_threads=3)
recorder = nest.Create("spike_recorder")
nest.SetDefaults("iaf_psc_exp", {"tau_m": 12.0, "t_ref": 1.5})
nest.CopyModel("iaf_psc_alpha", "fast", {"tau_m": 8.0, "I_e": 450.0})
exp = nest.Create("iaf_psc_exp", 12, {"I_e": np.linspace(300, 480, 12)})
pulses = nest.Create("spike_generator", params={"spike_times": [4.0, 30.01], "allow_offgrid_times": True})
more = nest.Create("iaf_psc_exp", 3, [{"I_e": 400.0}, {"V_m": -56.0}, {"E_L": -54.0}])
alpha = nest.Create("fast", 8)
delta = nest.Create("iaf_psc_delta", 5, {"I_e": 360.0, "refractory_input": True})
parrots = nest.Create("parrot_neuron", 2)
alpha[2:5].V_m = [-60.0, -58.0, -65.0]
alpha[-1].set(V_th=-58.0, I_e=500)

nest.CopyModel("static_synapse", "inhibitory", {"weight": -16.0, "delay": 2.0})
nest.SetDefaults("static_synapse_hom_w", "weight", 4.0)
nest.Connect(exp + more, exp + more + alpha, {"rule": "all_to_all", "allow_autapses": False}, {"weight": 6.0})
nest.Connect(alpha[::2], exp[3:9] + more, syn_spec="inhibitory")
nest.Connect(exp[7:] + more, alpha, "one_to_one", {"weight": 64.0, "delay": 1.3})
nest.Connect(alpha, exp[:4], {"rule": "pairwise_bernoulli", "p": 1.0}, "static_synapse_hom_w")
every_source = {"rule": "fixed_indegree", "indegree": 6, "allow_multapses": False}
nest.Connect(exp[9:] + more, delta, every_source, {"weight": 0.3, "delay": 1.5})
nest.Connect(exp[:2], alpha[:3], syn_spec={"weight": [[8, 16], [-32, 64], [128, 0]]})
nest.Connect([2, 2, 5], [20, 20, 3], "one_to_one", {"weight": [32.0, 16.0, -8.0], "delay": [1.0, 3.0, 2.0]})
nest.Connect(
    delta, alpha[1], syn_spec=nest.CollocatedSynapses({"weight": 8.0}, {"weight": -4.0, "delay": 3.0})
)
tired = {"synapse_model": "tsodyks2_synapse", "weight": 256.0, "U": [[0.25, 0.5]], "tau_rec": 50.0}
nest.Connect(parrots, more[1], syn_spec=tired)
nest.Connect(pulses, parrots + exp[:2], syn_spec={"weight": 512.0})
nest.Connect(exp[2:] + more + alpha + delta + parrots, recorder)
nest.Connect(exp[-1], recorder)
nest.SetDefaults("static_synapse_hom_w", {"weight": 2.0})

nest.Simulate(100.0)
print(nest.biological_time, nest.min_delay, nest.max_delay, nest.num_connections, nest.network_size)
print(
    nest.GetDefaults("inhibitory")["num_connections"],
    recorder.n_events,
    alpha[1:4].I_e,
    (exp + alpha).tolist(),
)
for sender, time in zip(recorder.events["senders"], recorder.events["times"], strict=True):
    print(sender, time)
