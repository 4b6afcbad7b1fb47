"""Seeded PyNEST scripts that create, connect, tune and disconnect between their Simulates.

Unless they are `noisy` they draw nothing, so NEST gives the same. With NEST's own Python, this file prints
tests/data/rewiring_in_nest.json, for as many seeds as its argument says.
"""

import json
import random
import sys

import numpy as np

RULES = {
    "static_synapse": {},
    "tsodyks2_synapse": {"tau_fac": 30.0, "tau_rec": 40.0},
    "stdp_synapse": {"lambda": 0.05, "Wmax": 90.0},
    "stdp_pl_synapse_hom": {},
    "stdp_triplet_synapse": {"Aplus": 0.5, "Aminus": 0.7},
    "vogels_sprekeler_synapse": {"eta": 0.5, "Wmax": 90.0},
}
TUNED = {
    "tsodyks2_synapse": {"U": (0.1, 0.9), "tau_rec": (10, 80)},
    "stdp_synapse": {"lambda": (0, 0.1), "alpha": (0.5, 2), "Wmax": (60, 200), "tau_plus": (5, 20)},
    "stdp_triplet_synapse": {"Aplus": (0, 0.6)},
}


class Script:
    def __init__(self, nest, seed, noisy=False):
        self.nest, self.draw, self.noisy = nest, random.Random(seed), noisy
        self.readings, self.meters, self.parrots = [], [], []
        nest.verbosity = nest.VerbosityLevel.ERROR
        nest.set(local_num_threads=self.pick(1, 2), use_compressed_spikes=self.pick(True, True, False))
        self.shortest = self.pick(0.1, 0.5, 1.0, 1.5)
        for rule in RULES:
            nest.SetDefaults(rule, {"delay": self.shortest})
        nest.set(min_delay=self.shortest, max_delay=5.0)
        nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": 0.05})
        self.model = self.pick("iaf_psc_exp", "iaf_psc_alpha")
        self.recorder = nest.Create("spike_recorder")
        self.neurons = self.population(self.pick(6, 14))
        self.neurons += self.population(5)
        self.learning_delay = self.shortest + self.pick(0, 2.0)
        self.rules = [each for each in RULES if "triplet" not in each]
        self.rule_of = {each: each for each in RULES}
        if self.pick(True, False, False):
            self.rules.append("stdp_triplet_synapse")
            self.connect("stdp_triplet_synapse")
        for _ in range(self.pick(0, 1, 3, 3)):
            self.connect()
        if self.pick(True, False, False):
            self.disconnect_found()

    def pick(self, *values):
        return self.draw.choice(values)

    def some(self, size=None):
        size = size or min(self.pick(1, 3, 8, 50), len(self.neurons))
        first = self.draw.randrange(len(self.neurons) - size + 1)
        return self.neurons[first : first + size]

    def population(self, size, model=None):
        neurons = self.nest.Create(
            model or self.model, size, {"I_e": [self.draw.uniform(400, 1100) for _ in range(size)]}
        )
        self.nest.Connect(neurons, self.recorder)
        return neurons

    def connect(self, rule=None):
        rule = rule or self.pick(*self.rules)
        learns = rule.startswith(("stdp", "vogels"))
        values = RULES[rule] | {
            "synapse_model": rule,
            "weight": self.pick(8.0, 20.0, 20.0 if learns else -32.0),
            "delay": self.learning_delay if learns else self.shortest + self.pick(0, 0.3, 3.0),
        }
        if self.pick(True, False, False):
            values["synapse_model"] = f"copy_{len(self.rule_of)}"
            self.rule_of[values["synapse_model"]] = rule
            self.nest.CopyModel(rule, values["synapse_model"])
        sources, form = self.some(), self.pick("all_to_all", "all_to_all", "one_to_one", "arrays")
        if self.noisy and form == "all_to_all":
            values["weight"] = self.nest.random.uniform(1, 30)
            form = self.pick(
                {"rule": "fixed_indegree", "indegree": 4}, {"rule": "pairwise_bernoulli", "p": 0.3}
            )
        if form == "arrays":
            ends = (np.array(self.draw.choices(self.neurons.tolist(), k=12)) for _ in range(2))
            weights = np.array([values["weight"] + self.draw.randrange(8) for _ in range(12)])
            arrays = {key: np.full(12, value) for key, value in values.items() if key != "synapse_model"}
            self.nest.Connect(*ends, "one_to_one", values | arrays | {"weight": weights})
        else:
            self.nest.Connect(
                sources, self.some(len(sources) if form == "one_to_one" else None), form, values
            )

    def found(self):
        found = self.nest.GetConnections(self.some(), self.some())
        if len(found) == 0 or self.pick(True, False):
            return found
        model = self.pick(*sorted(set(column(found, "synapse_model"))))
        return self.nest.GetConnections(self.pick(self.neurons, self.some()), self.neurons, model)

    def disconnect_found(self):
        self.nest.Disconnect(self.found())

    def disconnect_pairs(self):
        found = self.found()
        ends = sorted(
            zip(*(column(found, key) for key in ("source", "target", "synapse_model")), strict=True)
        )
        single = [each for each in ends if ends.count(each) == 1]
        for source, target, model in self.draw.sample(single, min(len(single), 3)):
            self.nest.Disconnect(
                *(self.nest.NodeCollection([each]) for each in (source, target)), syn_spec=model
            )

    def create(self):
        """With devices of their own."""
        nest, others = self.nest, ["iaf_cond_exp", "gif_psc_exp", "iaf_psc_delta"] * self.noisy
        new = self.population(self.pick(1, 4), self.pick("iaf_psc_exp", "iaf_psc_alpha", *others))
        new[0].V_m = -58.0
        if self.noisy:
            new.V_m = nest.random.uniform(-70, -56)
            nest.Connect(nest.Create("poisson_generator", params={"rate": 2000.0}), new)
        self.meters.append(nest.Create("voltmeter", params={"interval": 0.5}))
        nest.Connect(self.meters[-1], new)
        self.neurons += new
        self.readings += [new[0].t_spike, self.neurons[0].t_spike]

    def set_weights(self):
        if len(found := self.found()) > 0:
            found.set(weight=self.pick(4.0, 16.0))

    def tune(self):
        """One parameter of some connections, to one value or to one for each pair."""
        models = [each for each, rule in self.rule_of.items() if rule in TUNED]
        for model in self.draw.sample(models, 2):
            found = self.nest.GetConnections(self.pick(self.neurons, self.some()), self.neurons, model)
            key, (low, high) = self.pick(*TUNED[self.rule_of[model]].items())
            share = self.pick(0.0, 0.3, 1.0)
            if self.pick(True, False) and len(found) > 1:
                share = (np.dot([7, 17], [found.source, found.target]) + 10 * share) % 31 / 30
            if len(found) > 0:
                found.set({key: np.asarray(low + (high - low) * share, float).tolist()})
                self.readings.append(
                    sum(column(self.nest.GetConnections(self.neurons, self.neurons, model), key))
                )

    def pair(self):
        """Learning onto a new parrot's port 1, which repeats only what a generator sends."""
        nest, parrot = self.nest, self.nest.Create("parrot_neuron")
        times = [round(nest.biological_time + each, 1) for each in (0.1, 4.0, 11.0, 12.0)]
        nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), parrot)
        values = {"synapse_model": "stdp_synapse", "delay": self.learning_delay, "receptor_type": 1}
        nest.Connect(self.neurons[:3], parrot, syn_spec=values | RULES["stdp_synapse"])
        nest.Connect(parrot, self.recorder)
        self.parrots.append(parrot)

    def set_lambda(self):
        self.nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": self.pick(0.0, 0.02, 0.1)})

    def drive(self):
        times = [round(self.nest.biological_time + each, 1) for each in (2.0, 3.1)]
        generator = self.nest.Create("spike_generator", params={"spike_times": times})
        self.nest.Connect(generator, self.some(), syn_spec={"weight": 256.0})

    def read(self, found=None):
        """For each synapse model, a count and a sum that depends on which connection has which weight."""
        found = self.found() if found is None else found
        sums = {}
        for source, target, model, weight in zip(
            *(column(found, key) for key in ("source", "target", "synapse_model", "weight")), strict=True
        ):
            count, total = sums.get(model, (0, 0))
            sums[model] = count + 1, total + weight * (1 + (7 * source + 3 * target) % 11)
        self.readings += [each for model in sorted(sums) for each in sums[model]]
        self.readings.append(self.nest.num_connections)

    def actions(self):
        return [
            *3 * [self.connect],
            *2 * [self.create],
            self.disconnect_found,
            self.disconnect_pairs,
            self.set_weights,
            *3 * [self.tune],
            self.pair,
            self.set_lambda,
            self.drive,
            self.read,
        ]

    def play(self, between=lambda: None):
        for _ in range(6):
            self.nest.Simulate(self.pick(3.0, 12.0, 15.0, 17.3, 30.0))
            for _ in range(self.pick(1, 3, 5)):
                between()
                self.pick(*self.actions())()
            if self.pick(True, False, False, False):  # It may end before the new connections act.
                self.nest.Simulate(0.2)
                self.read()
            between()
        self.nest.Simulate(30.0)
        self.read(self.nest.GetConnections(self.neurons, self.neurons))
        for parrot in self.parrots:
            self.read(self.nest.GetConnections(self.neurons, parrot))
        for meter in self.meters:
            self.readings += [meter.n_events, np.sum(meter.events["V_m"])]
        self.readings += [sum(self.neurons.t_spike), 1000 * sum(self.neurons.Ca)]
        events = self.recorder.events
        steps = np.rint(events["times"] * 10).astype(int)
        return {
            "spikes": [len(steps), int(np.sum(steps * events["senders"]))],
            "readings": [round(float(each), 6) for each in self.readings],
            "V_m": [round(each, 6) for each in self.neurons.V_m],
        }


def column(connections, key):
    return np.ravel(connections.get(key)).tolist() if len(connections) > 0 else []


if __name__ == "__main__":
    import nest

    results = []
    for each in range(int(sys.argv[1])):
        nest.ResetKernel()
        results.append(json.dumps(Script(nest, each).play()))
    print("[\n" + ",\n".join(results) + "\n]")
