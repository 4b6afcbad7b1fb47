"""The keys of state in plain copies of statuses, after each of several calls."""

import nest
import numpy as np

NODE_KEYS = ("t_spike", "Ca", "ASCurrents", "y_0", "y_1")
SYNAPSES = {
    "tsodyks2_synapse": {"U": 0.3, "tau_fac": 50.0},
    "tsodyks_synapse": {"tau_fac": 20.0, "tau_rec": 100.0, "x": 0.7, "y": 0.1},
    "stdp_synapse": {"Kplus": 0.5},
    "stdp_synapse_hom": {},
    "stdp_pl_synapse_hom": {},
}


def show(name, status, keys):
    plain = dict(status)
    for key in (key for key in keys if key in plain):
        print(name, key, *(f"{round(each, 9) + 0.0:.5g}" for each in np.ravel(plain[key])))


def show_nodes(keys=NODE_KEYS):
    for node in nest.GetNodes():
        show(node.model, node.get(), keys)


nest.verbosity = nest.VerbosityLevel.ERROR
sources = nest.Create("iaf_psc_exp", 3, {"I_e": [0.0, 500.0, 800.0], "Ca": 0.25, "beta_Ca": [0.1, 0.2, 0.3]})
spikes = nest.Create("spike_generator", params={"spike_times": [3.0, 20.0], "spike_multiplicities": [1, 3]})
parrot = nest.Create("parrot_neuron")
targets = nest.Create("iaf_psc_alpha", 2, {"I_e": 400.0})
for model in ("izhikevich", "aeif_cond_exp", "iaf_cond_alpha", "iaf_psc_delta"):
    nest.Create(model, params={"I_e": 12.0 if model == "izhikevich" else 900.0})
glifs = nest.Create("glif_psc", 2)
glifs[1].after_spike_currents = True
wave = {"frequency": 13.0, "phase": 40.0}
current = nest.Create("ac_generator", params={"amplitude": 30.0, "offset": 600.0, **wave})
nest.Create("sinusoidal_poisson_generator", params={"amplitude": 20.0, "rate": 30.0, **wave})
nest.Create("noise_generator", params=wave)
nest.Connect(current, glifs)
nest.Connect(spikes, parrot)
for model, values in SYNAPSES.items():
    nest.Connect(sources + parrot, targets[0], syn_spec={"synapse_model": model, **values})
unlike = {"synapse_model": "tsodyks2_synapse", "U": np.array([0.1, 0.9])}
nest.Connect(sources[1:], targets, "one_to_one", unlike)

for duration in (0.0, 13.9, 0.2, 60.0):
    nest.Simulate(duration)
    current.amplitude += 5.0  # It counts from the next call on.
    show_nodes()
    for model in SYNAPSES:
        show(model, nest.GetConnections(synapse_model=model).get(), ("Kplus", "u", "x", "y"))

nest.ResetKernel()
nest.resolution = 3.0
nest.Create("iaf_psc_exp", 2, {"I_e": [376.0, 700.0], "t_ref": 3.0})
for duration in (9_999.0, 3.0, 21_000.0):
    nest.Simulate(duration)
    show_nodes(("t_spike", "Ca", "post_trace", "archiver_length"))
