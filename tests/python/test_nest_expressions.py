"""Expressions, fixed_outdegree and scattered neurons stay rules, which the program draws at any size."""

import tomllib

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.logic import conditional
from spikemux.nest.options import Options
from spikemux.nest.random import exponential, lognormal, normal, uniform, uniform_int

# The mean and the deviation of 4 million values that NEST 3.11 drew.
NEST_MOMENTS = {
    "1.5 + lognormal(0, 0.5)": (2.63321, 0.60361),
    "2 - exponential(3)": (-0.999202, 2.9996),
    "(uniform_int(5) - 2) ** 3": (-0.00415825, 5.1011),
    "normal(4, 1) / uniform(1, 2) * uniform()": (1.38556, 0.95427),
    "1 / normal(10, 1) ** 1.5": (0.0322391, 0.0050508),
    "sin(uniform(0, 5)) + cos(normal())": (0.749813, 0.84055),
    "exp(-exponential())": (0.500105, 0.28874),
    "min(max(normal() + uniform(), -0.5), 1.0)": (0.381214, 0.58786),
    "redraw(exponential(2) - normal(), 1.0, 3.0)": (1.89226, 0.5621),
    "conditional(uniform() < 0.8, lognormal(0, 0.3), -4 * uniform())": (0.436138, 1.3549),
    "(uniform_int(3) == 1) + 2 * (uniform_int(4) != 0) + 4 * (normal() > 1)": (2.46688, 1.762),
    "(uniform_int(3) >= 1) - (uniform_int(5) <= 1)": (0.266716, 0.67969),
}


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options())


def are_rules():
    return all(link.rule for link in kernel.current().connector.links)


@pytest.mark.parametrize("text", NEST_MOMENTS)
def test_the_program_draws_weights_as_nest_does(text):
    names = {
        each.__name__: each for each in (conditional, exponential, lognormal, normal, uniform, uniform_int)
    }
    neurons = nest.Create("iaf_psc_exp", 400)
    nest.Connect(neurons, neurons, syn_spec={"weight": eval(text, names | vars(nest.math))})
    assert are_rules()
    weights = np.array(nest.GetConnections().weight)
    mean, deviation = NEST_MOMENTS[text]
    assert weights.mean() == pytest.approx(mean, abs=4.5 * deviation / 400)
    assert weights.std() == pytest.approx(deviation, rel=0.02)


@pytest.mark.parametrize(
    "rule",
    [
        {"rule": "fixed_indegree", "indegree": 2000},
        {"rule": "fixed_outdegree", "outdegree": 3000, "allow_autapses": False},
        {"rule": "fixed_total_number", "N": 60_000_000},
        {"rule": "pairwise_bernoulli", "p": uniform(0, 0.2)},
        {"rule": "pairwise_poisson", "pairwise_avg_num_conns": 0.1},
    ],
    ids=lambda rule: rule["rule"],
)
def test_a_large_connect_of_scattered_neurons_is_one_short_projection(tmp_path, rule):
    file = tmp_path / "model.toml"
    kernel.start(Options(write_model=file))
    first = nest.Create("iaf_psc_exp", 30_000, {"C_m": 200 + exponential(50)})
    nest.Create("dc_generator")
    neurons = first + nest.Create("iaf_psc_delta", 30_000)
    values = {"weight": conditional(uniform() < 0.8, 0.1, -0.5), "delay": 1.5 + lognormal(0, 0.3)}
    nest.Connect(neurons[::3], neurons[1::2], rule, values)
    nest.Simulate(1)
    assert list(tmp_path.iterdir()) == [file]
    assert file.stat().st_size < 3000
    (projection,) = tomllib.loads(file.read_text())["projection"]
    assert projection["target"] == [{"first": 2, "last": 60_001, "step": 2}]
    assert spikemux.plan(file)["synapses"] == pytest.approx(6e7, rel=0.03)
    assert nest.num_connections == pytest.approx(6e7, rel=1e-3)


def test_scattered_neurons_keep_their_degrees():
    neurons = nest.Create("iaf_psc_exp", 300) + nest.Create("iaf_psc_delta", 300)
    chosen = np.flatnonzero(np.random.default_rng(1).random(600) < 0.8).tolist()
    sources, targets = neurons[chosen], neurons[::2]
    rule = {"rule": "fixed_outdegree", "outdegree": 50, "allow_autapses": False, "allow_multapses": False}
    nest.Connect(sources, targets, rule)
    assert are_rules()
    found = nest.GetConnections().get(["source", "target"])
    assert sorted(found["source"]) == sorted(sources.tolist() * 50)
    assert set(found["target"]) == set(targets.tolist())
    assert len({pair for pair in zip(*found.values(), strict=True) if pair[0] != pair[1]}) == 50 * len(chosen)


@pytest.mark.parametrize("synapse", ["static_synapse", "stdp_pl_synapse_hom"])
def test_a_chosen_weight_that_just_reaches_the_threshold_fires(synapse):
    assert np.float32(0.7).item() < 0.7
    sender = nest.Create("iaf_psc_delta", params={"V_m": 0.0})
    neurons = nest.Create("iaf_psc_delta", 30_000, {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": 0.7})
    weight = conditional(uniform() < 0.5, 0.7, np.nextafter(0.7, 0))
    nest.Connect(sender, neurons, syn_spec={"synapse_model": synapse, "weight": weight})
    assert are_rules()
    found = nest.GetConnections()
    reached = np.array(found.target)[np.array(found.weight) == 0.7]
    nest.Connect(neurons, recorder := nest.Create("spike_recorder"))
    nest.Simulate(5)
    assert len(reached) == pytest.approx(15_000, abs=400)
    assert sorted(recorder.events["senders"]) == sorted(reached)


def test_delays_may_have_a_tail_that_nest_would_hardly_meet():
    neurons = nest.Create("iaf_psc_exp", 5000)
    with pytest.raises(nest.NESTError, match="a delay must be"):
        nest.Connect(neurons, neurons, syn_spec={"delay": normal(1.5, 0.75)})
    nest.Connect(neurons, neurons, syn_spec={"delay": normal(1.5, 0.24)})
    assert nest.num_connections == 25_000_000


def test_a_probability_is_drawn_for_generators_too():
    generators, neurons = nest.Create("dc_generator", 100), nest.Create("iaf_psc_exp", 100)
    nest.Connect(generators, neurons, {"rule": "pairwise_bernoulli", "p": uniform(-1, 1)})
    assert nest.num_connections == pytest.approx(2500, abs=200)


def test_many_generators_may_drive_many_neurons():
    nest.Connect(nest.Create("poisson_generator", 21), nest.Create("iaf_psc_exp", 1_000_000))
    assert nest.num_connections == 21_000_000


def test_neurons_values_that_the_program_draws_can_be_read_and_are_simulated():
    neurons = nest.Create("iaf_psc_delta", 30_000, {"V_m": -60 - exponential(3), "tau_m": 5 + uniform_int(9)})
    before, taus = np.array(neurons.V_m), np.array(neurons.tau_m)
    nest.Simulate(3)
    assert set(taus) == set(range(5, 14))
    np.testing.assert_allclose(neurons.V_m, -70 + (before + 70) * np.exp(-3 / taus))


def test_each_connection_draws_its_own_port():
    neurons = nest.Create("iaf_psc_exp_multisynapse", 60, {"tau_syn": [1.0, 2.0, 3.0]})
    nest.Connect(neurons, neurons, syn_spec={"receptor_type": uniform_int(3) + 1})
    assert np.bincount(nest.GetConnections().receptor) == pytest.approx([0, 1200, 1200, 1200], rel=0.1)
    with pytest.raises(nest.NESTError, match="must be an integer"):
        nest.Connect(neurons, neurons, syn_spec={"receptor_type": uniform(1, 3)})
