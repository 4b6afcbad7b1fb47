"""Many short lists share a projection, and act as if each had its own."""

import numpy as np
import pytest
import spikemux.nest as nest
from spikemux.nest import bundles, kernel
from spikemux.nest.options import Options

MODELS = ["iaf_psc_exp", "iaf_psc_delta", "izhikevich", "iaf_psc_exp_multisynapse"]


def history(seed):
    """The number of projections, and the potentials after each change of weights."""
    kernel.start(Options())
    draw, model = np.random.default_rng(seed), MODELS[seed % len(MODELS)]
    ports = {"tau_syn": [1.0, 3.0]} if "multi" in model else {}
    sources, targets = nest.Create("parrot_neuron", 9), nest.Create(model, 7, ports)
    nest.Connect(nest.Create("spike_generator", 1, {"spike_times": np.arange(1.0, 60.0)}), sources)
    for nth in range(170):  # Pairs repeat, within lists and among them.
        size = draw.integers(1, 6)
        ends = [draw.choice(each.tolist(), size) for each in (sources, targets[nth % 7])]
        values = {"weight": draw.normal(0, 0.3, size), "delay": draw.uniform(0.5, 2, size)}
        nest.Connect(*ends, "one_to_one", values | {"receptor_type": 1 + nth % 2 if ports else 0})
    changes = [
        ({}, lambda old: old * 1.1),
        ({}, lambda old: old / 3),
        ({"target": targets[0]}, lambda old: old * 0.7),
        ({"target": targets[:5]}, lambda old: old / np.abs(old).sum() * 40),
        ({"target": targets[6]}, lambda old: 0.0),
        ({"source": sources[2:4]}, lambda old: 0.1),
        ({"source": sources[1]}, lambda old: nest.random.normal()),
    ]
    nest.Simulate(5)
    potentials = [targets.V_m]
    for nth in draw.permutation(len(changes)):
        query, change = changes[nth]
        found = nest.GetConnections(**{"source": sources} | query)
        found.weight = change(np.array(found.weight))
        nest.Simulate(5)
        potentials.append(targets.V_m)
    return len(kernel.current()._description.wiring.projections()), np.array(potentials).tolist()


@pytest.mark.parametrize("seed", range(len(MODELS)))
def test_bundles_change_no_bit_however_their_weights_are_set(seed, monkeypatch):
    projections, potentials = history(seed)
    assert projections == 2
    monkeypatch.setattr(bundles, "LONGEST_SHORT_LIST", 0)
    assert history(seed) == (170, potentials)
