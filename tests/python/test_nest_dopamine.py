"""A script with dopamine or a weight_recorder gets NEST 3.11's result, its error, or a refusal."""

import numpy as np
import pytest
from known_bugs import demand, open_bug
from single_calls import fresh_kernel  # noqa: F401
from spikemux import nest
from spikemux.errors import UnsupportedError

TRANSMITTER = "volume_transmitter"


def parrot(times):
    nest.Connect(nest.Create("spike_generator", {"spike_times": times}), node := nest.Create("parrot_neuron"))
    return node


def rewarded(weight=30.0, **common):
    cells = nest.Create("iaf_psc_exp", 3, {"I_e": [450.0, 600.0, 900.0]})
    nest.Connect(parrot([12.3, 12.3, 40.0, 99.5, 120.0]), transmitter := nest.Create(TRANSMITTER))
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", common | {TRANSMITTER: transmitter})
    source = parrot([10.0, 30.0, 31.0, 70.0, 150.0])
    nest.Connect(source, cells, syn_spec={"synapse_model": "rewarded", "weight": weight})
    nest.Simulate(100.0)
    return nest.GetConnections(synapse_model="rewarded")


@pytest.mark.parametrize(
    "change", [{"tau_plus": 5.0}, {"tau_plus": 40.0}, {"Wmax": 20.0}, {"Wmin": 40.0}], ids=str
)
def test_a_default_that_would_part_from_nest_is_refused_and_changes_nothing(change):
    synapses = rewarded()
    with pytest.raises(UnsupportedError, match=f"{next(iter(change))} for rewarded after Simulate"):
        nest.SetDefaults("rewarded", change | {"A_plus": 3.0})
    nest.Simulate(100.0)
    assert synapses.weight == pytest.approx([33.1922, 26.6559, 26.3484], abs=1e-4)


def test_wider_bounds_and_the_same_tau_plus_give_nests_weights():
    synapses = rewarded(Wmin=29.0, Wmax=30.5)
    nest.SetDefaults("rewarded", {"Wmin": 0.0, "Wmax": 50.0, "tau_plus": 20.0})
    nest.Simulate(100.0)
    assert synapses.weight == pytest.approx([32.8449, 26.9822, 27.0323], abs=1e-4)


@pytest.mark.parametrize("weight", [250.0, 1.0, [30.0, 250.0, 30.0]], ids=str)
def test_a_weight_beyond_the_bounds_is_refused_after_simulate(weight):
    synapses = rewarded(Wmin=29.3, Wmax=30.1)
    before = synapses.weight
    with pytest.raises(UnsupportedError, match="beyond Wmin or Wmax"):
        synapses.weight = weight
    assert synapses.weight == before
    synapses.weight = before  # They lie on both bounds, which float32 lacks.


@pytest.mark.parametrize("key", ["A_plus", "b", "tau_c", "tau_n", "Wmax"])
@pytest.mark.parametrize(("interval", "further_ms"), [(1, 0.9), (100, 40.0)])
def test_a_new_default_is_refused_between_nests_visits(key, interval, further_ms):
    rewarded()
    nest.GetNodes({"model": TRANSMITTER}).deliver_interval = interval
    nest.Simulate(further_ms)
    old = nest.GetDefaults("rewarded", key)
    with pytest.raises(UnsupportedError, match=f"another {key} for rewarded .* deliver_interval"):
        nest.SetDefaults("rewarded", {key: old + 1.0})
    nest.SetDefaults("rewarded", {key: old, "A_minus": 1.0})
    nest.Simulate(round(100.0 - further_ms, 1))
    nest.SetDefaults("rewarded", {key: old + 1.0})


def test_weights_are_refused_a_slice_or_more_after_nests_visit():
    synapses = rewarded()
    nest.GetNodes({"model": TRANSMITTER}).deliver_interval = 100
    nest.Simulate(0.9)
    synapses.weight = 10.0
    assert synapses.weight == [10.0] * 3
    nest.Simulate(0.1)
    with pytest.raises(UnsupportedError, match=r"setting weights of rewarded .* \(100 ms\)"):
        synapses.weight = 20.0
    for some in synapses, synapses[0]:
        with pytest.raises(UnsupportedError, match=r"reading weights of rewarded .* \(100 ms\)"):
            some.get("weight")


def test_a_new_deliver_interval_is_refused_if_it_would_hide_the_last_visit():
    rewarded()
    transmitter = nest.GetNodes({"model": TRANSMITTER})
    transmitter.deliver_interval = 100
    nest.Simulate(90.0)
    with pytest.raises(UnsupportedError, match="another deliver_interval"):
        transmitter.deliver_interval = 10
    transmitter.deliver_interval = 50
    nest.Simulate(10.0)
    transmitter.deliver_interval = 10


def test_weights_are_refused_within_the_slice_after_a_catch_up():
    synapses = rewarded()
    nest.Simulate(6454.5)
    with pytest.raises(UnsupportedError, match="simulate until 6555 ms"):
        synapses.get("weight")
    nest.Simulate(0.5)
    assert len(synapses.weight) == 3


@open_bug(2800, "NEST counts a reward from the source's spike on, if both are in one slice")
def test_a_reward_just_after_a_sources_spike_gives_nests_weight():
    target = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
    nest.Connect(parrot([19.0]), transmitter := nest.Create(TRANSMITTER))
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", {TRANSMITTER: transmitter})
    nest.Connect(parrot([19.1]), target, syn_spec={"synapse_model": "rewarded", "weight": 30.0})
    nest.Simulate(100.0)
    weight = nest.GetConnections(synapse_model="rewarded").weight
    demand(weight == pytest.approx(30.1794873, abs=1e-6), weight)


@open_bug(2801, "NEST forgets a target's spike before it pairs it a second time")
def test_a_fast_target_gives_nests_weight():
    source, target = parrot([9.0, 19.3]), parrot([18.6, 22.0, 26.0])
    nest.Connect(parrot([49.0]), transmitter := nest.Create(TRANSMITTER, params={"deliver_interval": 7}))
    nest.CopyModel(
        "stdp_dopamine_synapse", "rewarded", {TRANSMITTER: transmitter, "A_plus": 0.01, "A_minus": 0.0}
    )
    nest.Connect(source, target, syn_spec={"synapse_model": "rewarded", "weight": 50.0, "receptor_type": 1})
    nest.Simulate(700.0)
    weight = nest.GetConnections(synapse_model="rewarded").weight
    demand(weight == pytest.approx(50.0238836, abs=1e-5), weight)


@pytest.mark.parametrize(("old", "new"), [(200.0, 0.5), (0.5, 200.0)])
@pytest.mark.parametrize("key", ["tau_c", "tau_n"])
def test_a_new_time_constant_is_refused_if_one_is_shorter_than_a_slice(key, old, new):
    rewarded(**{key: old})
    with pytest.raises(UnsupportedError, match="below min_delay"):
        nest.SetDefaults("rewarded", {key: new})


@pytest.mark.parametrize("is_drawn", [False, True])
def test_a_first_weight_beyond_the_bounds_is_refused_if_it_is_eligible(is_drawn):
    with pytest.raises(UnsupportedError, match="beyond Wmin or Wmax"):
        rewarded(nest.random.uniform(10.0, 30.0) if is_drawn else 30.0, Wmax=20.0, c=-0.1, n=0.1)


def test_any_other_first_weight_is_clipped_as_in_nest():
    assert rewarded(Wmax=20.0).weight == pytest.approx([20.0, 18.637, 18.3024], abs=1e-4)


ILLEGAL = [
    *((TRANSMITTER, each) for each in ("iaf_psc_exp", "spike_recorder", "multimeter", TRANSMITTER)),
    *((each, TRANSMITTER) for each in ("spike_generator", "poisson_generator", "dc_generator", "multimeter")),
    ("iaf_psc_exp", TRANSMITTER, "all_to_all", "stdp_synapse"),
    ("iaf_psc_exp", TRANSMITTER, {"rule": "fixed_indegree", "indegree": 1}),
    ("iaf_psc_exp", TRANSMITTER, {"rule": "pairwise_bernoulli", "p": 1.0}),
]


@pytest.mark.parametrize("call", ILLEGAL, ids=str)
def test_a_transmitter_rejects_the_connections_that_nest_rejects(call):
    with pytest.raises(nest.NESTError, match=TRANSMITTER):
        nest.Connect(*map(nest.Create, call[:2]), *call[2:])
    assert nest.num_connections == 0


def test_a_transmitter_takes_the_connections_that_nest_takes():
    cell, transmitter = nest.Create("iaf_psc_exp"), nest.Create(TRANSMITTER)
    nest.Connect(cell, transmitter, "one_to_one", "tsodyks2_synapse")
    nest.Connect(np.array([1]), np.array([2]), "one_to_one", {"weight": np.array([1.0])})
    assert nest.num_connections == 2


def test_a_weight_recorder_gives_its_ends_as_node_collections():
    cells = nest.Create("iaf_psc_exp", 4)
    recorders = nest.Create("weight_recorder", 2, {"senders": cells[:2]})
    recorders[1].targets = [1, 3]
    found = [*recorders.senders, recorders[0].get()["senders"], *recorders.targets]
    assert {type(each) for each in found} == {nest.NodeCollection}
    assert [each.tolist() for each in found] == [[1, 2], [1, 2], [1, 2], [], [1, 3]]
    assert recorders[0].get("senders", output="json") == "[1, 2]"
    assert not {"senders", "targets"} & set(nest.GetDefaults("weight_recorder"))


@pytest.mark.parametrize("ids", [[3, 1], [1, 1], [77]], ids=str)
def test_a_weight_recorder_rejects_ends_that_are_no_node_collection(ids):
    nest.Create("iaf_psc_exp", 4)
    with pytest.raises(nest.NESTError, match="targets"):
        nest.Create("weight_recorder", params={"targets": ids})
    with pytest.raises(nest.NESTError, match="targets"):
        nest.CopyModel("weight_recorder", "copy", {"targets": ids})
