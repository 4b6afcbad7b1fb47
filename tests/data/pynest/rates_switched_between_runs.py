"""NEST heeds a poisson_generator's rate of 0 without a new Prepare, and then its old rate again."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
RATE = 5e5  # A spike in every step.
generators = nest.Create("poisson_generator", 2, {"rate": RATE})
parrots, recorders = nest.Create("parrot_neuron", 2), nest.Create("spike_recorder", 2)
nest.Connect(generators, parrots, "one_to_one")
nest.Connect(parrots, recorders, "one_to_one")
with nest.RunManager():
    for rates in ([RATE, RATE], [0.0, RATE], [RATE, 0.0], [0.0, 0.0], [RATE, RATE]):
        generators.rate = rates
        nest.Run(2)
for recorder in recorders:
    print(np.unique(recorder.events["times"]).round(1).tolist())
