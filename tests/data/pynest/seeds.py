"""Which draws a seed repeats, and which it changes. The values themselves differ from NEST's."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
uniform, normal = nest.random.uniform, nest.random.normal
INDEGREE = {"rule": "fixed_indegree", "indegree": 4}


def start(seed):
    nest.ResetKernel()
    nest.rng_seed = seed


def wiring(sources, targets):
    found = nest.GetConnections(sources, targets).get(["source", "target", "weight"])
    places = (
        np.subtract(found["source"], sources[0].global_id),
        np.subtract(found["target"], targets[0].global_id),
    )
    return sorted(zip(*places, found["weight"], strict=True))


def count(what, trials):
    print(f"{what}: {len({repr(trial) for trial in trials})} different among {len(trials)}")


def initial_values(first_seed, later_seed):
    start(first_seed)
    neurons = nest.Create("iaf_psc_exp", 9, {"V_m": uniform(-70, -60)})
    nest.Connect(neurons, neurons, INDEGREE, {"weight": 0.0})
    nest.rng_seed = later_seed
    neurons.V_m = uniform(-70, -60)
    nest.Simulate(1)
    return neurons.V_m


def later_wiring_and_noise(first_seed):
    start(first_seed)
    neurons, parrots = nest.Create("iaf_psc_exp", 9), nest.Create("parrot_neuron", 9)
    recorder = nest.Create("spike_recorder")
    for _ in range(first_seed):
        nest.Connect(neurons, neurons, INDEGREE)
    nest.Connect(nest.Create("poisson_generator", params={"rate": 500.0}), parrots)
    nest.Connect(parrots, recorder)
    nest.rng_seed = 7
    nest.Connect(parrots, neurons, INDEGREE, {"weight": normal()})
    nest.rng_seed = 8
    nest.Simulate(20)
    return wiring(parrots, neurons), recorder.events["times"].tolist()


def twins():
    start(3)
    for neurons in [nest.Create("iaf_psc_exp", 9), nest.Create("iaf_psc_exp", 9)]:
        nest.rng_seed = 4
        neurons.V_m = uniform(-70, -60)
        nest.Connect(neurons, neurons, INDEGREE, {"weight": normal()})
        yield neurons.V_m, wiring(neurons, neurons)


def frozen_noise(model, values, seeds):
    start(1)
    neurons = nest.Create("iaf_psc_delta", 3, {"V_th": 1e6})
    noise = nest.Create(model, params={"start": 2.0, "stop": 12.0, **values})
    nest.Connect(noise, neurons)
    for seed in seeds:
        nest.rng_seed = seed
        neurons.V_m = uniform(-70, -60)
        noise.origin = nest.biological_time
        nest.Simulate(15.1)
        yield np.round(neurons.V_m, 9).tolist()


def steady_drive(later_seed):
    start(1)
    neurons = nest.Create("iaf_psc_delta", 20001)
    current = nest.Create("dc_generator", params={"amplitude": 100.0})
    nest.Connect(current, neurons, syn_spec={"weight": normal(1, 0.2)})
    nest.rng_seed = later_seed
    nest.Simulate(2)
    return neurons[:3].V_m


def large_drive(later_seed, is_read):
    start(1)
    neurons = nest.Create("iaf_psc_delta", 10001)
    currents = nest.Create("dc_generator", 2, {"amplitude": 100.0})
    nest.Connect(currents, neurons, syn_spec={"weight": normal(1, 0.2)})
    nest.rng_seed = later_seed
    if is_read:
        weights = [nest.GetConnections(each, neurons[:3]).weight for each in currents]
    nest.Simulate(2)
    currents[0].amplitude = 0.0
    nest.Simulate(500)
    if is_read:
        print(weights[0] != weights[1], np.allclose(neurons[:3].V_m, -70 + 4 * np.array(weights[1])))
    return neurons[:3].V_m


def read_or_not(is_read):
    start(1)
    neurons = nest.Create("iaf_psc_delta", 20001, {"V_m": uniform(-70, -60), "tau_m": uniform(5, 20)})
    before = neurons[:3].V_m if is_read else None
    nest.Simulate(1)
    if is_read:
        print(
            np.allclose(neurons[:3].V_m, -70 + np.add(before, 70) * np.exp(-1 / np.array(neurons[:3].tau_m)))
        )
    return neurons[:3].V_m


start(42)
own = nest.Create("iaf_psc_exp", 1000, {"I_e": normal()}).I_e
for generator in (np.random.default_rng(42), np.random.RandomState(42), np.random.default_rng([42, 0])):
    print("NumPy's draws are others:", abs(np.corrcoef(own, generator.normal(size=1000))[0, 1]) < 0.2)
count("initial values, by the later seed", [initial_values(1, seed) for seed in (1, 2, 3)])
count("initial values, by the earlier seed", [initial_values(seed, 2) for seed in (1, 2, 3)])
count("wiring and noise, by an earlier seed", [later_wiring_and_noise(seed) for seed in (1, 2, 7)])
count("twins", list(twins()))
count("spikes", list(frozen_noise("poisson_generator", {"rate": 2000.0}, (5, 5, 5, 6, 5))))
count("currents", list(frozen_noise("noise_generator", {"std": 500.0}, (5, 5, 6, 5))))
count("a steady generator's weights, by a later seed", [steady_drive(11), steady_drive(12)])
count("a generator's weights, by a later seed", [large_drive(11, False), large_drive(12, True)])
count("values, by whether they are read", [read_or_not(False), read_or_not(True)])
