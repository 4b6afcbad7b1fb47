#!/usr/bin/env python3
"""NEST's CPU time for a delivery by each rule, and for normalizing from a script. Neurons fire at 6 Hz."""

import time

import nest
import numpy as np

NEURONS, INDEGREE, RATE_HZ, DURATION_MS = 2000, 1000, 6.0, 1000.0
RULES = ["stdp_pl_synapse_hom", "vogels_sprekeler_synapse", "stdp_triplet_synapse", "stdp_dopamine_synapse"]


def simulate_s(rule: str | None) -> float:
    nest.ResetKernel()
    neurons = nest.Create("parrot_neuron", NEURONS)
    nest.Connect(nest.Create("poisson_generator", params={"rate": RATE_HZ}), neurons, syn_spec={"delay": 1.5})
    if rule == "stdp_dopamine_synapse":
        nest.SetDefaults(rule, {"volume_transmitter": (transmitter := nest.Create("volume_transmitter"))})
        nest.Connect(neurons[:17], transmitter, syn_spec={"delay": 1.5})
    if rule:  # A parrot ignores what reaches its second port.
        synapse = {"synapse_model": rule, "delay": 1.5, "receptor_type": 1}
        nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": INDEGREE}, synapse)
    nest.Simulate(300.0)
    began = time.process_time()
    nest.Simulate(DURATION_MS)
    return time.process_time() - began


def round_s() -> float:
    began = time.process_time()
    synapses = nest.GetConnections(synapse_model=RULES[0])
    targets, weights = np.array(synapses.target), np.array(synapses.weight)
    synapses.weight = weights / np.bincount(targets, weights)[targets]
    return time.process_time() - began


def main() -> None:
    nest.verbosity = nest.VerbosityLevel.ERROR
    idle_s, deliveries = simulate_s(None), NEURONS * INDEGREE * RATE_HZ * DURATION_MS / 1000
    for rule in RULES:
        seconds = simulate_s(rule)
        print(f"{rule}: {1e9 * (seconds - idle_s) / deliveries:.0f} core-ns a delivery")
        if rule == RULES[0]:
            print(f"a round: {round_s() / seconds * DURATION_MS:.0f} ms of model time")


if __name__ == "__main__":
    main()
