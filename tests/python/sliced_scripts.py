"""Seeded closed loops whose changes mostly leave the learning alone, so that their runs store slices."""

import random

import numpy as np

RULES = {
    "stdp_synapse": {"lambda": 0.05, "Wmax": 90.0},
    "stdp_pl_synapse_hom": {"lambda": 0.05},
    "stdp_triplet_synapse": {"Aplus": 0.5, "Aminus": 0.7},
    "stdp_nn_symm_synapse": {"lambda": 0.05, "Wmax": 90.0},
    "vogels_sprekeler_synapse": {"eta": 0.5, "Wmax": 90.0},
    "stdp_dopamine_synapse": {"A_plus": 0.3, "A_minus": 0.1, "tau_c": 40.0, "tau_n": 20.0},
}
HARMLESS = ("set_rate", "set_train", "set_current", "set_neurons", "freeze", "record_more", "read")
HARMFUL = ("set_weights", "set_rule", "set_tau_minus", "set_fixed", "connect", "disconnect")
LASTING = ("tune", "create")  # No later checkpoint can be brief.


class Script:
    def __init__(self, nest, seed, rules=None):
        self.nest, self.draw, self.readings = nest, random.Random(seed), []
        nest.verbosity = nest.VerbosityLevel.ERROR
        self.delay = self.pick(0.3, 1.0, 2.0)
        nest.set(min_delay=self.delay, max_delay=8.0)
        model = self.pick("iaf_psc_exp", "iaf_psc_alpha")
        self.neurons = nest.Create(model, 90, {"I_e": [self.draw.uniform(300, 900) for _ in range(90)]})
        self.freezable = nest.Create(model, 6, {"I_e": 800.0})
        self.transmitter, self.parrot = nest.Create("volume_transmitter"), nest.Create("parrot_neuron")
        self.noise = nest.Create("poisson_generator", params={"rate": 2000.0})
        self.train, self.current = nest.Create("spike_generator"), nest.Create("dc_generator")
        self.recorder = nest.Create("spike_recorder")
        self.link(self.noise, self.neurons, weight=20.0)
        self.link(self.current, self.neurons[:30])
        self.link(self.train, self.parrot)
        self.link(self.parrot + self.freezable, self.transmitter)
        self.link(self.neurons[:9], self.recorder)
        nest.CopyModel("static_synapse", "fixed")
        self.link(self.neurons[70:], self.neurons, synapse_model="fixed", weight=-16.0)
        if self.pick(True, False):
            self.link(self.neurons[:5], self.neurons, synapse_model="tsodyks2_synapse", weight=32.0)
        self.rules = self.draw.sample(list(RULES), self.pick(1, 2, 3)) if rules is None else rules
        self.rule_of = {}
        for rule in self.rules:
            self.connect(rule)

    def pick(self, *values):
        return self.draw.choice(values)

    def some(self):
        first = self.draw.randrange(80)
        return self.neurons[first : first + self.pick(2, 10)]

    def link(self, sources, targets, rule="all_to_all", **synapse):
        self.nest.Connect(sources, targets, rule, {"delay": self.delay} | synapse)

    def learning(self, **ends):
        return self.nest.GetConnections(**ends, synapse_model=self.pick(*self.rule_of))

    def connect(self, rule=None):
        rule, name = rule or "stdp_synapse", f"learning_{len(self.rule_of)}"
        modulator = {"volume_transmitter": self.transmitter} if "dopamine" in rule else {}
        self.nest.CopyModel(rule, name, RULES[rule] | modulator)
        self.rule_of[name] = rule
        ends = (self.neurons + self.freezable, self.neurons, {"rule": "fixed_indegree", "indegree": 12})
        weight = self.pick(10.0, self.nest.random.uniform(5, 20))
        further = 0 if self.nest.biological_time else self.pick(0, 1.5, 6)
        self.link(*ends, synapse_model=name, weight=weight, delay=self.delay + further)
        if rule == "stdp_synapse":
            self.link(self.neurons[:20], self.parrot, synapse_model=name, receptor_type=1)

    def set_rate(self):
        self.noise.rate = 1000.0 + 300 * (self.recorder.n_events % 7)

    def set_train(self):
        self.train.spike_times = [round(self.nest.biological_time + each, 1) for each in (0.1, 2, 2, 7.3)]

    def set_current(self):
        self.current.amplitude = self.pick(-200.0, 0.0, 2000.0)

    def set_neurons(self):
        values = {"V_m": -58.0, "I_e": 650.0, "E_L": -68.0, "tau_m": 14.0, "t_ref": 1.0}
        key = self.pick(*values)
        self.pick(self.some(), self.neurons).set({key: values[key] + self.pick(0, 1, 2)})

    def freeze(self):
        self.freezable[self.draw.randrange(4)].frozen = True

    def record_more(self):
        self.link(self.some(), self.recorder)
        self.link(self.nest.Create("voltmeter", params={"interval": 2.0}), self.some())

    def read(self):
        self.readings += [self.some().V_m, self.learning(target=self.some()).weight]

    def set_weights(self):
        synapses = self.learning(target=self.some())
        synapses.weight = np.multiply(synapses.weight, self.pick(0.8, 0.0)).tolist()

    def set_rule(self):
        name = self.pick(*self.rule_of)
        key, value = next(iter(RULES[self.rule_of[name]].items()))
        change = {key: value * self.draw.uniform(0.1, 2)}
        if self.rule_of[name].endswith(("hom", "dopamine_synapse")):
            # A dopamine type takes new values only at the end of a slice.
            steps, of_slice = round(10 * self.nest.biological_time), round(10 * self.delay)
            self.nest.Simulate((of_slice - steps % of_slice) / 10)
            self.nest.SetDefaults(name, change)
        else:
            self.nest.GetConnections(synapse_model=name).set(change)

    def set_tau_minus(self):
        self.pick(self.some(), self.neurons).tau_minus = self.draw.uniform(5, 20)

    def set_fixed(self):
        self.nest.GetConnections(synapse_model="fixed").weight = -(2.0 ** self.draw.randrange(-9, 3)) * 3

    def disconnect(self):
        self.nest.Disconnect(self.learning(source=self.some()))

    def tune(self):
        self.nest.GetConnections(self.neurons[:10], synapse_model="learning_0").alpha = 1.7

    def create(self):
        self.link(self.nest.Create("iaf_psc_exp", 3, {"I_e": 900.0}), self.neurons, weight=8.0)

    def play(self, turns, changes, between=lambda turn: None):
        """`changes` names what else happens in some turns."""
        for turn in range(turns):
            self.nest.Simulate(self.pick(3.0, 12.0, 17.3, 30.0))
            between(turn)
            for action in [*self.draw.sample(HARMLESS[: 7 if self.rule_of else 6], 3), changes.get(turn)]:
                if action:
                    getattr(self, action)()
        self.nest.Simulate(40.0)
        weights = [self.nest.GetConnections(synapse_model=name).weight for name in self.rule_of]
        return [*self.readings, *weights, self.recorder.events["times"].tolist(), self.neurons.V_m]
