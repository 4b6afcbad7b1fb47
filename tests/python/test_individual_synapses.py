"""Synapses of one type that differ in their parameters, in model files and in scripts."""

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import assert_equals_reference, no_program_is_left, start  # noqa: F401
from spikemux.errors import InputError, UnsupportedError
from spikemux.nest import kernel, listing, packing
from spikemux.program import call

RULES = {
    "stdp_synapse": {"lambda": 0.1, "mu_plus": 0.5, "Wmax": 25.0, "tau_plus": 7.0, "Kplus": 2.0},
    "stdp_pl_synapse_hom": {"lambda": 0.0, "mu": 0.7},
    "stdp_triplet_synapse": {"Aplus": 0.2, "tau_plus_triplet": 30.0},
    "stdp_nn_pre_centered_synapse": {"alpha": 3.0, "tau_plus": 40.0},
    "vogels_sprekeler_synapse": {"eta": 0.3, "Wmax": 40.0},
    "tsodyks2_synapse": {"U": 0.1, "x": 0.4, "tau_rec": 30.0},
    "tsodyks_synapse": {"U": 0.9, "tau_fac": 50.0},
}
LAYOUTS = [
    {"threads": 1},
    {"processes": 2, "threads": 4, "workers": 2, "sharing": "by-target"},
    {"threads": 3, "sharing": "by-source"},
    {"processes": 2, "threads": 2, "sharing": "by-block"},
    {"threads": 4, "workers": 2, "compression": "off"},
]


def network(rules=RULES, duration=300):
    """Each pair has several synapses, of two projections, and some sources have no value of their own."""
    model, draw = spikemux.Model(duration, seed=5), np.random.default_rng(1)
    model.add_population("E", 600, "iaf_psc_exp", params={"I_e": spikemux.uniform(370, 500)})
    sections = model.document["synapse_values"] = []
    for rule, values in rules.items():
        params = {"Wmax": 50.0} if "vogels" in rule else None
        model.add_synapse_type(rule, rule, params=params, individual=list(values))
        for delay in (spikemux.uniform(1, 2), 4.0):
            sources = {"first": 1, "last": 40}
            model.add_projection(
                sources, "E", "fixed_indegree", indegree=15, weight=6.3, delay=delay, synapse_type=rule
            )
        block = {"source": {"first": 1, "last": 9}, "target": {"first": 2, "last": 500, "step": 3}}
        rows = np.unique(draw.integers([5, 1, 0], [30, 601, 3], (9000, 3)), axis=0)
        listed = dict(zip(("source", "target", "turn"), rows.T, strict=True))
        drawn = {key: value * draw.uniform(0.5, 1, len(rows)) for key, value in values.items()}
        sections += [{"synapse_type": rule, **block, "params": values}]
        sections += [{"synapse_type": rule, **listed, "params": drawn}]
    return model


def digests(run):
    return [run.report()[key] for key in ("record_digest", "weights_digest", "synaptic_events")]


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    folder = tmp_path_factory.mktemp("individual")
    call("reference", network().save(folder / "model.toml"), "--out", folder / "reference")
    return digests(spikemux.Run(folder / "reference"))


@pytest.mark.parametrize("number", range(len(LAYOUTS)))
def test_every_layout_and_a_resume_on_another_give_the_reference(number, expected, tmp_path):
    run = spikemux.run(network(duration=140), tmp_path / "run", progress=False, **LAYOUTS[number])
    after = {
        "processes": 1,
        "workers": LAYOUTS[number - 1]["threads"],
        "sharing": "auto",
        "compression": "auto",
    }
    run = spikemux.resume(run, duration=300, progress=False, **after | LAYOUTS[number - 1])
    assert digests(run) == expected


def test_a_request_to_replay_the_weights_does_not_lose_own_values(expected, tmp_path):
    options = {"threads": 1, "progress": False, "checkpoint_every": 20, "weights_every": 1000}
    run = spikemux.run(network(duration=140), tmp_path / "run", **options)
    assert digests(spikemux.resume(run, duration=300, progress=False)) == expected


def test_a_branch_can_begin_to_differ_from_an_origin_that_replays_its_weights(tmp_path):
    rules, reports = {"stdp_synapse": {"lambda": 0.1, "tau_plus": 7.0}}, []
    plain = network(rules, 200)
    plain.document["synapse_values"], plain.document["synapse_type"][0]["individual"] = [], None
    file = network(rules, 300).save(tmp_path / "new.toml")
    for every in ("checkpoint", 1000):
        options = {"threads": 1, "progress": False, "weights_every": every}
        origin = spikemux.run(plain, tmp_path / f"origin-{every}", checkpoint_every=20, **options)
        reports.append(digests(spikemux.branch(origin, tmp_path / f"branch-{every}", model=file, **options)))
    assert reports[0] == reports[1]
    assert reports[0] != digests(spikemux.branch(origin, tmp_path / "same", duration=300, **options))


def test_a_silent_type_branches_from_a_brief_checkpoint_with_its_spikes_in_flight(tmp_path):
    model = network({"stdp_synapse": {}})
    model.document["synapse_values"] = []
    model.document["synapse_type"][0] |= {"individual": None, "silent": True}
    options = {"threads": 1, "progress": False}
    origin = spikemux.run(model, tmp_path / "origin", checkpoint_every=20, weights_every=1000, **options)
    branch = spikemux.branch(origin, tmp_path / "branch", duration=400, **options)
    assert digests(branch)[:2] == digests(spikemux.resume(origin, duration=400, **options))[:2]


@pytest.mark.parametrize("rule", ["stdp_synapse", "stdp_triplet_synapse", "vogels_sprekeler_synapse"])
def test_an_own_kplus_pairs_with_the_spikes_long_before_its_sources_first(rule, tmp_path):
    def weights_digest(name, keys, sections):
        model = spikemux.Model(600)
        model.add_population("E", 2, "iaf_psc_exp", params={"I_e": 900})
        model.add_population("P", 1, "parrot_neuron")
        model.add_stimulus("spike_generator", "P", spike_times=[500.0])
        model.add_synapse_type("own", rule, **keys)
        model.add_projection("P", "E", "all_to_all", weight=0.5, delay=1.0, synapse_type="own")
        model.document["synapse_values"] = sections
        run = spikemux.run(model, tmp_path / name, threads=1, checkpoint_every=100, progress=False)
        return run.report()["weights_digest"]

    params = {"params": {"Kplus": 2.0}}
    own = weights_digest("own", {"individual": ["Kplus"]}, [{"synapse_type": "own", **params}])
    assert own == weights_digest("common", params, [])


def test_values_for_all_synapses_equal_those_of_the_type(tmp_path):
    own, common = network(), network()
    own.document["synapse_values"] = [{"synapse_type": rule, "params": each} for rule, each in RULES.items()]
    common.document["synapse_values"] = []
    for section in common.document["synapse_type"]:
        section |= {"individual": None, "params": (section["params"] or {}) | RULES[section["name"]]}
    first, second = (
        digests(spikemux.run(model, tmp_path / name, threads=1, progress=False))
        for name, model in (("own", own), ("common", common))
    )
    assert first == second


@pytest.mark.parametrize(
    ("of_type", "of_values", "message"),
    [
        ({"individual": ["lamda"]}, {}, "unknown parameter"),
        ({"individual": ["alpha"]}, {}, "must list lambda as individual"),
        ({"schedule": [{"start": 5, "params": {"lambda": 0}}]}, {}, "cannot be individual"),
        ({"normalization": {"interval": 5, "mean": 6}}, {}, "one Wmax"),
        ({}, {"params": {"Wmax": -1}}, "sign"),
        ({}, {"params": {"tau_plus": 0}}, "above 0"),
        ({}, {"source": [2, 1], "target": [1, 1], "params": {"Wmax": [1, 2]}}, "must be sorted"),
        ({}, {"source": [1, 2], "target": [1, 1], "params": {"Wmax": [1]}}, "one for each listed"),
        ({}, {"source": [1, 2], "target": [1], "params": {"Wmax": [1, 2]}}, "one entry for each"),
        ({}, {"source": 601}, "601"),
        ({}, {"source": [0], "target": [1], "turn": [0]}, "source has 0"),
        ({}, {"source": [1], "target": [1], "turn": [0.5]}, "whole numbers"),
        *(
            ({}, {"source": [1], "target": [1], "params": {"Wmax": f"packed:{text}"}}, "in base64")
            for text in ("", "3:AAAA", "8:AAAA", "1:A.==", "8:AAAAAAAA+H8=", "1:" + "A" * 2000 + "!")
        ),
    ],
)
def test_bad_values_are_refused(of_type, of_values, message):
    model = network({"stdp_synapse": RULES["stdp_synapse"]})
    model.document["synapse_type"][0] |= of_type
    model.document["synapse_values"] = [model.document["synapse_values"][0] | of_values]
    with pytest.raises(InputError, match=message):
        spikemux.plan(model)


def test_packed_arrays_mean_the_same_and_other_text_stays_text(tmp_path):
    def digest(model, name):
        model.document["population"][0]["name"] = name
        for projection in model.document["projection"]:
            projection["target"] = name
        run = spikemux.run(model, tmp_path / str(len(name)), threads=1, progress=False)
        assert [each.name for each in run.spikes().populations] == [name]
        return digests(run)

    plain, packed = network(duration=50), network(duration=50)
    for section in packed.document["synapse_values"][1::2]:
        section |= {key: packing.packed(section[key]) for key in ("source", "target", "turn")}
        section["params"] = {key: packing.packed(each) for key, each in section["params"].items()}
    assert digest(plain, "E") == digest(packed, "EE") == digest(packed, "packed: 0")


def script(model, out=None, size=30, **options):
    start(out, **options)
    neurons = nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(400, 900, size)})
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    for _ in range(2):
        rule = {"rule": "fixed_indegree", "indegree": 12}
        nest.Connect(neurons, neurons, rule, {"synapse_model": model, "weight": 9.0})
    return neurons, recorder


@pytest.mark.parametrize(("model", "key"), [("stdp_synapse", "Wmax"), ("tsodyks2_synapse", "tau_rec")])
def test_a_branch_of_a_kept_run_goes_on_as_the_script_would(model, key, tmp_path):
    def play(out, last):
        neurons, recorder = script(model, out)
        for step, ends in enumerate([{"source": neurons[:9]}, {}, {"target": neurons[5:20]}]):
            nest.Simulate(40)
            synapses = nest.GetConnections(**ends, synapse_model=model)
            synapses.set({key: (np.add(synapses.source, synapses.target) * (3 - step)).tolist()})
        nest.Simulate(last)
        return recorder.events["times"]

    times = play(None, 140)
    play(tmp_path, 40)
    nest.ResetKernel()
    assert_equals_reference(tmp_path / "run-1")
    branch = spikemux.branch(tmp_path / "run-1", tmp_path / "branch", duration=260, progress=False)
    own = branch.spikes().times_ms
    np.testing.assert_allclose(np.sort(own[own > 160]), np.sort(times[times > 160]))


def test_a_branch_keeps_what_own_traces_rest_on(tmp_path):
    rules = {"tsodyks2_synapse": RULES["tsodyks2_synapse"], "stdp_synapse": {"tau_plus": 1.0}}
    model = network(rules, 600)
    origin = spikemux.run(model, tmp_path / "origin", threads=1, progress=False)

    def refusal(change):
        changed = network(rules, 700)
        change(changed.document)
        with pytest.raises(InputError) as caught:
            spikemux.branch(origin, tmp_path / "branch", model=changed.save(tmp_path / "new.toml"))
        return str(caught.value)

    def drop_all(document):
        document["synapse_type"][1]["individual"] = None
        del document["synapse_values"][2:]

    assert "must keep tau_plus individual" in refusal(drop_all)
    assert "initial values" in refusal(lambda document: document["synapse_values"].pop(0))
    assert "forgotten" in refusal(
        lambda document: document["synapse_values"][2].update(params={"tau_plus": 99})
    )


def test_blocks_and_whole_types_are_set_without_a_list_and_one_value_makes_a_type_fast_again(monkeypatch):
    neurons, _ = script("tsodyks2_synapse")
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 40}, "stdp_synapse")
    nest.Simulate(10)

    def sent():
        nest.Simulate(10)
        document = kernel.current()._live._latest
        return [each["individual"] for each in document["synapse_type"]], len(document["synapse_values"])

    monkeypatch.setattr(listing, "MOST_LISTED", 10)
    nest.GetConnections(synapse_model="tsodyks2_synapse").set(U=0.2)
    nest.GetConnections(neurons[:9], synapse_model="stdp_synapse").set({"lambda": 0.01})  # As it is.
    assert sent() == ([None, None], 0)
    for sources in (neurons[:9], neurons[11]):
        nest.GetConnections(sources, synapse_model="stdp_synapse").set({"lambda": 0.0})
    assert sent() == ([None, ["lambda"]], 2)
    nest.GetConnections(synapse_model="stdp_synapse").set({"lambda": 0.0})
    assert sent() == ([None, None], 0)
    nest.GetConnections(target=neurons[:9], synapse_model="tsodyks2_synapse").set(U=0.4)
    assert sent() == ([["U"], None], 2)


def test_a_list_gives_each_connect_between_the_same_neurons_its_own_value():
    start()
    parrot, neuron = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [11.0, 15.0]}), parrot)
    for delay in (1.0, 2.0, 3.0):
        nest.Connect(parrot, neuron, syn_spec={"synapse_model": "tsodyks2_synapse", "delay": delay})
    nest.Simulate(10)
    synapses = nest.GetConnections(parrot)
    synapses.U = [delay / 10 for delay in synapses.delay]
    nest.Simulate(10)
    assert synapses.u == synapses.U == [0.1, 0.2, 0.3]  # Without facilitation, u is the U that was used.


def test_ten_thousand_drawn_values_and_as_many_connects_share_one_type():
    start()
    parrot, neurons = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp", 10_000)
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [1.0, 5.0]}), parrot)
    synapse = {"synapse_model": "tsodyks2_synapse", "tau_fac": 0.0}
    nest.Connect(parrot, neurons, syn_spec=synapse | {"U": nest.random.uniform(0.1, 0.9)})
    for nth in range(100):
        nest.Connect(parrot, neurons[nth], syn_spec=synapse | {"U": nth / 100})
    nest.Simulate(10)
    synapses = nest.GetConnections(parrot)
    assert len(set(synapses.U)) == 10_100
    assert synapses.u == synapses.U
    np.testing.assert_allclose(synapses.x, 1 - 0.5 * np.exp(-4 / 800))


@pytest.mark.parametrize(
    ("values", "message"),
    [({"Wmax": -5.0}, "another sign"), ({"Kplus": 1.0}, "a new Kplus"), ({"alpha": np.nan}, "nan")],
)
def test_a_refused_call_sets_nothing(values, message):
    neurons, _ = script("stdp_synapse")
    nest.Simulate(10)
    synapses = nest.GetConnections(neurons[:3], neurons)
    before = synapses.get()
    with pytest.raises(UnsupportedError, match=message):
        synapses.set({"lambda": 0.5, "weight": 1.0} | values)
    assert synapses.get() == before


def test_what_a_frozen_neuron_cannot_do_is_refused():
    neurons, _ = script("stdp_synapse")
    neurons[:2].frozen = True
    nest.Simulate(10)
    with pytest.raises(UnsupportedError, match="thawing"):
        neurons.frozen = False
    nest.Connect(nest.Create("voltmeter"), neurons[1:3])
    with pytest.raises(UnsupportedError, match="multimeter on a frozen neuron"):
        nest.Simulate(10)


@pytest.mark.parametrize("is_direct", [False, True])
def test_port_1_of_a_neuron_gets_its_spikes_although_the_connect_begins_with_a_parrot(is_direct):
    start()
    source = generator = nest.Create("spike_generator", params={"spike_times": [1.0]})
    if not is_direct:
        nest.Connect(generator, source := nest.Create("parrot_neuron"))
    parrot, neurons = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp_multisynapse", 2)
    nest.Connect(source, parrot + neurons[0], syn_spec={"receptor_type": [[0], [1]]})
    nest.Connect(source, neurons[1], syn_spec={"receptor_type": 1})
    nest.Simulate(8)
    assert neurons.V_m[0] == neurons.V_m[1] > -70


@pytest.mark.parametrize(
    "ends", [{}, {"source": [1, 1], "target": [2, 2], "turn": [0, 1]}], ids=["all", "listed"]
)
@pytest.mark.parametrize(("port", "expected"), [({}, [1, 2, 3, 4]), ({"receptor_type": 2}, [3, 4, 4, 8])])
def test_values_without_a_receptor_type_reach_every_port(tmp_path, ends, port, expected):
    model = spikemux.Model(20)
    model.add_population("A", 1, "parrot_neuron")
    model.add_population("M", 1, "iaf_psc_exp_multisynapse", params={"tau_syn": [2.0, 5.0]})
    model.add_stimulus("spike_generator", "A", spike_times=[5.0])
    model.add_synapse_type("t", "tsodyks2_synapse", params={"u": 1.0}, individual=["u"])
    for weight, receptor in ((4, 1), (12, 2), (8, 1), (16, 2)):
        model.add_projection("A", "M", "all_to_all", weight=weight, synapse_type="t", receptor_type=receptor)
    model.add_recorder("w", "weight_recorder", None, synapse_type="t")
    model.document["synapse_values"] = [{"synapse_type": "t", **ends, **port, "params": {"u": 0.25}}]
    file = model.save(tmp_path / "model.toml")
    for command in ("run", "reference"):
        call(command, file, "--out", tmp_path / command)
        rows = call("traces", tmp_path / command, "--recorder", "w").splitlines()[1:]
        assert [float(row.split(",")[-1]) for row in rows] == expected
