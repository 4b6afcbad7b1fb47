"""The five kinds of glif_psc, with changes between runs."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
draw = np.random.default_rng(2)
FLAGS = ("spike_dependent_threshold", "after_spike_currents", "adapting_threshold")
kinds = [
    dict(zip(FLAGS, (digit == "1" for digit in kind), strict=True))
    for kind in ("000", "100", "010", "110", "111", "111", "010")
]
nest.SetDefaults("glif_psc", {"tau_syn": [2.0, 0.7, 58.72 / 9.43]})
neurons = nest.Create("glif_psc", len(kinds), kinds)
neurons[5].set(
    asc_amps=[-5.0, 30.0, -80.0], asc_decay=[0.01, 0.3, 0.1], asc_r=[1.0, 0.5, 0.0], asc_init=[7.0] * 3
)
neurons[6].set(asc_amps=[-20.0], asc_decay=[0.03], asc_r=[0.9], asc_init=[0.0], t_ref=1.01, E_L=-75.0)
neurons[5].ASCurrents, neurons[6].ASCurrents = [0.0] * 3, [0.0]
print(*neurons.asc_amps, sorted(neurons[0].recordables))

weights, receptors = draw.integers(-40, 60, (7, 7)) / 2, draw.integers(1, 4, (7, 7))
nest.Connect(neurons, neurons, syn_spec={"weight": weights, "receptor_type": receptors})
steps = {"amplitude_times": [5.0, 57.0, 86.1], "amplitude_values": [400.0, 520.0, 450.0]}
nest.Connect(nest.Create("step_current_generator", params=steps), neurons)
recorder = nest.Create("spike_recorder")
nest.Connect(neurons, recorder)
names = sorted(neurons[0].recordables)
meter = nest.Create("multimeter", params={"record_from": names, "interval": 29.0})
nest.Connect(meter, neurons)

nest.Simulate(100)
print(np.round(neurons.threshold_spike, 5), np.round(neurons.threshold_voltage, 5))
neurons[0].after_spike_currents = True
neurons[4].set(threshold_spike=3.0, asc_amps=[-1.0, -100.0], th_voltage_index=0.02, E_L=-77.0)
nest.Simulate(100)

for node in neurons.tolist():
    print(node, *recorder.events["times"][recorder.events["senders"] == node].round(1))
    for name in names:
        print(name, *meter.events[name][meter.events["senders"] == node].round(5) + 0.0)
