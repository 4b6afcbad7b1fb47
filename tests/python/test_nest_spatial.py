"""nest.spatial: random draws, large sizes, errors and plots. data/pynest/spatial.py has the rest."""

from itertools import product
from unittest.mock import Mock

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel, listing
from spikemux.nest.options import Options
from spikemux.nest.spatial import distance, free, grid
from spikemux.program import call

DISC = {"circular": {"radius": 0.3}}
IN_DISC = {"rule": "pairwise_bernoulli", "mask": DISC}


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options())


def sheet(size, model="iaf_psc_exp"):
    return nest.Create(model, size, positions=free(nest.random.uniform(-0.5, 0.5), [1, 1], edge_wrap=True))


def pairs(connections):
    return list(zip(connections.source, connections.target, strict=True))


@pytest.mark.parametrize(
    "rule, kernel_key, count",
    [
        ({"rule": "pairwise_bernoulli"}, "p", None),
        ({"rule": "pairwise_poisson"}, "pairwise_avg_num_conns", None),
        ({"rule": "fixed_indegree", "indegree": 30}, "p", 12000),
        ({"rule": "fixed_outdegree", "outdegree": 30}, "p", 15000),
    ],
)
def test_a_kernel_gives_the_distances_their_weights_and_their_delays(rule, kernel_key, count):
    sources, _, targets = sheet(500), nest.Create("dc_generator"), sheet(400)
    values = {"weight": 5 - distance, "delay": 0.5 + 10 * distance}
    nest.Connect(sources, targets, rule | {kernel_key: 1 - distance / 0.3, "mask": DISC}, values)
    assert all(link.rule for link in kernel.current().connector.links)
    found = nest.GetConnections()
    distances = np.array(found.distance)
    assert (
        len(distances) == nest.num_connections == (count or pytest.approx(200_000 * np.pi * 0.03, rel=0.04))
    )
    assert distances.mean() == pytest.approx(0.15, abs=0.004)
    assert found.weight == pytest.approx(5 - distances, abs=1e-12)
    assert found.delay == pytest.approx((0.5 + 10 * distances).round(1))
    assert (nest.min_delay, nest.max_delay) == pytest.approx((min(found.delay), max(found.delay)))


def test_a_run_has_the_connections_and_positions_that_the_script_reads(tmp_path):
    kernel.start(Options(write_model=tmp_path / "model.toml"))
    nest.Create("spike_recorder"), sheet(7)
    nest.rng_seed = 9
    targets, _, sources = sheet(60), nest.Create("spike_recorder"), sheet(80)
    weight = nest.spatial.source_pos.x + 4 * nest.spatial.target_pos.y
    nest.Connect(sources[3::2], targets[10:], IN_DISC | {"p": 0.5}, {"weight": weight})
    found = nest.GetConnections()
    read = sorted(zip(pairs(found), np.float32(found.weight), strict=True))
    nest.Simulate(1)
    rows = spikemux.run(tmp_path / "model.toml", tmp_path / "run", progress=False).weights("static_synapse")
    assert sorted(((row["source"], row["target"]), row["weight"]) for row in rows) == read != []


USES = {
    "none": lambda layer: None,
    "values": lambda layer: layer.set(I_e=nest.spatial.pos.x),
    "query": nest.FindCenterElement,
    "devices": lambda layer: nest.Connect(sheet(3, "dc_generator"), layer, IN_DISC),
    "list": lambda layer: nest.GetConnections(layer[0]).set(weight=2.0),
}


@pytest.mark.parametrize("use", USES)
def test_another_seed_moves_no_positions_from_which_a_written_model_has_values(use, tmp_path):
    kernel.start(Options(write_model=tmp_path / "model.toml"))
    layer = sheet(20)
    nest.Connect(layer, layer, IN_DISC, {"weight": distance, "delay": 1 + distance})
    USES[use](layer)
    nest.Simulate(1)
    model = spikemux.Model.load(tmp_path / "model.toml")
    assert bool(model.document.pop("listed_draws", None)) == (use != "none")  # Or it refuses the seed.
    run = spikemux.run(model, tmp_path / "run", seed=5, progress=False)
    rows = call("positions", run.folder / "model/model.toml").splitlines()[1:]
    assert (np.loadtxt(rows, delimiter=",")[:, 1:].tolist() == nest.GetPosition(layer)) == (use != "none")


@pytest.mark.parametrize("model", ["spike_generator", "parrot_neuron"])
def test_a_mask_folds_the_positions_of_sources_beyond_the_targets_period(model):
    targets = nest.Create("iaf_psc_exp", positions=grid([3, 1], edge_wrap=True))
    sources = nest.Create(model, positions=grid([3, 1], extent=[2, 1]))
    drive = sources if model == "spike_generator" else nest.Create("spike_generator")
    drive.set([{"spike_times": [1.0]}] * len(drive))
    if drive is not sources:
        nest.Connect(drive, sources)
    twin = nest.Create("iaf_psc_exp")
    nest.Connect(sources[0], twin, syn_spec={"weight": -2.0})
    rule = IN_DISC | {"mask": {"circular": {"radius": 0.4}}}
    nest.Connect(sources, targets, rule, {"weight": nest.spatial.source_pos.x})
    assert nest.GetConnections(sources, targets[0]).weight == pytest.approx([-2 / 3, -1, -1 / 3])  # NEST's.
    nest.Simulate(6)
    assert twin.V_m < -70.001
    assert targets.V_m == pytest.approx([twin.V_m] * 3, abs=1e-6)


def test_billions_of_connections_stay_a_rule(tmp_path):
    kernel.start(Options(write_model=tmp_path / "model.toml"))
    nest.set(min_delay=0.5, max_delay=5)
    layer = sheet(400_000)
    p = nest.spatial_distributions.exponential(distance, 0.1)
    nest.Connect(layer, layer, IN_DISC | {"p": p}, {"delay": nest.math.redraw(0.5 + distance, 0.05, np.inf)})
    nest.Simulate(1)
    assert (tmp_path / "model.toml").stat().st_size < 2000
    assert spikemux.plan(tmp_path / "model.toml", 64)["synapses"] == pytest.approx(8.05e9, rel=0.1)


@pytest.mark.parametrize("rule", [{"p": 0.4}, {"rule": "fixed_outdegree", "outdegree": 40}])
def test_some_connections_of_a_rule_that_is_too_large_to_list_can_be_read(rule, monkeypatch):
    _, layer = nest.Create("dc_generator"), sheet(600)
    nest.Connect(layer, layer, IN_DISC | rule, {"weight": nest.random.normal(), "delay": 1 + distance})
    queries = [(layer[5], None), (None, layer[300::90]), (layer[::2], layer[7:9])]
    with monkeypatch.context() as patch:
        patch.setattr(listing, "MOST_LISTED", 1000)
        found = [nest.GetConnections(*query) for query in queries]
        assert all(map(len, found))
    assert [each.get() for each in found] == [nest.GetConnections(*query).get() for query in queries]
    with pytest.raises(spikemux.UnsupportedError, match="setting only some"):
        found[0].weight = 2.0
    nest.GetConnections().weight = 2.0
    with pytest.raises(spikemux.UnsupportedError, match="changed since"):
        found[0].get("weight")


@pytest.mark.parametrize("wiring", [None, "by-source"])
def test_many_rules_are_counted_together_and_only_once(wiring, monkeypatch):
    kernel.start(Options(wiring=wiring))
    monkeypatch.setattr(listing, "call", Mock(wraps=listing.call))
    layers, totals = [sheet(40), sheet(30), sheet(50)], []
    for targets in layers:
        for sources, model in product(layers, ("static_synapse", "stdp_synapse")):
            nest.Connect(sources, targets, IN_DISC | {"p": 0.5}, model)
            nest.Connect(sources, targets, {"rule": "pairwise_bernoulli", "p": 0.3}, model)
        nest.Connect(targets, targets, "one_to_one")
        totals.append(nest.num_connections)
    assert len(nest.GetConnections()) == totals[-1]
    assert listing.call.call_count == 2 * len(layers)
    assert [np.sum(np.array(nest.GetConnections().target) <= last) for last in (40, 70, 120)] == totals


def test_each_connect_draws_anew_and_a_seed_repeats_all():
    def draws(seed):
        nest.ResetKernel()
        nest.rng_seed = seed
        layers = sheet(40), sheet(40)
        for model in ("static_synapse", "stdp_synapse"):
            nest.Connect(*layers, IN_DISC | {"p": 0.5}, model)
            yield pairs(nest.GetConnections(synapse_model=model))
        yield from map(nest.GetPosition, layers)

    first, other = list(draws(3)), list(draws(4))
    assert first == list(draws(3))
    assert len(set(map(str, first + other))) == 8


def test_collocated_synapses_share_their_pairs_but_not_their_values():
    _, targets, sources = nest.Create("iaf_psc_exp", 9), sheet(50), sheet(50)
    weights = [nest.random.uniform(), nest.random.uniform(), 1 / nest.random.normal()]  # The last is listed.
    specs = [
        {"synapse_model": "static_synapse_lbl", "synapse_label": n, "weight": w}
        for n, w in enumerate(weights)
    ]
    nest.Connect(sources[2:], targets[5:], IN_DISC | {"p": 0.5}, nest.CollocatedSynapses(*specs))
    first, second, third = (nest.GetConnections(synapse_label=label) for label in range(3))
    assert pairs(first) == pairs(second) == pairs(third)
    assert abs(np.corrcoef(first.weight, second.weight)[0, 1]) < 0.25


def test_collocated_synapses_are_refused_where_they_would_get_different_pairs():
    kernel.start(Options(wiring="by-source"))
    layer, specs = sheet(50), nest.CollocatedSynapses({"weight": distance}, {"weight": 2.0})
    with pytest.raises(spikemux.UnsupportedError, match="by-source"):
        nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", "p": 0.5}, specs)
    nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", "p": nest.random.uniform()}, specs)
    found = sorted(pairs(nest.GetConnections()))
    assert found[::2] == found[1::2] != []


@pytest.mark.parametrize("keys", [{}, {"mask": DISC}])
@pytest.mark.parametrize("degree, end", [("indegree", "target"), ("outdegree", "source")])
def test_each_node_draws_its_own_degree(keys, degree, end):
    layer = sheet(200)
    nest.Connect(layer, layer, {"rule": f"fixed_{degree}", degree: nest.random.uniform(0, 2), **keys})
    degrees = np.bincount(nest.GetConnections().get(end), minlength=201)[1:]
    assert np.bincount(degrees) == pytest.approx([50, 100, 50], abs=25)


def test_an_indegree_under_a_mask_may_depend_on_the_targets_position():
    layer = nest.Create("iaf_psc_exp", positions=grid([4, 4]))
    rule = {"rule": "fixed_indegree", "indegree": 3 + 4 * nest.spatial.target_pos.x, "mask": DISC}
    nest.Connect(layer, layer, rule)
    assert np.bincount(nest.GetConnections().target)[1:].tolist() == np.repeat([2, 3, 4, 5], 4).tolist()


def test_a_kernel_may_have_a_pole():
    layer = nest.Create("iaf_psc_exp", positions=grid([4, 4]))
    nest.Connect(layer, layer, IN_DISC | {"p": 0.25 / distance, "allow_autapses": False})
    assert nest.num_connections == 48


def test_a_layer_of_generators_can_be_connected_after_simulate():
    layer, recorder = sheet(50, "parrot_neuron"), nest.Create("spike_recorder")
    nest.Connect(layer, recorder)
    nest.Simulate(2)
    nest.Connect(nest.Create("spike_generator", 1, {"spike_times": [4.0]}, grid([1, 1])), layer, IN_DISC)
    nest.Simulate(8)
    near = np.flatnonzero(np.hypot(*np.transpose(nest.GetPosition(layer))) <= 0.3) + 1
    assert sorted(recorder.events["senders"]) == near.tolist() != []


def test_the_neurons_and_weights_of_a_layer_can_change_after_simulate():
    layer = sheet(30)
    nest.Connect(layer, layer, IN_DISC, {"synapse_model": "stdp_synapse", "weight": 1 + distance})
    nest.Simulate(3)
    layer.set(V_m=-60 + nest.spatial.pos.x, E_L=-60 + nest.spatial.pos.x)
    found = nest.GetConnections(layer[:4])
    found.weight = 2 * np.array(found.weight)
    nest.Simulate(3)
    assert layer.V_m == pytest.approx(np.array(nest.GetPosition(layer))[:, 0] - 60)
    assert found.weight == pytest.approx(2 + 2 * np.array(found.distance))


@pytest.mark.parametrize(
    "call, error, named",
    [
        ("nest.Create('iaf_psc_exp', positions=[])", TypeError, "nest.spatial.free"),
        ("nest.Create('iaf_psc_exp', 4, positions=grid([2, 2]))", ValueError, "takes no n"),
        ("nest.Create('iaf_psc_exp', positions=free([[0, 0], [3, 0]], [1, 1]))", nest.NESTError, "extent"),
        ("free(nest.random.uniform())", TypeError, "num_dimensions"),
        ("nest.GetPosition(a[[0, 1]])", nest.NESTError, "with positions"),
        ("a[:2] + a[3:]", nest.NESTError, "cannot be added"),
        ("a.V_m = distance", nest.NESTError, "only in a Connect"),
        ("a.V_m = nest.spatial.pos.z", nest.NESTError, "the z of"),
        ("nest.CreateMask('circular', {'radius': 1, 'width': 2})", nest.NESTError, "^unknown key 'width'"),
        ("nest.Connect(a, a[[0]], IN_DISC)", TypeError, "with positions"),
        ("nest.Connect(a, a, 'all_to_all', {'weight': distance})", ValueError, "not all_to_all"),
        ("nest.Connect(a, a, IN_DISC, {'delay': distance})", nest.NESTError, "a delay must be"),
        ("nest.Connect(a, a, IN_DISC, {'synapse_model': 'stdp_synapse', 'Wmax': 1})", ValueError, "no Wmax"),
        ("nest.Connect(a, a, IN_DISC | {'mask': {'circular': {'radius': 2}}})", nest.NESTError, "oversized"),
        (
            "nest.Connect(a, a, dict(IN_DISC, rule='fixed_indegree', indegree=6, allow_multapses=False))",
            nest.NESTError,
            "mask",
        ),
        (
            "m = nest.CreateMask('circular', {'radius': 1}); nest.Connect(a, a, IN_DISC | {'mask': m | m})",
            spikemux.UnsupportedError,
            "combined",
        ),
        (
            "nest.spatial_distributions.gamma(nest.random.uniform())",
            spikemux.UnsupportedError,
            "within gamma",
        ),
    ],
)
def test_a_mistake_or_a_refusal_is_named_and_leaves_nothing_behind(call, error, named):
    layer = nest.Create("iaf_psc_exp", positions=grid([4, 4], edge_wrap=True))
    with pytest.raises(error, match=named):
        exec(call, globals() | {"a": layer})
    assert (nest.network_size, nest.num_connections) == (16, 0)


@pytest.mark.parametrize(
    "mask",
    [
        DISC | {"anchor": [0.11, 0.0]},
        {"elliptical": {"major_axis": 0.7, "minor_axis": 0.3, "azimuth_angle": 40}},
        {"rectangular": {"lower_left": [-0.1, -0.2], "upper_right": [0.4, 0.1], "azimuth_angle": 25}},
    ],
)
def test_a_plot_shows_the_targets_within_the_mask_above_the_kernel(mask):
    pytest.importorskip("matplotlib").use("Agg")
    plt = pytest.importorskip("matplotlib.pyplot")
    layer = nest.Create("iaf_psc_exp", positions=grid([9, 9]))
    nest.Connect(layer, layer, IN_DISC | {"mask": mask})
    figure, middle = nest.PlotLayer(layer), nest.FindCenterElement(layer)
    nest.PlotTargets(middle, layer, fig=figure, mask=mask, probability_parameter=nest.spatial.target_pos.x)
    axes = figure.axes[0]
    nodes, targets, source = (np.array(each.get_offsets()) for each in axes.collections)
    assert source.tolist() == [nest.GetPosition(middle)]
    assert nodes[axes.patches[1].get_path().contains_points(nodes)].tolist() == targets.tolist() != []
    assert axes.images[0].get_array()[0, [0, -1]].tolist() == pytest.approx([0, 1])
    plt.close(figure)
