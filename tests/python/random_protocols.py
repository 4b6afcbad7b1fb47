"""The part of a seeded script that sets parameters of connections and freezes neurons, by its own draws."""

import random

import numpy as np

RANGES = {
    "stdp_synapse": {"lambda": (0, 0.1), "alpha": (0.5, 2), "Wmax": (6, 200), "tau_plus": (5, 20)},
    "stdp_triplet_synapse": {"Aplus": (0, 0.1), "Wmax": (6, 200), "tau_plus_triplet": (20, 150)},
    "tsodyks2_synapse": {"U": (0.1, 0.9), "tau_rec": (10, 200), "tau_fac": (0, 50)},
}
STATE = {"stdp_synapse": ["Kplus"], "stdp_triplet_synapse": ["Kplus_triplet"], "tsodyks2_synapse": ["u", "x"]}


class Protocol:
    def __init__(self, script, seed):
        self.script, self.nest, self.draw = script, script.nest, random.Random(f"protocol {seed}")
        self.model = self.draw.choice(list(RANGES))
        self.nest.CopyModel(self.model, "tuned")
        rule = {"rule": "fixed_indegree", "indegree": 9} if script.noisy else "all_to_all"
        synapse = {"synapse_model": "tuned", "weight": 4 * script.unit}
        for delay in self.draw.choice([[4.0], [4.0, 9.0]]):
            self.nest.Connect(script.neurons, script.second, rule, synapse | {"delay": delay})
        self.parrot = self.nest.Create("parrot_neuron")
        self.freezable = self.nest.Create(script.model, 4, {"I_e": [500.0, 800.0, 1100.0, 1400.0]})
        self.nest.Connect(self.freezable, script.second + self.parrot, syn_spec={"delay": 4.0})
        self.nest.Connect(script.second, self.parrot, syn_spec=synapse | {"delay": 4.0, "receptor_type": 1})
        if self.draw.random() < 0.5:
            self.set(self.nest.GetConnections(synapse_model="tuned"), is_each=True)

    def some(self):
        neurons, keys = (
            self.script.neurons,
            self.draw.choice([[], ["source"], ["target"], ["source", "target"]]),
        )
        firsts = {
            "source": self.draw.randrange(len(neurons)),
            "target": self.draw.randrange(-7, 0) % len(neurons),
        }
        ends = {key: neurons[firsts[key] : min(firsts[key] + 3, len(neurons))] for key in keys}
        return self.nest.GetConnections(**ends, synapse_model="tuned")

    def set(self, synapses, is_each):
        key, (low, high) = self.draw.choice(list(RANGES[self.model].items()))
        share = self.draw.choice([0.0, 0.3, 1.0])
        if is_each and len(synapses) > 1:
            own = synapses.get(["source", "target", "delay"])
            share = (np.dot([7, 17, 29], list(own.values())) + 10 * share) % 97 / 96
        synapses.set({key: np.asarray(low + (high - low) * share).tolist()})

    def read(self, synapses=None):
        synapses = synapses or self.nest.GetConnections(synapse_model="tuned")
        keys = ["source", "target", "delay", "weight", *RANGES[self.model], *STATE[self.model]]
        if len(synapses) > 1:
            self.script.readings.append(sorted(zip(*synapses.get(keys).values(), strict=True)))

    def act(self):
        if self.draw.random() < 0.2:
            self.freezable[self.draw.randrange(4)].frozen = True
            self.script.readings += [self.freezable.V_m, self.parrot.t_spike]
        for action in self.draw.choices(["one value", "each", "read"], k=self.draw.choice([0, 0, 1, 3])):
            if len(synapses := self.some()) > 0:
                self.read(synapses) if action == "read" else self.set(synapses, action == "each")
