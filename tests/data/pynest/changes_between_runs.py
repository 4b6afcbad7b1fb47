"""The changes that NEST heeds between two Runs, without a new Prepare."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
MODELS = ("iaf_psc_delta", "iaf_psc_exp", "iaf_psc_alpha", "iaf_cond_exp")
neurons = [nest.Create(model, params={"I_e": 400.0}) for model in MODELS]
delta, _, alpha, cond = neurons
parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
direct, steps, noise = map(nest.Create, ("dc_generator", "step_current_generator", "noise_generator"))
spikes, rates = nest.Create("spike_generator"), nest.Create("inhomogeneous_poisson_generator")
nest.Connect(spikes + rates, parrot)
for neuron in neurons:
    nest.Connect(direct + steps + noise, neuron)
    nest.Connect(parrot, neuron, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": 3.0})
    nest.Connect(neuron, recorder)
driven, learning = nest.GetConnections(direct), nest.GetConnections(parrot, delta)

changes = [
    *((each, {key: value}) for key, value in {"I_e": 450.0, "V_m": -60.0}.items() for each in neurons),
    *((each, {"V_th": -56.0, "V_reset": -68.0, "tau_minus": 9.0}) for each in neurons),
    *((each, {"E_L": -66.0, "t_ref": 2.0}) for each in neurons),
    (direct, {"amplitude": 50.0}),
    (steps, {"amplitude_times": [200.0], "amplitude_values": [80.0]}),
    (noise, {"mean": 40.0, "std": 0.0}),
    (spikes, {"spike_times": [205.0, 212.0, 230.0, 255.0], "spike_multiplicities": [1, 2, 1, 1]}),
    (rates, {"rate_times": [300.0], "rate_values": [0.0]}),
    (driven, {"weight": 2.0}),
    (learning, {"weight": 6.0}),
    (delta, {"V_min": -67.0, "refractory_input": True}),
    (alpha, {"V_min": -67.0}),
    (cond, {"g_ex": 4.0, "g_in": 2.0, "E_ex": -5.0, "E_in": -80.0, "g_L": 14.0}),
    (cond, {"C_m": 150.0, "tau_syn_ex": 3.0, "tau_syn_in": 1.0}),
]
with nest.RunManager():
    for each, values in changes:
        each.set(values)
        nest.Run(10)
    nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": 0.3})
    nest.Run(30)
print(recorder.events["senders"], recorder.events["times"].round(1), round(learning.weight, 4))
