"""What spikemux.nest makes of random values and rules, and what it refuses."""

import collections

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options

normal, uniform, lognormal = nest.random.normal, nest.random.uniform, nest.random.lognormal


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options())


def pairs(connections):
    return sorted(zip(connections.sources(), connections.targets(), strict=True))


@pytest.mark.parametrize(
    "parameter",
    [
        3 - 2 * normal(1, 2),
        (uniform(2, 5) - 1) / -4,
        nest.math.redraw(uniform(0, 10), 2, 3),
        nest.math.redraw(-3 * lognormal(0, 1), -4, -1),
        nest.math.min(nest.math.max(normal(1, 1), 0.5), 2) * np.float64(-2),
        nest.math.max(-lognormal(0, 1), -2),
        nest.math.exp(nest.math.redraw(normal(0, 1), -1, np.inf)),
    ],
)
def test_the_program_draws_a_parameter_as_its_formula_says(parameter):
    assert parameter.law is not None
    neurons = nest.Create("iaf_psc_exp", 100)
    nest.Connect(neurons, neurons, syn_spec={"weight": parameter})
    drawn = np.sort(nest.GetConnections().weight)
    by_formula = np.sort(parameter.draw(np.random.default_rng(1), len(drawn)).astype(np.float32).round(5))
    shares = [values.searchsorted(by_formula + 1e-4) / len(drawn) for values in (drawn, by_formula)]
    assert np.abs(shares[0] - shares[1]).max() < 0.03


def test_a_parameter_that_no_distribution_describes_is_listed():
    clipped_twice = nest.math.max(nest.math.redraw(normal(), -1, 1), 0)
    for parameter in (1 + lognormal(), normal() + normal(), nest.math.max(uniform(), 0.5), clipped_twice):
        assert parameter.law is None
    neurons = nest.Create("iaf_psc_exp", 40)
    weight = nest.logic.conditional(uniform() < 0.25, -1, 1 + nest.random.uniform_int(2))
    nest.Connect(neurons, neurons, syn_spec={"weight": weight})
    values, counts = np.unique(nest.GetConnections().weight, return_counts=True)
    assert values.tolist() == [-1, 1, 2]
    assert counts == pytest.approx([400, 600, 600], abs=80)


@pytest.mark.parametrize("step", [1, 2], ids=["drawn by the program", "scattered, so listed"])
def test_each_rule_keeps_its_degrees_and_bans(step):
    neurons = nest.Create("iaf_psc_exp", 30) + nest.Create("iaf_psc_exp", 30)
    sources, targets = neurons[10:50:step], neurons[20:]
    rules = {
        "fixed_indegree": {"indegree": 19},
        "fixed_outdegree": {"outdegree": 39},
        "fixed_total_number": {"N": 500},
        "pairwise_bernoulli": {"p": 0.5},
    }
    found = {}
    for rule, keys in rules.items():
        nest.CopyModel("static_synapse", rule)
        bans = {"allow_autapses": False, "allow_multapses": rule == "fixed_total_number"}
        nest.Connect(sources, targets, {"rule": rule, **keys, **bans}, rule)
        own = found[rule] = pairs(nest.GetConnections(synapse_model=rule))
        assert len(own) == nest.GetDefaults(rule, "num_connections")
        assert (len(set(own)) < len(own)) == bans["allow_multapses"]
        assert all(source != target and source in sources and target in targets for source, target in own)
    assert sorted(target for _, target in found["fixed_indegree"]) == sorted(targets.tolist() * 19)
    assert sorted(source for source, _ in found["fixed_outdegree"]) == sorted(sources.tolist() * 39)
    assert len(found["fixed_total_number"]) == 500
    assert len(found["pairwise_bernoulli"]) == pytest.approx(len(sources) * 20, rel=0.15)


def test_the_listed_connections_are_those_that_are_simulated(tmp_path):
    kernel.start(Options(out=tmp_path))
    nest.Create("dc_generator")
    neurons = nest.Create("iaf_psc_exp", 20)
    nest.Connect(neurons[:1], neurons[:3], syn_spec={"weight": np.ones((3, 1))})
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 3}, {"delay": normal(5, 0.5)})
    connections = nest.GetConnections()
    listed = sorted(zip(connections.source, connections.target, np.round(connections.delay, 1), strict=True))
    nest.Simulate(1)
    rows = spikemux.Run(tmp_path / "run-1").weights("static_synapse")
    assert sorted(zip(rows["source"], rows["target"], rows["delay"], strict=True)) == listed


def test_a_new_rate_begins_in_the_next_step_and_spares_the_spikes_under_way():
    parrots, recorder = nest.Create("parrot_neuron", 2), nest.Create("spike_recorder")
    noise = nest.Create("poisson_generator", params={"rate": 3e5})
    nest.Connect(noise, parrots, syn_spec={"delay": 1.0})
    nest.Connect(parrots, recorder)
    for rate in (0.0, 3e5, 0.0, 0.0):
        nest.Simulate(0.5)
        noise.rate = rate
    nest.Simulate(1.0)
    assert set(np.rint(recorder.events["times"] * 10)) == {12, 13, 14, 15, 21, 22, 23, 24, 25}


def test_a_seed_acts_on_what_is_drawn_after_it():
    def trial(wiring_seed, noise_seed):
        nest.ResetKernel()
        nest.rng_seed = wiring_seed
        neurons, recorder = nest.Create("iaf_psc_exp", 9), nest.Create("spike_recorder")
        nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 2})
        nest.Connect(nest.Create("poisson_generator", params={"rate": 9e3}), neurons, syn_spec={"weight": 90})
        nest.Connect(neurons, recorder)
        nest.rng_seed = noise_seed
        nest.Simulate(20)
        return pairs(nest.GetConnections(neurons, neurons)), recorder.events["times"].tolist()

    first, other_noise, other_wiring = trial(1, 1), trial(1, 2), trial(2, 2)
    assert first == trial(1, 1)
    assert first[0] == other_noise[0] != other_wiring[0]
    assert first[1] != other_noise[1]


def test_drawn_values_can_be_read_and_are_the_ones_simulated():
    neurons = nest.Create("iaf_psc_delta", 5, {"V_m": uniform(-69, -60), "tau_m": uniform(5, 20)})
    before = np.array(neurons.V_m)
    nest.Simulate(3)
    assert neurons.V_m == pytest.approx(-70 + (before + 70) * np.exp(-3 / np.array(neurons.tau_m)))


@pytest.mark.parametrize(
    "call, named",
    [
        ("nest.Create('noise_generator').set(frozen=True)", "frozen of noise_generator"),
        ("nest.SetDefaults('poisson_generator', {'frozen': True})", "frozen as a default"),
        ("nest.CopyModel('iaf_psc_exp', 'cold', {'frozen': True})", "frozen as a default"),
        ("a.set(delta=[0, 0.5])", "delta of iaf_psc_exp"),
        ("nest.Create('noise_generator', {'std_mod': nest.random.uniform()})", "std_mod"),
        ("a.set(delta=nest.random.uniform())", "delta of iaf_psc_exp"),
        (
            "nest.Connect(a, a, {'rule': 'all_to_all', 'allow_autapses': nest.random.uniform()})",
            "allow_autapses",
        ),
        ("nest.SetDefaults('noise_generator', {'std_mod': 1})", "std_mod of noise_generator"),
        ("nest.Create('glif_psc', {'asc_r': [1.0] * 5})", "more than 4 entries in asc_r"),
        (
            "nest.Create('glif_psc', {'after_spike_currents': True, 'asc_r': [1.0]}); nest.Simulate(1)",
            "differ in length",
        ),
        (
            "nest.Create('glif_psc', {'after_spike_currents': True, 'ASCurrents': [1, 0]}); nest.Simulate(1)",
            "other than zeros",
        ),
        ("g = nest.Create('glif_psc'); nest.Simulate(1); g.ASCurrents = [0, 0]", "ASCurrents after"),
        (
            "g = nest.Create('spike_generator', {'precise_times': True, 'spike_times': [1.0001]}); "
            "nest.Connect(g, nest.Create('spike_recorder')); nest.Simulate(3)",
            "precise_times",
        ),
        ("nest.Create('voltmeter', {'offset': 1})", "offset of voltmeter"),
        ("nest.Create('spike_recorder', {'record_to': 'sionlib'})", "sionlib"),
        ("nest.Connect(a, a, syn_spec='clopath_synapse')", "clopath_synapse"),
        ("nest.Create('glif_psc').get('has_connections')", "has_connections"),
        ("nest.Create('iaf_psc_exp_multisynapse').get()['has_connections']", "has_connections"),
        (
            "nest.Connect(a, nest.Create('parrot_neuron') + nest.Create('iaf_psc_exp_multisynapse'), "
            "syn_spec={'receptor_type': 1})",
            "receptor_type",
        ),
        ("nest.Connect(nest.Create('dc_generator'), a, syn_spec={'receptor_type': 1})", "receptor_type"),
        ("nest.Create('iaf_psc_exp_multisynapse', params={'tau_syn': []})", "without entries"),
        ("nest.Connect(a, a, {'rule': 'one_to_one', 'make_symmetric': True})", "make_symmetric"),
        (
            "nest.Connect(nest.Create('dc_generator'), a, {'rule': 'fixed_outdegree', 'outdegree': 10**8})",
            "fixed_outdegree",
        ),
        ("nest.Connect(nest.Create('spike_generator'), a, syn_spec='tsodyks2_synapse')", "from a generator"),
        ("nest.Connect(nest.Create('voltmeter'), nest.Create('noise_generator'))", "on a noise_generator"),
        (
            "nest.CopyModel('sinusoidal_poisson_generator', 'one', {'individual_spike_trains': False}), "
            "nest.Connect(nest.Create('one'), nest.Create('spike_recorder'))",
            "without individual_spike_trains",
        ),
        ("nest.Connect(a, nest.Create('voltmeter'))", "from a neuron to a multimeter"),
        ("nest.Connect(nest.Create('multimeter', {'record_from': ['g_ex']}), a)", "recording g_ex"),
        ("nest.set(tics_per_ms=2000)", "tics_per_ms"),
        ("nest.TripartiteConnect", "nest.TripartiteConnect"),
        ("nest.Simulate(1), nest.Create('volume_transmitter')", "volume_transmitter after Simulate"),
        ("nest.Connect(a, a), nest.Simulate(1), nest.Connect(a, a, None, 'stdp_nn_symm_synapse')", "nn_symm"),
        ("nest.Simulate(1), nest.set(biological_time=0)", "biological_time"),
        ("nest.Connect(a, a), nest.Simulate(1), nest.GetConnections().set(delay=2)", "a new delay"),
    ],
)
def test_what_it_cannot_do_is_refused_by_name(call, named):
    with pytest.raises(spikemux.UnsupportedError, match=named):
        exec(call, {"nest": nest, "a": nest.Create("iaf_psc_exp", 2)})


def test_what_nest_lacks_too_is_named_in_an_error_of_nests_class():
    with pytest.raises(nest.NESTError, match="setting tau_syn of iaf_psc_exp"):
        nest.Create("iaf_psc_exp", 2).set(tau_syn=1)
    with pytest.raises(AttributeError, match="nest.random.poisson"):
        nest.random.poisson()


@pytest.mark.parametrize(
    "call",
    [
        "a + a",
        "nest.set(resolution=0.2)",
        "nest.Simulate(0.15)",
        "nest.Connect(a, a[0], 'one_to_one')",
        "nest.Connect(a, a, syn_spec={'delay': 0.01})",
        "nest.Connect(a, a, syn_spec={'delay': nest.random.normal(-2, 1)})",
        "nest.Connect(a, a, syn_spec={'synapse_model': 'stdp_pl_synapse_hom', 'lambda': 1})",
        "nest.Create('spike_generator', {'spike_times': [1.05]})",
        "nest.ResetKernel(), a.V_m",
    ],
)
def test_a_mistake_is_an_error_as_in_nest(call):
    with pytest.raises(nest.NESTError):
        eval(call, {"nest": nest, "a": nest.Create("iaf_psc_exp", 2)})


class Column:
    """Like a DataFrame's: it is no list, and its index is not the position."""

    def __init__(self, values):
        self._values = list(values)

    def __len__(self):
        return len(self._values)

    def __iter__(self):
        return iter(self._values)

    def __contains__(self, label):
        return False

    def __array__(self, dtype=None, copy=None):
        return np.array(self._values)


@pytest.mark.parametrize("container", [Column, collections.deque])
def test_any_container_gives_each_member_the_value_at_its_position(container):
    neurons = nest.Create("iaf_psc_exp", 2) + nest.Create("iaf_psc_exp", 2)
    nest.Connect(neurons, neurons, "one_to_one", {"weight": np.ones(4)})
    currents = nest.Create("dc_generator", 2) + nest.Create("dc_generator", 2)
    for members, key in ((nest.GetConnections(), "weight"), (neurons, "I_e"), (currents, "amplitude")):
        members.set({key: container([1.0, 2.0, 3.0, 4.0])})
        assert list(members.get(key)) == [1, 2, 3, 4]


def test_a_refused_value_changes_nothing():
    nest.set(min_delay=1.0, max_delay=5.0)
    neurons = nest.Create("iaf_psc_exp", 2, {"I_e": 300.0})
    nest.Connect(neurons, neurons)
    with pytest.raises(nest.NESTError):
        nest.GetConnections().delay = 7.0
    assert nest.GetConnections().delay == [1.0] * 4
    nest.Simulate(10)
    before = neurons.V_m
    with pytest.raises(nest.NESTError):
        neurons.set(I_e=0.0, V_m=nest.math.redraw(normal(), 100, 101))
    assert (neurons.V_m, neurons.I_e) == (before, (300.0, 300.0))


def test_a_parameter_is_divided_as_a_number_is():
    tenths = nest.Create("iaf_psc_exp", 500, {"I_e": nest.random.uniform_int(10) / 10}).I_e
    assert sorted(set(tenths)) == [each / 10 for each in range(10)]
    assert (3 / nest.CreateParameter("constant", {"value": 10.0})).GetValue() == 0.3


def test_delays_are_judged_by_what_is_drawn():
    nest.set(min_delay=0.1, max_delay=10.0)
    neurons = nest.Create("iaf_psc_exp", 10)
    nest.Connect(neurons, neurons, syn_spec={"delay": nest.math.max(normal(3, 1.2), 0.5)})
    assert 4 < max(nest.GetConnections().delay) < 10


def test_weights_that_are_set_at_random_follow_the_seed():
    def weights(seed):
        nest.ResetKernel()
        neurons = nest.Create("iaf_psc_exp", 3) + nest.Create("iaf_psc_alpha", 3)
        nest.Connect(neurons, neurons, syn_spec={"weight": normal()})
        nest.rng_seed = seed
        nest.GetConnections().weight = normal()
        return nest.GetConnections().weight

    assert weights(1) == weights(1) != weights(2)
    assert len(set(weights(1))) == 36


def test_the_state_of_thousands_of_creates_is_set_again():
    nest.CopyModel("iaf_psc_delta", name := "a name, which is long: " + "n" * 200)
    neurons = sum(nest.Create(name) for _ in range(700))
    nest.Simulate(1)
    neurons.V_m = -60.0
    nest.Simulate(1)
    assert neurons[-1].V_m == pytest.approx(-70 + 10 * np.exp(-0.1))


def test_tau_plus_may_become_longer():
    neuron = nest.Create("iaf_psc_exp", params={"I_e": 500.0})
    nest.Connect(neuron, neuron, syn_spec="stdp_pl_synapse_hom")
    nest.Simulate(600)
    nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 40.0})
    nest.Simulate(100)
    assert nest.GetConnections().weight > 1


def test_weights_that_are_scaled_twice_arrive_as_the_script_reads_them():
    weights = np.linspace(0.11, 9.7, 50)
    source = nest.Create("parrot_neuron")
    targets = nest.Create("iaf_psc_delta", 50, params={"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": 99.0})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [8.0]}), source)
    nest.Connect(source, targets, syn_spec={"weight": weights[:, None]})
    for factor in (0.3, 0.7):
        nest.Simulate(2)
        weights = weights * factor
        synapses = nest.GetConnections(source)
        synapses.weight = weights[np.array(synapses.target) - 2].tolist()
    nest.Simulate(6)
    assert targets.V_m == pytest.approx(weights, rel=1e-12)
    assert list(targets.V_m) == weights.tolist()


def test_min_delay_is_the_shortest_drawn_one_of_any_rule():
    neurons = nest.Create("iaf_psc_exp", 5000)
    nest.Connect(neurons, neurons, syn_spec={"delay": nest.math.redraw(normal(5.0, 0.5), min=0.1, max=10.0)})
    assert nest.min_delay > 1.95  # Few networks have a draw so far out.
