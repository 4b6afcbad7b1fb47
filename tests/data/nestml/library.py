"""NEST 3.11 prints library.jsonl for this."""

import json

import nest

ADAPTING = {"q_stc": [60.0, -10.0], "tau_stc": [8.0, 40.0], "q_sfa": [6.0], "tau_sfa": [25.0]}
SHARP = {"Delta_V": 1e-9, "I_e": 250.0, **ADAPTING}  # So that no spike is left to chance.
GLIF = {"tau_syn": [0.7, 2.0, 5.0], "E_rev": [0.0, -85.0, -20.0]}
RESETTING, CURRENTS = {"spike_dependent_threshold": True}, {"after_spike_currents": True}
# The model, a weight, parameters, and what to record beside V_m.
CASES = [
    ("hh_psc_alpha", 400.0, {"I_e": 700.0}, "Act_n I_syn_in"),
    ("mat2_psc_exp", 400.0, {"I_e": 500.0}, "V_th"),
    (
        "amat2_psc_exp",
        400.0,
        {"I_e": 200.0, "beta": 0.2, "alpha_2": 1.0, "E_L": -72.0},
        "V_th V_th_v I_syn_in",
    ),
    ("iaf_cond_beta", 6.0, {"I_e": 300.0, "tau_decay_ex": 3.0}, "g_ex g_in"),
    ("aeif_psc_alpha", 400.0, {"I_e": 1200.0}, "w I_syn_in"),
    ("aeif_psc_alpha", 400.0, {"I_e": 1200.0, "t_ref": 2.0, "V_peak": -45.0}, "w"),
    ("aeif_psc_exp", 400.0, {"I_e": 900.0, "V_reset": -48.0, "b": 50.0}, "w I_syn_in"),
    ("aeif_psc_exp", 400.0, {"I_e": 900.0, "Delta_T": 0.0, "t_ref": 1.0}, "w"),
    ("gif_psc_exp", 200.0, SHARP | {"tau_syn_in": 20.0}, "E_sfa I_stc I_syn_in"),
    ("gif_cond_exp", 3.0, SHARP, "E_sfa I_stc g_in"),
    ("gif_psc_exp_multisynapse", 200.0, SHARP | {"tau_syn": [1.0, 4.0]}, "E_sfa I_stc"),
    ("glif_cond", 4.0, GLIF, "g_1 g_2"),
    ("glif_cond", 4.0, GLIF | RESETTING, "threshold_spike"),
    ("glif_cond", 4.0, GLIF | CURRENTS | {"asc_r": [0.5, 1.0]}, "ASCurrents_sum"),
    (
        "glif_cond",
        4.0,
        GLIF | RESETTING | CURRENTS | {"adapting_threshold": True},
        "threshold threshold_voltage",
    ),
]

nest.verbosity = nest.VerbosityLevel.ERROR
for model, weight, params, recorded in CASES:
    nest.ResetKernel()
    neuron, spikes = nest.Create(model, params=params), nest.Create("spike_recorder")
    names = ["V_m", *recorded.split()]
    meter = nest.Create("multimeter", params={"interval": 26.0, "record_from": names})
    for port, period in ((1, 7.0), (2, 17.0)):
        train = nest.Create("spike_generator", params={"spike_times": [period * n for n in range(1, 20)]})
        is_ported = "tau_syn" in params
        sign = 1 if port == 1 or model == "glif_cond" else -1
        nest.Connect(train, neuron, syn_spec={"weight": sign * weight, "receptor_type": port * is_ported})
    amplitude = 400.0 if model == "glif_cond" else 90.0
    nest.Connect(nest.Create("dc_generator", params={"amplitude": amplitude, "start": 30.0}), neuron)
    nest.Connect(neuron, spikes)
    nest.Connect(meter, neuron)
    nest.Simulate(70)
    neuron.V_m = -60.0
    nest.Simulate(80)
    found = {name: [float(f"{each:.7g}") for each in meter.events[name]] for name in names}
    times = [round(each, 1) for each in spikes.events["times"]]
    print(json.dumps({"model": model, "spikes": times, **found}))
