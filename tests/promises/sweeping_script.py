"""A PyNEST sweep of closed loops, which prints all that it reads and writes its spikes to files.

Its arguments are a seed, the folder for those files, and the line from which it pauses after each call.
"""

import hashlib
import random
import sys
import time

import nest
import numpy

seed, folder, slow_from = int(sys.argv[1]), sys.argv[2], int(sys.argv[3])
draws = random.Random(seed)
lines = 0
for trial in range(4):
    nest.ResetKernel()
    nest.set(rng_seed=seed + trial, data_path=folder)
    neurons = nest.Create("iaf_psc_exp", 200, {"I_e": nest.random.uniform(300, 420)})
    drive = nest.Create("poisson_generator", params={"rate": 2000.0})
    spikes, seen = nest.Create("spike_recorder"), nest.Create("weight_recorder")
    written = nest.Create("spike_recorder", params={"record_to": "ascii", "label": f"trial-{trial}"})
    nest.CopyModel("stdp_synapse", "watched", {"weight_recorder": seen})
    some = {"rule": "fixed_indegree", "indegree": 15}
    nest.Connect(neurons, neurons, some, {"synapse_model": "stdp_synapse", "weight": 20.0, "delay": 1.5})
    nest.Connect(neurons[:4], neurons[:4], syn_spec={"synapse_model": "watched"})
    nest.Connect(drive, neurons, syn_spec={"weight": 25.0})
    nest.Connect(neurons, spikes + written)
    for call in range(15):
        nest.Simulate(draws.choice([0.3, 1.0, 7.7, 20.0, 150.0, 600.0]))
        nest.overwrite_files = True
        learned = nest.GetConnections(target=neurons[10:20], synapse_model="stdp_synapse")
        with open(written.filenames[0], "rb") as file:
            text = numpy.frombuffer(file.read(), numpy.uint8)
        read = [neurons.V_m, learned.weight, text, *spikes.events.values(), *seen.events.values()]
        digests = [hashlib.sha256(numpy.asarray(values).tobytes()).hexdigest()[:8] for values in read]
        print(trial, call, spikes.n_events, *digests, flush=True)
        lines += 1
        for change in draws.sample(range(5), 2):
            time.sleep(0.04 * (lines >= slow_from))
            first = draws.randrange(190)
            if change == 0:
                drive.rate = 1500.0 + spikes.n_events % 997
            elif change == 1:
                neurons[first].I_e = draws.uniform(300, 420)
            elif change == 2:
                learned.weight = numpy.multiply(learned.weight, 0.9)
            elif change == 3:
                nest.Connect(neurons[first : first + 9], neurons[:9], syn_spec={"weight": 9.0})
