"""An ou_noise_generator goes on from its last currents. Without `std`, that shows in exact numbers."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
CHANGES = {
    "one of two": ["first.mean = 0.0", "first.mean = -80.0", "first.tau = 2.0"],
    "with a seed": ["first.mean = 0.0; nest.rng_seed = 9"],
    "a later start": ["first.set(start=25.0, mean=20.0)"],
    "off and on again": ["first.set(stop=13.0, mean=50.0)", "pass", "first.stop = 100.0"],
    "another dt": ["both.set(dt=0.7, mean=50.0)", "first.set(dt=2.0, mean=150.0)"],
    "a weight": ["first.mean = 50.0", "nest.GetConnections(first).weight = 0.5"],
    "a new target": ["first.mean = 50.0; nest.Connect(first, neurons[2])", "first.mean = 0.0"],
    "a new target in a pause": ["first.start = 22.0", "nest.Connect(first, neurons[2])", "first.mean = 0.0"],
    "before the first draw": ["nest.Connect(late, neurons[2])", "late.mean = 100.0"],
    "a target for a running one": ["nest.Connect(early, neurons[2])", "early.mean = 100.0"],
    "many": [f"first.set(mean={70.0 * (n % 4)}, tau=0.6, dt=0.1)" for n in range(6)],
}

for name, changes in CHANGES.items():
    nest.ResetKernel()
    both = nest.Create("ou_noise_generator", 2, {"mean": 300.0, "dt": 5.0, "tau": 9.0})
    first, second = both
    early, late = nest.Create(
        "ou_noise_generator", 2, {"mean": -200.0, "dt": 3.7, "tau": 9.0, "start": [1.0, 20.0]}
    )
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

# These neurons' potential is their current. Each change keeps the share of it that NEST's equation gives.
nest.ResetKernel()
noise = nest.Create("ou_noise_generator", params={"mean": 10.0, "std": 4.0, "tau": 5.0, "dt": 0.5})
neurons = nest.Create("iaf_psc_delta", 4000, {"tau_m": 0.001, "C_m": 0.001, "E_L": 0.0, "V_th": 1e6})
nest.Connect(noise, neurons, syn_spec={"delay": 0.1})
nest.Simulate(0.3)
before = np.array(neurons.V_m)
print(abs(before.mean() - 10) < 0.3, abs(before.std() - 4) < 0.2)
for change in (
    "pass",
    "noise.std = 1.0",
    "noise.set(mean=-3.0, tau=2.0, std=6.0)",
    "nest.rng_seed = 3",
    "noise.std = 0.0",
):
    exec(change)
    nest.Simulate(2)
    now, kept = np.array(neurons.V_m), np.exp(-2 / noise.tau)
    fresh, std = now - noise.mean - kept * (before - noise.mean), noise.std * np.sqrt(1 - kept**2)
    is_uncorrelated = abs(np.mean(fresh * (before - before.mean()))) < 0.07 * std * before.std() + 1e-9
    print(abs(fresh.mean()) < 0.07 * std + 1e-9, abs(fresh.std() - std) < 0.05 * std + 1e-9, is_uncorrelated)
    before = now
