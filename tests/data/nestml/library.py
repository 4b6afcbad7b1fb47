"""Prints library.json with the built-in models of NEST 3.11. Given a folder, it uses the models there."""

import json
import sys

import nest

CASES = {
    "hh_psc_alpha": (400.0, {"I_e": 700.0}),
    "mat2_psc_exp": (400.0, {"I_e": 500.0}),
    "iaf_cond_beta": (6.0, {"I_e": 300.0, "tau_decay_ex": 3.0}),
}

results = {}
for model, (weight, params) in CASES.items():
    nest.ResetKernel()
    name = model
    if len(sys.argv) > 1:
        from pynestml.codegeneration.nest_code_generator_utils import NESTCodeGeneratorUtils

        module, name = NESTCodeGeneratorUtils.generate_code_for(f"{sys.argv[1]}/{model}.nestml")
        nest.Install(module)
    neuron, spikes = nest.Create(name, params=params), nest.Create("spike_recorder")
    meter = nest.Create("voltmeter", params={"interval": 13.0})
    for period, sign in ((7.0, 1), (17.0, -1)):
        train = nest.Create("spike_generator", params={"spike_times": [period * n for n in range(1, 20)]})
        nest.Connect(train, neuron, syn_spec={"weight": sign * weight})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 90.0, "start": 60.0}), neuron)
    nest.Connect(neuron, spikes)
    nest.Connect(meter, neuron)
    nest.Simulate(150)
    results[model] = {
        "spikes": [round(each, 1) for each in spikes.events["times"]],
        "V_m": list(meter.events["V_m"]),
    }
print(json.dumps(results))
