"""An ac_generator and a spike_generator's weights, also with changes, in exact potentials."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
CHANGES = [
    "pass",
    "wave.set(frequency=-410.0, amplitude=-90.0)",
    "wave.set(origin=9.0, start=1.3, stop=6.1, phase=725.0)",
    "spikes.spike_times = [13.0, 13.0, 14.1]; spikes.spike_weights = [2.0, -7.0, 0.5]",
    "spikes.set(spike_times=[17.0, 18.0], spike_weights=[-3.0, 4.0], spike_multiplicities=[2, 3])",
    "spikes.set(origin=4.0, spike_weights=[])",
]

for resolution in (0.1, 0.025):
    nest.ResetKernel()
    nest.resolution = resolution
    models = ("iaf_psc_delta", "iaf_psc_exp", "iaf_psc_alpha")
    neurons = sum((nest.Create(model, 2, {"V_th": 1e6}) for model in models[1:]), nest.Create(models[0], 2))
    neurons[2:].set(tau_syn_ex=0.7, tau_syn_in=3.0)
    wave = nest.Create(
        "ac_generator",
        params={"amplitude": 400.0, "offset": 30.0, "frequency": 135.0, "phase": 40.0, "start": 0.5},
    )
    spikes = nest.Create(
        "spike_generator",
        params={"spike_times": [1.0, 2.0, 2.0, 3.9], "spike_weights": [3.0, -2.0, 5.0, -1.5]},
    )
    weights, delays = np.array([[0.5], [-0.25], [20], [-20], [30], [-30]]), np.arange(2, 8)[:, None] / 10
    nest.Connect(wave, neurons, syn_spec={"weight": np.sign(weights), "delay": delays})
    nest.Connect(spikes, neurons, syn_spec={"weight": weights, "delay": delays if resolution < 0.1 else 1.0})
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    nest.Connect(spikes, parrot)
    nest.Connect(parrot, recorder)
    for change in CHANGES:
        exec(change)
        nest.Simulate(4)
        print(*np.round(neurons.V_m, 8))
    print(*recorder.events["times"].round(3))

for refused in ("spikes.spike_weights = [1.0]", "nest.Connect(wave, recorder)"):
    try:
        exec(refused)
    except nest.NESTError:
        print("refused:", refused)
