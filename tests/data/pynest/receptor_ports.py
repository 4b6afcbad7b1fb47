"""Neurons with receptor ports, and Izhikevich's, with changes between runs."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
draw = np.random.default_rng(3)
nest.CopyModel("iaf_psc_alpha_multisynapse", "alpha", {"tau_syn": [2.0, 0.5], "V_min": -70.5})
nest.CopyModel("stdp_pl_synapse_hom", "learning", {"lambda": 0.3, "receptor_type": 2})
exp = nest.Create("iaf_psc_exp_multisynapse", 4, {"tau_syn": [0.5, 3.0, 20.0]})
exp[1].tau_syn = [1.0, 2.0, 4.0, 8.0]
alpha = nest.Create("alpha", 4)
ported = exp + alpha
ported.I_e = (390.0 + 25 * np.arange(8)).tolist()
izhikevich = nest.Create("izhikevich", 2, {"V_m": -68.0, "U_m": -13.0, "I_e": 7.3, "d": [2.0, 8.0]})
izhikevich[1].consistent_integration = False
print(*exp.tau_syn, exp.n_synapses, exp[1].recordables, nest.GetDefaults("alpha", "n_synapses"))

receptors = draw.integers(1, 3, (8, 8))
nest.Connect(
    ported, ported, syn_spec={"weight": draw.integers(-90, 90, (8, 8)) / 2, "receptor_type": receptors}
)
nest.Connect(
    izhikevich, exp, syn_spec={"synapse_model": "tsodyks2_synapse", "weight": -64.0, "receptor_type": 3}
)
nest.Connect(exp, alpha, syn_spec={"synapse_model": "learning", "weight": 8.0})
nest.Connect(
    exp, alpha, syn_spec={"synapse_model": "learning", "weight": 16.0, "receptor_type": receptors[:4, :4]}
)
nest.Connect(alpha, izhikevich, syn_spec={"weight": 1.25, "delay": 2.0})
nest.Connect(izhikevich[0], exp[1], syn_spec={"weight": 32.0, "receptor_type": 4})
spikes = nest.Create("spike_generator", params={"spike_times": [10.0, 10.0, 130.0]})
nest.Connect(spikes, ported, syn_spec={"weight": 150.0, "receptor_type": receptors[:, :1]})
current = nest.Create("dc_generator", params={"amplitude": 2.7, "start": 30.0})
nest.Connect(current, ported + izhikevich)

recorder = nest.Create("spike_recorder")
nest.Connect(ported + izhikevich, recorder)
meters = []
for neurons, names in (ported[1::4], ["V_m", "I_syn", "I_syn_2"]), (izhikevich, ["V_m", "U_m"]):
    meters.append(nest.Create("multimeter", params={"record_from": names, "interval": 37.0}))
    nest.Connect(meters[-1], neurons)

nest.Simulate(100)
print(np.round(izhikevich.U_m, 9), np.round(ported.V_m, 4))
alpha.tau_syn = [4.0, 0.25]
izhikevich.set(U_m=-5.0, c=-55.0)
nest.Simulate(150)

events = recorder.events
for neuron in (ported + izhikevich).tolist():
    print(neuron, *events["times"][events["senders"] == neuron].round(1))
for meter, digits in zip(meters, (3, 9), strict=True):
    order = np.lexsort([meter.events["times"], meter.events["senders"]])
    for name in meter.record_from:
        print(name, *meter.events[name][order].round(digits) + 0.0)
learned = nest.GetConnections(synapse_model="learning").get(["source", "target", "receptor", "weight"])
print(sorted(zip(*(np.round(column, 6).tolist() for column in learned.values()), strict=True)))
