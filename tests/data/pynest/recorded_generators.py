"""Recorders on generators. A very high rate shows in which steps a generator sends."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
SINUSOIDAL = "sinusoidal_poisson_generator"


def steps_of(recorder, sender):
    events = recorder.events
    return np.rint(events["times"][events["senders"] == sender.global_id] * 10).astype(int)


def order_of(recorder):
    pairs = zip(recorder.events["senders"].tolist(), recorder.events["times"].round(1).tolist(), strict=True)
    return list(dict.fromkeys(pairs))


for threads in (1, 2):
    nest.ResetKernel()
    nest.local_num_threads = threads
    nest.CopyModel(SINUSOIDAL, "shared", {"individual_spike_trains": False})
    window = {"start": 0.5, "stop": 1.4}
    wave = {"rate": -1e5, "amplitude": 3e6, "frequency": 1250.0, "phase": 22.5, **window}
    generators = [
        nest.Create("poisson_generator", params={"rate": 5e5, **window}),
        nest.Create(
            "inhomogeneous_poisson_generator", params={"rate_times": [0.3, 0.6], "rate_values": [5e5, 0.0]}
        ),
        nest.Create(SINUSOIDAL, params=wave),
        nest.Create("shared", params=wave),
        nest.Create("spike_generator", params={"spike_times": [0.5, 0.6, 0.6, 1.4, 1.5], **window}),
    ]
    parrots = nest.Create("parrot_neuron", len(generators))
    recorder = nest.Create("spike_recorder", params={"stop": 3.1})
    for generator, parrot in zip(generators, parrots, strict=True):
        nest.Connect(generator, parrot, syn_spec={"delay": 0.4})
        if generator.model != "shared":
            nest.Connect(generator, recorder, syn_spec={"delay": 0.4})
    nest.Connect(parrots, recorder)
    nest.Simulate(1.1)
    for generator in generators:
        generator.origin = 1.0
    nest.Simulate(3)
    print(order_of(recorder))
    print(*steps_of(recorder, generators[-1]))

# One train reaches all populations, through changes. Another generator has its own.
nest.ResetKernel()
nest.CopyModel(SINUSOIDAL, "shared", {"individual_spike_trains": False, "amplitude": 2e4, "frequency": 90.0})
both, own = nest.Create("shared", 2), nest.Create(SINUSOIDAL, params={"rate": 2e4})
first, second, others = (
    nest.Create("parrot_neuron"),
    nest.Create("parrot_neuron", 2),
    nest.Create("parrot_neuron", 2),
)
recorder = nest.Create("spike_recorder")
nest.Connect(both[0], first, syn_spec={"delay": 0.1})
nest.Connect(both, second, "one_to_one", {"delay": 0.7})
nest.Connect(own, others)
for nodes in (first, second, others):
    nest.Connect(nodes, recorder)
for change in ("pass", "both.rate = 2e6", "both.rate = 5e3; nest.rng_seed = 5", "both.stop = 31.0"):
    exec(change)
    nest.Simulate(10)
sent = steps_of(recorder, first) - 1
print(len(sent) > 1000, *(np.array_equal(steps_of(recorder, each), sent + 7) for each in second))
print(np.array_equal(*(steps_of(recorder, each) for each in others)))
try:
    own.individual_spike_trains = False
except nest.NESTError:
    print("only as a default")

# Without any neuron, each recorder gets a Poisson train of its own.
nest.ResetKernel()
generators = nest.Create(SINUSOIDAL, 200, {"rate": 1000.0, "amplitude": 2000.0, "frequency": 4.0})
recorders = nest.Create("spike_recorder", 2)
nest.Connect(generators, recorders)
for _ in range(5):
    nest.Simulate(50)
counts = np.array([np.bincount(each.events["senders"])[1:] for each in recorders])
rates = np.maximum(1000 + 2000 * np.sin(np.arange(1, 2501) * np.pi / 1250), 0)
expected = rates.reshape(10, -1).sum(axis=1) * 200 / 1e4
seen = np.histogram(recorders[0].events["times"] - 0.05, np.arange(0, 251, 25))[0]
print((np.abs(seen - expected) <= 5 * np.sqrt(expected)).all(), 0.7 < counts.var() / counts.mean() < 1.35)
print(abs(np.corrcoef(counts)[0, 1]) < 0.3)

# Samples are handed on a slice late, but have the values of their own time.
nest.ResetKernel()
waves = nest.Create(SINUSOIDAL, 2, {"rate": [10.0, 0.0], "amplitude": 20.0, "frequency": 130.0, "stop": 1.0})
current = nest.Create(
    "ac_generator", params={"offset": 5.0, "amplitude": 20.0, "frequency": 70.0, "start": 0.6, "stop": 3.0}
)
rate_meter = nest.Create("multimeter", params={"record_from": ["rate"], "interval": 0.3, "start": 0.3})
current_meter = nest.Create("multimeter", params={"record_from": ["I"], "interval": 0.1})
nest.Connect(rate_meter, waves[1])
nest.Connect(current_meter, current)
for change in ("pass", "nest.Connect(rate_meter, waves[0])", "waves.phase = 77.0", "rate_meter.stop = 4.5"):
    exec(change)
    nest.Simulate(1.4)
    print(rate_meter.n_events, current_meter.n_events)
print(order_of(rate_meter), *rate_meter.events["rate"].round(8))
print(*current_meter.events["I"].round(8), waves[0].recordables)
