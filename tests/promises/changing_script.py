"""A PyNEST script that changes something before each call, and prints all that it reads after it.

Its arguments are a seed and the number of calls. It also ends once the file `enough` exists.
"""

import hashlib
import os
import random
import sys

import nest
import numpy

seed, calls = map(int, sys.argv[1:])
draws = random.Random(seed)
nest.rng_seed = seed
sheet = nest.spatial.free(nest.random.uniform(-0.5, 0.5), extent=[1.1, 1.1], edge_wrap=True)
plain = nest.Create("iaf_psc_exp", 500, {"I_e": nest.random.uniform(200, 350)}, positions=sheet)
ported = nest.Create("iaf_psc_alpha_multisynapse", 200, {"tau_syn": [1.0, 5.0], "I_e": 360.0})
adapting = nest.Create("aeif_cond_exp", 30, {"I_e": 700.0})
drive = nest.Create("poisson_generator", params={"rate": 2000.0})
noise = nest.Create("noise_generator", params={"std": 90.0, "dt": 0.7})
spikes = nest.Create("spike_recorder")
meter = nest.Create("voltmeter", params={"interval": 0.9})

near = {"rule": "pairwise_bernoulli", "p": 0.6, "mask": {"circular": {"radius": 0.15}}}
some = {"rule": "fixed_indegree", "indegree": 15}
nest.Connect(plain, plain, near, {"synapse_model": "stdp_synapse", "weight": 20.0, "delay": 1.5})
nest.Connect(plain, ported, some, {"synapse_model": "tsodyks_synapse", "weight": 90.0, "receptor_type": 2})
nest.Connect(ported, plain, some, {"weight": -40.0, "delay": nest.random.uniform(1, 9)})
nest.Connect(plain, adapting, some, {"weight": 1.0, "delay": 3.0})
nest.Connect(drive, plain, syn_spec={"weight": 25.0})
nest.Connect(noise, ported)
nest.Connect(plain, spikes)
nest.Connect(ported + adapting, spikes)
nest.Connect(meter, ported[::70])


def part(neurons):
    first = draws.randrange(len(neurons) - 9)
    return neurons[first : first + 9]


def learned():
    return nest.GetConnections(target=part(plain), synapse_model="stdp_synapse")


def add_a_pulse():
    now = round(nest.biological_time, 1)
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 99.0, "stop": now + 20}), part(plain))


CHANGES = (
    lambda: None,
    lambda: drive.set(rate=1500.0 + spikes.n_events % 997),
    lambda: noise.set(std=draws.uniform(0, 200)),
    lambda: part(plain).set(V_m=-56.0),
    lambda: part(ported).set(I_e=draws.uniform(330, 400)),
    lambda: part(adapting).set(w=draws.uniform(0, 100)),
    lambda: part(plain).set(tau_minus=draws.uniform(10, 30)),
    lambda: learned().set(weight=draws.uniform(0, 50)),
    lambda: nest.GetConnections(source=part(ported), target=plain).set(weight=draws.choice([0.0, -50.0])),
    lambda: nest.set(rng_seed=draws.randrange(1, 99)),
    add_a_pulse,
)
for _ in range(calls):
    if os.path.exists("enough"):
        break
    nest.Simulate(draws.choice([0.3, 1.0, 7.7, 20.0, 150.0]))
    read = [plain.V_m, adapting.w, learned().weight, *spikes.events.values(), *meter.events.values()]
    digests = [hashlib.sha256(numpy.asarray(values).tobytes()).hexdigest()[:8] for values in read]
    print(nest.biological_time, spikes.n_events, *digests, flush=True)
    for change in draws.sample(CHANGES, 2):
        change()
