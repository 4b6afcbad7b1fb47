"""A noise_generator holds its currents until its next draw. Without `std`, that shows in exact numbers."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
CHANGES = {
    "one of two": ["first.mean = 0.0"],
    "the other of two": ["second.mean = 100.0"],
    "with a seed": ["first.mean = 0.0; nest.rng_seed = 9"],
    "a later start": ["first.start = 25.0"],
    "a later origin": ["both.origin = 31.0"],
    "a stop after a change": ["first.mean = 100.0", "first.stop = 16.0"],
    "off and on again": ["first.set(stop=13.0, mean=50.0)", "first.stop = 100.0"],
    "another dt": ["both.set(dt=3.0, mean=50.0)", "first.mean = 150.0"],
    "a weight": ["first.mean = 50.0; nest.GetConnections(first).weight = 0.5"],
    "a new target": ["first.mean = 50.0; nest.Connect(first, neurons[2])", "first.mean = 0.0"],
}

for name, changes in CHANGES.items():
    nest.ResetKernel()
    both = nest.Create("noise_generator", 2, {"mean": 300.0, "dt": 10.0})
    first, second = both
    neurons = nest.Create("iaf_psc_delta", 3)
    nest.Connect(both, neurons[:2], "one_to_one")
    meter = nest.Create("voltmeter", params={"interval": 6.0})
    nest.Connect(meter, neurons)
    nest.Simulate(12)
    for change in changes:
        exec(change)
        nest.Simulate(3)
    nest.Simulate(25)
    print(name, *np.round(meter.events["V_m"][6:], 5))

# With `std`, each target keeps its own current through the change.
nest.ResetKernel()
both = nest.Create("noise_generator", 2, {"std": 100.0, "dt": 100.0})
neurons = nest.Create("iaf_psc_delta", 3, {"tau_m": 0.5, "V_th": 1e6})
nest.Connect(both, neurons)
nest.CopyModel(
    "step_current_generator", "steps", {"amplitude_times": [5.0, 240.0], "amplitude_values": [3e3, 1e3]}
)
nest.Simulate(130)
before = neurons.V_m
both[1].std = 300.0
nest.rng_seed = 3
nest.Simulate(30)
print(len(set(before)), np.allclose(neurons.V_m, before, rtol=0, atol=1e-9))
nest.Simulate(70)
print(np.isclose(neurons.V_m, before, rtol=0, atol=1e-9).any())

# Defaults' times that are past when a generator is created do not count.
both.stop = 230.0
nest.Connect(nest.Create("steps"), neurons[0])
for duration in (9, 20):
    nest.Simulate(duration)
    print(round(neurons[0].V_m, 4))
