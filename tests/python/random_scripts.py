"""Seeded PyNEST scripts that change and read much between their Simulates.

Unless they are `noisy` they draw nothing, so NEST gives the same.
"""

import random

import numpy as np
from random_protocols import Protocol

LEARNING = "stdp_pl_synapse_hom"
MODELS = {"iaf_psc_exp": 1.0, "iaf_psc_alpha": 0.5, "iaf_psc_delta": 1 / 64}  # With a size of weights.


class Script:
    def __init__(self, nest, seed, noisy=False):
        self.nest, self.draw, self.noisy = nest, random.Random(seed), noisy
        self.readings = []
        nest.verbosity = nest.VerbosityLevel.ERROR
        self.model = self.pick(*MODELS)
        self.unit = MODELS[self.model]
        self.first, self.second = (self.population(size) for size in (self.pick(5, 40), 7))
        self.neurons = self.first + self.second
        self.connect_neurons()
        self.connect_devices()
        self.protocol = Protocol(self, seed)

    def pick(self, *values):
        return self.draw.choice(values)

    def some(self, nodes):
        first = self.draw.randrange(len(nodes))
        return nodes[first : min(first + self.pick(1, 3, 50), len(nodes))]

    def population(self, size):
        return self.nest.Create(self.model, size, {"I_e": [self.draw.uniform(400, 900) for _ in range(size)]})

    def connect_neurons(self):
        nest, delay = self.nest, self.pick(0.1, 0.7, 1.5, 4.0)
        nest.CopyModel(LEARNING, "learning", {"lambda": 0.02, "delay": delay})
        self.learns = self.pick(True, True, False)
        rule = {"rule": "fixed_indegree", "indegree": 6} if self.noisy else "all_to_all"
        for _ in range(self.pick(1, 1, 2)):
            model = "learning" if self.learns else "static_synapse"
            nest.Connect(
                self.first,
                self.neurons,
                rule,
                {"synapse_model": model, "weight": 8 * self.unit, "delay": delay},
            )
        nest.CopyModel("static_synapse", "fixed")
        nest.Connect(
            self.second,
            self.first,
            rule,
            {"synapse_model": "fixed", "weight": -64 * self.unit, "delay": delay + 2},
        )
        if self.learns and self.pick(True, False):
            values = {"synapse_model": "tsodyks2_synapse", "weight": 32 * self.unit, "delay": delay}
            nest.Connect(self.second, self.second, rule, values)

    def connect_devices(self):
        nest = self.nest
        self.slow = {"delay": self.pick(0.3, 1.0, 4.0)}
        self.current, self.train = nest.Create("dc_generator"), nest.Create("spike_generator")
        self.recorder = nest.Create("spike_recorder")
        self.meter = nest.Create("voltmeter", params={"interval": self.pick(0.1, 0.5, 3.0)})
        nest.Connect(self.current, self.some(self.neurons), syn_spec=self.slow)
        nest.Connect(self.train, self.some(self.neurons), syn_spec=self.slow | {"weight": 512 * self.unit})
        nest.Connect(self.some(self.neurons), self.recorder, syn_spec=self.slow)
        nest.Connect(self.meter, self.some(self.first), syn_spec=self.slow)
        self.unsampled = list(self.second)
        self.banks = {}
        if self.noisy:
            self.spikes = nest.Create("poisson_generator", 2, {"rate": 3000.0})
            self.noise = nest.Create("noise_generator", params={"std": 200.0})
            nest.Connect(self.spikes, self.neurons, syn_spec=self.slow | {"weight": 16 * self.unit})
            nest.Connect(self.noise, self.second, syn_spec=self.slow)

    def set_current(self):
        self.current.amplitude = self.pick(-200.0, 0.0, 300.0)

    def set_train(self):
        steps = sorted(self.draw.sample(range(1, 60), 4))
        self.train.spike_times = [round(self.nest.biological_time + each / 10, 1) for each in steps]

    def set_noise(self):
        self.spikes[self.pick(0, 1)].rate = self.pick(0.0, 900.0, 8000.0)
        self.noise.set(std=self.pick(0.0, 400.0), dt=self.pick(0.7, 6.0))
        self.first.V_m = self.nest.random.uniform(-70, -56)

    def set_bank(self):
        """Generators that each have values of their own."""
        kinds = [("dc", "amplitude", 90.0), ("spike", "spike_times", 0.0)]
        kinds += [("poisson", "rate", 900.0), ("noise", "std", 200.0)] * self.noisy
        kind, key, unit = self.pick(*kinds)
        if kind not in self.banks:
            self.banks[kind] = self.nest.Create(f"{kind}_generator", len(self.neurons))
            weight = 1.0 if kind in ("dc", "noise") else 256 * self.unit
            self.nest.Connect(self.banks[kind], self.neurons, "one_to_one", self.slow | {"weight": weight})
        for _ in range(3):
            some, now = self.pick(self.banks[kind], self.some(self.banks[kind])), self.nest.biological_time
            counts = [self.pick(0, 1, 2, 3) for _ in some]
            values = [
                n * unit if unit else [round(now + 0.1 + at / 2, 1) for at in range(n + 1)] for n in counts
            ]
            some.set({key: values} if unit and len(some) > 1 else [{key: each} for each in values])
            self.nest.Simulate(self.pick(0.2, 1.0, 3.0))

    def set_neurons(self):
        values = {"V_m": -58.0, "I_e": 650.0, "E_L": -68.0, "tau_m": 14.0, "t_ref": 1.0, "tau_minus": 9.0}
        key = self.pick(*values)
        self.some(self.neurons).set({key: values[key] + self.pick(0, 1, 2)})

    def set_rule(self):
        values = {"lambda": (0.0, 0.05), "alpha": (0.5, 1.5), "tau_plus": (5.0, 30.0)}
        key = self.pick(*values)
        self.nest.SetDefaults("learning", {key: self.pick(*values[key])})

    def set_window(self):
        start = max(round(self.nest.biological_time + self.pick(-50, -0.2, 3), 1), 0.0)
        self.pick(self.meter, self.meter, self.recorder).set(start=start, stop=start + self.pick(0, 2, 500))

    def record_more(self):
        self.nest.Connect(self.some(self.neurons), self.recorder, syn_spec=self.slow)
        if self.unsampled:
            self.nest.Connect(self.meter, self.unsampled.pop(), syn_spec=self.slow)

    def scale_fixed(self):
        self.nest.GetConnections(synapse_model="fixed").weight = self.pick(0.0, -16.0, -128.0) * self.unit

    def cut_fixed(self):
        chosen = self.pick({"source": self.some(self.second)}, {"target": self.some(self.neurons)})
        synapses = self.nest.GetConnections(
            **chosen, synapse_model=self.pick("fixed", "fixed", "tsodyks2_synapse")
        )
        if len(synapses) > 1 and self.pick(True, False):
            synapses.weight = (
                np.multiply(synapses.weight, np.add(synapses.source, synapses.target) % 3) / 2
            ).tolist()
        elif len(synapses) > 0:
            synapses.weight = self.pick(0.0, 0.0, -300.0, 24.0) * self.unit
        self.readings.append(sum(self.nest.GetConnections(synapse_model="fixed").weight))

    def read_learned(self):
        chosen = {
            key: self.some(self.first) for key in self.pick([], ["source"], ["target"], ["source", "target"])
        }
        synapses = self.nest.GetConnections(**chosen, synapse_model="learning")
        if len(synapses) > 0:
            self.readings.append(
                sorted(
                    zip(*np.atleast_1d(*synapses.get(["source", "target", "weight"]).values()), strict=True)
                )
            )
        return synapses

    def set_learned(self):
        synapses, change = self.read_learned(), self.pick(0, 1, 2)
        if len(synapses) > 1:
            weights = np.array(synapses.weight) + np.array(synapses.source) % 3 * self.unit
            synapses.weight = [
                0.0,
                4 * self.unit,
                (weights / (weights.mean() or 1) * 8 * self.unit).tolist(),
            ][change]

    def read_state(self):
        self.readings.append(self.some(self.neurons).V_m)

    def play(self, calls=14, between=lambda: None):
        actions = [self.set_current, self.set_train, self.set_neurons, self.set_neurons, self.set_rule]
        actions += [self.set_window, self.record_more, self.scale_fixed, self.read_learned, self.set_learned]
        actions += [self.read_state, self.set_bank, self.cut_fixed, self.cut_fixed] + [
            self.set_noise
        ] * self.noisy
        for _ in range(calls):
            self.nest.Simulate(self.pick(0.1, 0.2, 1.0, 3.0, 4.7, 12.0, 25.0))
            self.readings += [self.recorder.n_events, self.meter.n_events, self.nest.local_spike_counter]
            for action in self.draw.sample(actions, self.pick(0, 2, 4)):
                between()
                action()
            self.protocol.act()
        self.nest.Simulate(20)
        self.read_learned()
        self.protocol.read()
        self.readings += [self.recorder.events[key] for key in ("senders", "times")]
        return [
            *self.readings,
            *(self.meter.events[key] for key in ("senders", "times", "V_m")),
            self.neurons.V_m,
        ]
