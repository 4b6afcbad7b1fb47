"""Connections are set by position only where that builds the network of both NEST 3.10 and 3.11."""

import random

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


def connected(sources, targets, *spec, **attributes):
    nest.SetKernelStatus(attributes)
    pre, post = nest.Create("iaf_psc_exp", sources), nest.Create("iaf_psc_exp", targets)
    nest.Connect(pre, post, *spec)
    return nest.GetConnections()


def set_one_by_one(synapses):
    for weight, each in enumerate(synapses):
        each.weight = float(weight)


BY_POSITION = [
    lambda synapses: synapses.set(weight=list(range(len(synapses)))),
    lambda synapses: synapses.set([{"weight": 1.0 * at} for at in range(len(synapses))]),
    lambda synapses: synapses[1:][:1].set(weight=0.0),
    set_one_by_one,
]
OPEN = {
    "3.11 lists by target": lambda: connected(2, 3),
    "a build's sort scrambles": lambda: connected(1, 11),
    "3.10's threads race": lambda: connected(3, 3, "one_to_one", local_num_threads=2),
    "a rule draws": lambda: connected(4, 2, {"rule": "fixed_indegree", "indegree": 2}),
}
SETTLED = {
    "one_to_one": lambda: connected(40, 40, "one_to_one"),
    "one target": lambda: connected(40, 1, local_num_threads=2),
    "few of one source": lambda: connected(1, 10),
    "nothing sorts": lambda: connected(6, 6, use_compressed_spikes=False),
}


@pytest.mark.parametrize("by_position", BY_POSITION)
@pytest.mark.parametrize("case", OPEN)
def test_an_open_order_is_refused_until_the_collection_is_read(case, by_position):
    synapses = OPEN[case]()
    assert len(nest.GetConnections().source) == len(synapses) < len(str(synapses))  # Neither reads this one.
    with pytest.raises(spikemux.UnsupportedError, match="by their position"):
        by_position(synapses)
    assert set(nest.GetConnections().weight[1:]) == {1.0}
    list(synapses.targets())
    by_position(synapses)
    assert 0.0 in nest.GetConnections().weight


@pytest.mark.parametrize("by_position", BY_POSITION)
@pytest.mark.parametrize("case", SETTLED)
def test_an_order_that_every_nest_has_can_be_used(case, by_position):
    by_position(SETTLED[case]())
    assert 0.0 in nest.GetConnections().weight[:2]


def test_values_for_which_the_order_does_not_matter_can_be_set():
    synapses = connected(6, 6)
    synapses.weight = [2.0] * 36
    synapses[:].delay = 2.0
    assert (set(synapses.weight), set(synapses.delay)) == ({2.0}, {2.0})


def test_only_what_was_read_counts_as_known():
    synapses = connected(6, 6)
    for at in range(35):
        synapses[at].weight = float(synapses[at].target)
    with pytest.raises(spikemux.UnsupportedError, match="by their position"):
        synapses[35].weight = 12.0
    assert synapses.weight[:35] == synapses.target[:35]


def weights_of_a_drawn_script(nest, seed):
    draw = random.Random(seed)
    nest.ResetKernel()
    nest.set(local_num_threads=draw.choice([1, 1, 2]), use_compressed_spikes=draw.random() < 0.8)
    generators, neurons = nest.Create("dc_generator", 2), nest.Create("iaf_psc_exp", draw.choice([3, 14]))

    def some(nodes):
        count = draw.randint(1, min(len(nodes), draw.choice([1, 3, 14])))
        return nodes[sorted(draw.sample(range(len(nodes)), count))]

    for delay in range(1, draw.randint(2, 4)):
        sources = draw.choice([generators, neurons, neurons, neurons])
        model = draw.choice(["static_synapse", "tsodyks2_synapse"][: 1 + (sources is neurons)])
        nest.Connect(some(sources), some(neurons), syn_spec={"synapse_model": model, "delay": 1.0 * delay})
    synapses = nest.GetConnections(*(draw.choice([None, some(neurons)]) for _ in range(2)))
    block = draw.choice([1, 1, 3])
    synapses.weight = [2.0 + at // block for at in range(len(synapses))]
    columns = nest.GetConnections().get(["source", "target", "delay", "weight"])
    return sorted(zip(*map(np.atleast_1d, columns.values()), strict=True))


def test_what_is_not_refused_is_what_nest_builds():
    real, accepted = pytest.importorskip("nest"), 0
    for seed in range(60):
        try:
            own = weights_of_a_drawn_script(nest, seed)
        except spikemux.UnsupportedError:
            continue
        assert own == weights_of_a_drawn_script(real, seed), seed
        accepted += 1
    assert accepted > 30
