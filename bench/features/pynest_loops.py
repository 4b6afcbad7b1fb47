"""Times loops of short Simulates on a balanced network. Run it with `python -m spikemux.nest`, or in NEST."""

import argparse
import os
import time
from functools import cached_property
from typing import Any

import nest
import numpy as np

STATIC, LEARNING = "static_synapse", "stdp_pl_synapse_hom"


class Network:
    def __init__(self, size: int, indegree: int, learns: bool, has_readers: bool) -> None:
        nest.ResetKernel()
        nest.set(local_num_threads=len(os.sched_getaffinity(0)), rng_seed=1)
        times = {"tau_syn_ex": 1.0, "tau_syn_in": 1.0, "V_m": nest.random.uniform(-70, -55)}
        self.excitatory, inhibitory = (nest.Create("iaf_psc_exp", size * part // 5, times) for part in (4, 1))
        neurons, weight = self.excitatory + inhibitory, 20 * (1000 / indegree) ** 0.5
        delay = nest.math.redraw(nest.random.normal(2.5, 0.5), min=1.5, max=10.0)
        nest.SetDefaults(LEARNING, {"lambda": 0.01, "alpha": 0.15})
        for sources, targets, part, model in (
            (self.excitatory, self.excitatory, 4, LEARNING if learns else STATIC),
            (self.excitatory, inhibitory, 4, STATIC),
            (inhibitory, neurons, 1, STATIC),
        ):
            rule = {"rule": "fixed_indegree", "indegree": indegree * part // 5}
            nest.Connect(
                sources,
                targets,
                rule,
                {"weight": weight * (1 if part == 4 else -8), "delay": delay, "synapse_model": model},
            )
        background, self.stimulus = (
            nest.Create("poisson_generator", params={"rate": hz}) for hz in (21000.0, 0.0)
        )
        for generator, targets in (
            (background, neurons),
            (self.stimulus, self.excitatory[: min(1000, len(self.excitatory))]),
        ):
            nest.Connect(generator, targets, syn_spec={"weight": 20.0, "delay": 1.5})
        if has_readers:
            self.readers = nest.Create("iaf_psc_exp", 20)
            nest.Connect(self.excitatory[:20], self.readers, syn_spec={"weight": 20.0, "delay": 1.5})
        self.recorder = nest.Create("spike_recorder")
        nest.Connect(neurons, self.recorder)
        self.rng = np.random.default_rng(1)

    def read(self) -> None:
        self.recorder.get("n_events")

    def closed(self) -> None:
        self.stimulus.rate = 1000.0 + self.recorder.n_events % 997
        self.recorder.n_events = 0

    def trial(self) -> None:
        self.excitatory.V_m = nest.random.uniform(-70, -55)
        self.stimulus.rate = (self.stimulus.rate + 500) % 2000

    def weights(self) -> None:
        nest.GetConnections(self.excitatory[:20], synapse_model=LEARNING).get("weight")

    def normalise(self) -> None:
        inputs = nest.GetConnections(target=self.excitatory[0], synapse_model=LEARNING)
        weights = np.array(inputs.weight)
        inputs.weight = (weights * 14 / weights.mean()).tolist()

    def neuron(self) -> None:
        self.excitatory[int(self.rng.integers(1000))].set(V_m=-60.0, I_e=self.rng.uniform(0, 10))

    def neurons(self) -> None:
        for place, current in zip(
            self.rng.integers(1000, size=40).tolist(), self.rng.uniform(0, 10, 40).tolist(), strict=True
        ):
            self.excitatory[place].I_e = current

    def currents(self) -> None:
        self.excitatory.I_e = self.rng.uniform(0, 10, len(self.excitatory)).tolist()

    def image(self) -> None:
        self.pixels.rate = self.rng.uniform(0, 100, len(self.pixels)).tolist()

    def pixel(self) -> None:
        self.pixels[int(self.rng.integers(len(self.pixels)))].rate = self.rng.uniform(0, 100)

    def synapses(self) -> None:
        """As in a reward rule that is written in Python."""
        for each in self.static_inputs:
            each.get(["source", "target", "weight"])
        for each in self.static_inputs[:20]:
            each.weight += self.rng.uniform()

    def game(self) -> None:
        """As in an agent whose moves are read from spikes, and whose input is one train at a time."""
        for each in self.trains:
            each.spike_times = []
        self.trains[int(self.rng.integers(20))].spike_times = [nest.biological_time + 1]
        self.static_inputs = nest.GetConnections(target=self.readers)
        self.synapses()
        self.recorder.n_events = 0

    def recorders(self) -> None:
        self.own_recorders[int(self.rng.integers(1000))].get("n_events")

    @cached_property
    def static_inputs(self) -> Any:
        return nest.GetConnections(target=self.readers)

    @cached_property
    def trains(self) -> Any:
        generators = nest.Create("spike_generator", 20)
        nest.Connect(generators, self.excitatory[:20], "one_to_one", {"weight": 20.0, "delay": 1.5})
        return generators

    @cached_property
    def own_recorders(self) -> Any:
        recorders = nest.Create("spike_recorder", 1000)
        nest.Connect(self.excitatory[:1000], recorders, "one_to_one")
        return recorders

    @cached_property
    def pixels(self) -> Any:
        generators = nest.Create("poisson_generator", 784, {"rate": self.rng.uniform(0, 100, 784).tolist()})
        nest.Connect(generators, self.excitatory[:784], "one_to_one", {"weight": 20.0, "delay": 1.5})
        return generators


LOOPS = (
    "read",
    "closed",
    "trial",
    "weights",
    "normalise",
    "neuron",
    "neurons",
    "currents",
    "image",
    "pixel",
    "synapses",
    "game",
    "recorders",
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", nargs="+", choices=LOOPS, default=list(LOOPS))
    parser.add_argument("--neurons", type=int, default=20_000, help="at least 1,250 for most loops")
    parser.add_argument("--indegree", type=int, default=2000)
    parser.add_argument("--calls", type=int, default=20)
    parser.add_argument("--call-ms", type=float, default=20)
    given = parser.parse_args()
    nest.verbosity = nest.VerbosityLevel.ERROR
    for name in given.loops:
        network = Network(
            given.neurons, given.indegree, name in ("weights", "normalise"), name in ("synapses", "game")
        )
        times = []
        nest.Simulate(100)
        for _ in range(given.calls):
            began = time.perf_counter()
            getattr(network, name)()
            nest.Simulate(given.call_ms)
            times.append(1000 * (time.perf_counter() - began))
        print(f"{name}: {np.mean(times):.3f} ms a call, with a median of {np.median(times):.3f}")


if __name__ == "__main__":
    main()
