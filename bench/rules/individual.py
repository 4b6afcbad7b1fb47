"""Times synapses that differ in their parameters. Run it with `python -m spikemux.nest`, or in NEST."""

import argparse
import time
from typing import Any

import nest
import numpy as np

KEYS = {"stdp_synapse": "lambda", "stdp_triplet_synapse": "Aplus", "tsodyks2_synapse": "U"}
RATE_HZ = 10.0


def network(model: str, size: int, indegree: int, own: Any = None) -> Any:
    """Parrots fire at a fixed rate, whatever their synapses do."""
    nest.ResetKernel()
    nest.verbosity = nest.VerbosityLevel.ERROR
    parrots = nest.Create("parrot_neuron", size)
    nest.Connect(nest.Create("poisson_generator", params={"rate": RATE_HZ}), parrots)
    synapse = {"synapse_model": model, "receptor_type": 1} | ({} if own is None else {KEYS[model]: own})
    nest.Connect(parrots, parrots, {"rule": "fixed_indegree", "indegree": indegree}, synapse)
    return parrots


def seconds_to_simulate(duration_ms: float) -> float:
    start = time.perf_counter()
    nest.Simulate(duration_ms)
    return time.perf_counter() - start


def deliveries(size: int, indegree: int) -> None:
    print("model, values, seconds of the first Simulate, ns a delivery")
    shape, draw = (size, indegree), np.random.default_rng(1)
    for model in KEYS:
        for count in (1, 8, 64, 65, size * indegree):
            network(
                model, size, indegree, None if count == 1 else draw.integers(count, size=shape) / count / 9
            )
            first = seconds_to_simulate(200)
            each = min(seconds_to_simulate(500) for _ in range(3)) / (size * indegree * RATE_HZ / 2)
            print(f"{model}, {count}, {first:.2f}, {each * 1e9:.0f}", flush=True)


def calls(size: int, indegree: int) -> None:
    """The next Simulate carries the change out, so one step of that counts too."""
    print("selection, synapses, ms for one value (twice), ms for a value for each")
    parrots = network("stdp_synapse", size, indegree)
    nest.Simulate(10)
    for key, count in (*((key, n) for key in ("source", "target") for n in (1, 10, 100, 1000)), ("all", 0)):
        synapses = nest.GetConnections(
            **{key: parrots[:count]} if count else {}, synapse_model="stdp_synapse"
        )
        times = []
        for values in (0.02, 0.03, np.linspace(0, 0.1, len(synapses.source)).tolist() if count else 0.04):
            start = time.perf_counter()
            synapses.set({"lambda": values})
            nest.Simulate(0.1)
            times.append(1000 * (time.perf_counter() - start))
        print(f"{key} {count}", len(synapses), *(f"{each:.1f}" for each in times), sep=", ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("deliveries", "calls"))
    parser.add_argument("--neurons", type=int, default=2000)
    parser.add_argument("--indegree", type=int, default=500)
    given = parser.parse_args()
    (deliveries if given.what == "deliveries" else calls)(given.neurons, given.indegree)


if __name__ == "__main__":
    main()
