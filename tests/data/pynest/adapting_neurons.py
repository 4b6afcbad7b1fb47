"""The neurons whose equations NEST solves in steps of its own choice, with changes between runs."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
draw = np.random.default_rng(5)
alpha = nest.Create("iaf_cond_alpha", 3, {"I_e": [380.0, 450.0, 600.0], "dg_in": 4.0})
sfa = nest.Create("iaf_cond_exp_sfa_rr", 3, {"I_e": [600.0, 900.0, 1500.0], "q_rr": [3214.0, 0.0, 100.0]})
aeif = nest.Create("aeif_cond_exp", 4, {"I_e": [700.0, 900.0, 900.0, 1300.0], "t_ref": [0.0, 2.0, 0.0, 0.35]})
aeif[2].set(V_reset=-46.0, tau_w=20.0, b=150.0)
aeif += nest.Create("aeif_cond_alpha", 3, {"I_e": [800.0, 1000.0, 1200.0], "w": 30.0, "gsl_error_tol": 1e-8})
aeif[-1].set(Delta_T=0.5, V_peak=-30.0)
neurons = alpha + sfa + aeif
nest.Connect(neurons, neurons, syn_spec={"weight": draw.integers(-4, 8, (13, 13)) / 4})
nest.Connect(nest.Create("dc_generator", params={"amplitude": 60.0, "start": 30.0}), neurons)
linear = nest.Create("aeif_cond_exp", params={"I_e": 1000.0, "Delta_T": 0.0, "t_ref": 0.1})
recorder = nest.Create("spike_recorder")
nest.Connect(neurons + linear, recorder)

# It fires up to four times in a step, and the parrot gets each spike.
fast, parrot = nest.Create("aeif_cond_exp"), nest.Create("parrot_neuron")
nest.Connect(nest.Create("dc_generator", params={"amplitude": 3e5, "start": 5.0, "stop": 5.5}), fast)
nest.Connect(fast, parrot)
nest.Connect(fast + parrot, recorder)

meters = []
for each in alpha[2], sfa[1], aeif[1], aeif[5]:
    names = sorted(each.recordables)
    meters.append((names, nest.Create("multimeter", params={"record_from": names, "interval": 29.0})))
    nest.Connect(meters[-1][1], each)

nest.Simulate(100)
print(np.round(aeif.w, 2), np.round(sfa.g_sfa, 3), np.round(alpha.dg_in, 3), np.round(neurons.V_m, 2))
aeif.set(w=10.0, a=2.0, E_L=-68.0)
sfa[0].g_sfa = 1.0
alpha.set(tau_syn_ex=1.0, dg_ex=20.0)
nest.Simulate(150)

events = recorder.events
for node in np.unique(events["senders"]):
    print(node, *events["times"][events["senders"] == node].round(1))
for names, meter in meters:
    for name in names:
        print(name, *meter.events[name].round(2) + 0.0)
