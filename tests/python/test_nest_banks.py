"""Many generators that are set in one call do the same as when each is set by itself."""

import numpy as np
import pytest
import spikemux.nest as nest
from live_scripts import (
    no_program_is_left,  # noqa: F401
    start,
)

TIMES = [[3.0, 3.0, 7.5], [], [2.1], np.array([2.0, 9.0]), (4, 5)]
WAYS = {
    "columns": lambda nodes, key, values: nodes.set({key: values}),
    "dicts": lambda nodes, key, values: nodes.set([{key: each} for each in values]),
}


def singly(nodes, key, values):
    for node, each in zip(nodes, values, strict=True):
        node.set({key: each})


def outcome(way, model, params, key, values):
    start()
    generators, neurons = nest.Create(model, 5, params), nest.Create("iaf_psc_exp", 5)
    nest.Connect(generators, neurons, "one_to_one")
    nest.Simulate(2)
    way(generators, key, values)
    nest.Simulate(12)
    return neurons.V_m, [np.asarray(each).tolist() for each in generators.get(key)]


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    "case",
    [
        ("poisson_generator", {"rate": 900.0}, "rate", [0, 900.0, 5e3, 5e3, 8e3]),
        ("dc_generator", {}, "amplitude", [1.0, -2.0, 0.0, 3, 4.0]),
        ("spike_generator", {}, "spike_times", TIMES),
        ("spike_generator", {"shift_now_spikes": True}, "spike_times", TIMES),
        ("spike_generator", {"shift_now_spikes": [False, False, False, True, False]}, "spike_times", TIMES),
        ("spike_generator", {"precise_times": True}, "spike_times", [[3.04], *TIMES[1:]]),
    ],
)
def test_they_send_and_report_the_same(way, case):
    potentials, values = outcome(WAYS[way], *case)
    assert (potentials, values) == outcome(singly, *case)
    assert len(set(potentials)) == 5


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("bad", [[5.0, 4.0], [0.0], [3.04]])
def test_a_mistake_leaves_the_generators_before_it_set(way, bad):
    start()
    generators = nest.Create("spike_generator", 3)
    with pytest.raises(nest.NESTError, match="spike_times"):
        WAYS[way](generators, "spike_times", [[9.0], bad, [1.0]])
    assert [list(each) for each in generators.spike_times] == [[9.0], [], []]


@pytest.mark.parametrize("way", WAYS)
def test_so_does_a_negative_rate(way):
    start()
    generators = nest.Create("poisson_generator", 3)
    with pytest.raises(nest.NESTError, match="rate"):
        WAYS[way](generators, "rate", [1.0, -1.0, 2.0])
    assert generators.rate == (1.0, 0.0, 0.0)


def test_each_keeps_its_rate_while_unused_tables_are_dropped():
    start()
    rates = tuple(map(float, range(70)))
    generators = nest.Create("poisson_generator", len(rates), {"rate": rates})
    for stop in range(10):
        generators.stop = float(stop)
        assert generators.rate == rates
