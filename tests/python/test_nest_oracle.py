"""Seeded scripts give what a plain model of NEST's rules gives, to the last bit.

Each neuron sums the jumps of one synapse without a leak, so the model needs no arithmetic of the program's.
"""

import os
import random
from collections import defaultdict
from functools import partial

import numpy as np
import pytest
import spikemux.nest
from interruptions import (
    ctrl_c_raises,  # noqa: F401
    simulate_interrupted,
)
from spikemux.nest import kernel
from spikemux.nest.options import Options

SEEDS = range(int(os.environ.get("SPIKEMUX_SCRIPT_SEEDS", 4)))
PARROTS, REFRACTORY_STEPS, SAMPLE_STEPS = 2, 2, 3  # A step is 1 ms.
SCALINGS = [lambda w: w * 0.7, lambda w: w * 1.9, lambda w: w / 3, lambda w: w / w.sum() * 40]


class Model:
    """Nodes count from 0, with the parrots first. All of them have a place in each array."""

    def __init__(self, draw, size):
        self.trains = [sorted(draw.sample(range(1, 90), 25)) for _ in range(PARROTS)]
        self.sources = np.array([draw.randrange(draw.choice([PARROTS, size])) for _ in range(size)])
        self.weights = np.array([draw.uniform(3, 14) for _ in range(size)])
        self.shortest = draw.choice([1, 2, 5])
        self.delays = np.array([self.shortest + draw.randrange(3) * (at > PARROTS) for at in range(size)])
        self.sampled = draw.sample(range(PARROTS, size), 3)
        self.V_m, self.V_th = np.zeros(size), np.full(size, 10.0)
        self.step, self.deaf_until = 0, np.zeros(size)
        self.arriving, self.waiting_spikes, self.waiting_samples = defaultdict(float), [], []
        self.spikes, self.samples = [], []

    def simulate(self, steps):
        began = self.step
        for step in range(began + 1, began + steps + 1):
            if (step - 1) % self.shortest == 0:
                self.begin_slice()
            fired = [at for at, train in enumerate(self.trains) if step - self.shortest in train]
            fired += [at for at in range(PARROTS, len(self.V_m)) if self.fires(at, step)]
            self.waiting_spikes += [(step, at) for at in fired]
            self.spikes += [
                (max(began, (step - 1) // self.shortest * self.shortest), at, step) for at in fired
            ]
            if step % SAMPLE_STEPS == 0:
                self.waiting_samples += [
                    (turn, step, at, self.V_m[at]) for turn, at in enumerate(self.sampled)
                ]
            self.step = step

    def begin_slice(self):
        """Only now do the last slice's spikes pass their synapses, and its samples reach the multimeter."""
        for step, source in self.waiting_spikes:
            for target in np.flatnonzero(self.sources == source):
                self.arriving[step + self.delays[target], target] += self.weights[target]
        self.samples += [each[1:] for each in sorted(self.waiting_samples)]
        self.waiting_spikes, self.waiting_samples = [], []

    def fires(self, at, step):
        if step > self.deaf_until[at]:
            self.V_m[at] += self.arriving[step, at]
        if self.V_m[at] < self.V_th[at]:
            return False
        self.V_m[at], self.deaf_until[at] = 0.0, step + REFRACTORY_STEPS
        return True


class Script:
    def __init__(self, nest, seed):
        self.nest, self.draw = nest, random.Random(seed)
        connects, each = self.draw.choice([(3, 12), (34, 3)])
        self.model = model = Model(self.draw, PARROTS + connects * each)
        nest.resolution = 1.0
        parrots = nest.Create("parrot_neuron", PARROTS)
        still = {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": 10.0, "tau_m": 1e100}
        self.nodes = nodes = parrots + nest.Create("iaf_psc_delta", connects * each, still)
        self.groups = np.arange(PARROTS, len(nodes)).reshape(connects, each)
        for own in self.groups:
            values = {"weight": model.weights[own], "delay": model.delays[own] * 1.0}
            nest.Connect(model.sources[own] + 1, own + 1, "one_to_one", values)
        slow = {"delay": float(model.shortest)}
        for parrot, train in zip(parrots, model.trains, strict=True):
            generator = nest.Create("spike_generator", params={"spike_times": np.array(train, float)})
            nest.Connect(generator, parrot, syn_spec=slow)
        self.recorder = nest.Create("spike_recorder")
        self.meter = nest.Create("voltmeter", params={"interval": float(SAMPLE_STEPS)})
        nest.Connect(nodes, self.recorder, syn_spec=slow)
        for at in model.sampled:
            nest.Connect(self.meter, nodes[at], syn_spec=slow)

    def some_synapses(self):
        own = self.draw.choice(self.groups[:3])
        synapses = self.nest.GetConnections(self.nodes, self.nodes[int(own[0]) : int(own[-1]) + 1])
        return synapses, np.array(synapses.target) - 1

    def scale(self):
        """The thresholds follow, so that one bit decides a spike."""
        synapses, own = self.some_synapses()
        self.model.weights[own] = self.model.V_th[own] = self.draw.choice(SCALINGS)(self.model.weights[own])
        synapses.weight = self.model.weights[own].tolist()
        self.nodes[PARROTS:].V_th = self.model.V_th[PARROTS:].tolist()

    def set_potential(self):
        at, value = self.draw.choice(self.model.sampled), self.draw.choice([-4.0, 0.0, 50.0])
        self.nodes[at].V_m = self.model.V_m[at] = value

    def fail_to_set(self):
        synapses, own = self.some_synapses()
        # NEST 3.11 refuses a delay that rounds to 0 only after it has stored it, and later aborts.
        delay = 0.01 if self.nest is spikemux.nest else -1.0
        with pytest.raises(Exception, match=r"(?i)delay"):
            synapses.set(weight=(2 * self.model.weights[own]).tolist(), delay=delay)

    def read_weights(self):
        synapses, own = self.some_synapses()
        assert list(synapses.weight) == self.model.weights[own].tolist()

    def read_potentials(self):
        assert list(self.nodes[PARROTS:].V_m) == self.model.V_m[PARROTS:].tolist()

    def read_events(self):
        spikes, samples = self.recorder.events, self.meter.events
        in_slices = [(step, at) for _, at, step in sorted(self.model.spikes)]
        assert list(zip(spikes["times"], spikes["senders"] - 1, strict=True)) == in_slices
        assert (
            list(zip(samples["times"], samples["senders"] - 1, samples["V_m"], strict=True))
            == self.model.samples
        )

    def play(self, simulate):
        actions = [self.scale] * 3 + [self.set_potential, self.fail_to_set, self.read_weights]
        actions += [self.read_potentials, self.read_events]
        for _ in range(6):
            steps = self.draw.choice([1, 4, 9, 20])
            self.draw.choice([self.nest.Simulate, simulate])(steps)
            self.model.simulate(steps)
            for action in self.draw.sample(actions, self.draw.choice([0, 2, 4])):
                action()
        self.nest.Simulate(20)
        self.model.simulate(20)
        self.read_events()
        self.read_potentials()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_gives_what_the_model_gives(seed, monkeypatch):
    kernel.start(Options(run_options={"threads": 1}))
    Script(spikemux.nest, seed).play(partial(simulate_interrupted, monkeypatch=monkeypatch))


@pytest.mark.parametrize("seed", SEEDS)
def test_the_model_gives_what_nest_gives(seed):
    nest = pytest.importorskip("nest")
    nest.ResetKernel()
    Script(nest, seed).play(nest.Simulate)
