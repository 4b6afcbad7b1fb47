"""Needs PyNEST 3.10 on the path."""

import numpy as np
import pytest
import spikemux
from spikemux.nest_rules.nodes import neuron_recordables, node_rules
from spikemux.nest_rules.synapses import synapse_rules

nest = pytest.importorskip("nest")

OLDER_DEFAULTS = {"izhikevich": ("V_m", "U_m")} if nest.__version__.startswith("3.10") else {}


@pytest.fixture(autouse=True)
def fresh_kernel():
    nest.ResetKernel()


def nest_spikes(recorder, duration_ms):
    nest.Simulate(duration_ms + nest.max_delay)
    senders, steps = recorder.events["senders"], np.rint(recorder.events["times"] / nest.resolution)
    return sorted(
        (step, node)
        for step, node in zip(steps, senders, strict=True)
        if step * nest.resolution <= duration_ms
    )


def own_spikes(model, folder):
    spikes = spikemux.run(model, folder, processes=2, threads=2).spikes()
    assert np.array_equal(model.nest_ids[spikes.ids - 1], spikes.ids)
    return list(zip(spikes.steps, spikes.ids, strict=True))


def test_a_weight_that_just_reaches_the_threshold_fires_as_in_nest(tmp_path):
    gaps = np.arange(100, 301) / 10
    relays = nest.Create(
        "iaf_psc_delta", 201, {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": gaps.tolist()}
    )
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [1.0]}), parrot)
    nest.Connect(parrot, relays, syn_spec={"weight": gaps[:, None]})
    nest.Connect(relays, recorder)
    spikes = own_spikes(spikemux.from_nest(duration_ms=10), tmp_path / "run")
    assert len(spikes) == 201
    assert spikes == nest_spikes(recorder, 10)


def test_infinite_parameters_give_the_spikes_that_nest_gives(tmp_path):
    inf = float("inf")
    sources = nest.Create("iaf_psc_exp", 3, {"I_e": [500.0, 600.0, 700.0], "V_th": [-55.0, -55.0, inf]})
    targets = nest.Create("iaf_psc_exp", 2, {"I_e": 400.0, "tau_minus": inf})
    nest.CopyModel("stdp_pl_synapse_hom", "learning", {"tau_plus": inf, "lambda": 0.01})
    nest.Connect(sources, targets[0], syn_spec={"synapse_model": "learning", "weight": 64.0})
    tired = {"synapse_model": "tsodyks2_synapse", "weight": 4096.0, "tau_rec": inf, "tau_fac": inf, "U": 0.1}
    nest.Connect(sources, targets[1], syn_spec=tired)
    recorder = nest.Create("spike_recorder")
    nest.Connect(sources + targets, recorder)
    assert own_spikes(spikemux.from_nest(duration_ms=300), tmp_path / "run") == nest_spikes(recorder, 300)


def test_a_recorder_that_is_connected_to_nothing_records_nothing(tmp_path):
    nest.Create("iaf_psc_exp", 2, {"I_e": 900.0})
    assert own_spikes(spikemux.from_nest(duration_ms=20), tmp_path / "all")
    nest.Create("spike_recorder")
    assert own_spikes(spikemux.from_nest(duration_ms=20), tmp_path / "none") == []


def test_a_kernel_without_its_source_table_is_refused():
    nest.keep_source_table = False
    neurons = nest.Create("iaf_psc_exp", 2)
    nest.Connect(neurons, neurons)
    with pytest.raises(spikemux.UnsupportedError, match="keep_source_table"):
        spikemux.from_nest()


def test_a_kernel_whose_clock_was_set_back_is_refused():
    nest.Create("iaf_psc_exp")
    nest.Simulate(10.0)
    nest.biological_time = 0.0
    with pytest.raises(spikemux.UnsupportedError, match="simulated already"):
        spikemux.from_nest()


@pytest.mark.parametrize("threads", [1, 3])
def test_a_mixed_network_gives_the_spikes_that_nest_gives(threads, tmp_path, monkeypatch):
    monkeypatch.setattr("spikemux.nest_import.connections.CONNECTIONS_PER_QUERY", 500)
    nest.set(local_num_threads=threads, resolution=0.125)
    nest.CopyModel("iaf_psc_alpha", "fast", {"tau_m": 8.0})
    nest.CopyModel("stdp_pl_synapse_hom_hpc", "learning", {"lambda": 0.05})
    nest.CopyModel("static_synapse_hom_w", "shared", {"weight": -40.0})
    drawn = {"I_e": nest.random.uniform(380, 480), "V_m": nest.random.uniform(-70, -56)}
    recorder = nest.Create("spike_recorder")
    exp = nest.Create("iaf_psc_exp", 60, drawn)
    times = {
        "spike_times": [5.0, 20.0, 90.0],
        "spike_multiplicities": [1, 3, 2],
        "origin": 10.0,
        "stop": 50.0,
    }
    generator = nest.Create("spike_generator", params=times)
    alpha = nest.Create("fast", 40, {**drawn, "V_th": -58.0})
    delta = nest.Create("iaf_psc_delta", 20, {**drawn, "refractory_input": True})
    parrots = nest.Create("parrot_neuron", 3)

    def connect(source, target, **synapse):
        rule = {"rule": "fixed_indegree", "indegree": 10}
        nest.Connect(source, target, rule, {"delay": nest.random.uniform(1, 4), **synapse})

    connect(exp, exp + alpha, synapse_model="learning", weight=20.0)
    connect(alpha, exp, synapse_model="shared")
    connect(exp, delta, weight=nest.random.uniform_int(16) / 32)
    connect(delta, alpha, synapse_model="tsodyks2_synapse", weight=50.0, U=0.25, tau_fac=30.0)
    connect(parrots, exp, synapse_model="tsodyks2_synapse", weight=-30.0)
    nest.Connect(generator, parrots[:2])
    nest.Connect(generator, exp[10:13], syn_spec={"weight": np.array([[100.0], [200.0], [300.0]])})
    nest.Connect(exp[:50] + alpha + delta + parrots, recorder)

    model = spikemux.from_nest(tmp_path / "model.toml", duration_ms=500, populations={"A": alpha})
    assert "A" in [population["name"] for population in model.document["population"]]
    expected = nest_spikes(recorder, 500)
    assert len(expected) > 2000
    assert own_spikes(model, tmp_path / "run") == expected
    assert spikemux.compare(tmp_path / "run", spikemux.reference(tmp_path / "model.toml", tmp_path / "saved"))


def test_poisson_input_has_the_same_window_and_rate(tmp_path):
    parrots = nest.Create("parrot_neuron", 200)
    generator = nest.Create(
        "poisson_generator", params={"rate": 5000.0, "origin": 1.0, "start": 2.0, "stop": 12.0}
    )
    recorder = nest.Create("spike_recorder")
    nest.Connect(generator, parrots)
    nest.Connect(parrots, recorder)
    own = own_spikes(spikemux.from_nest(duration_ms=20), tmp_path / "run")
    expected = nest_spikes(recorder, 20)
    assert {step for step, _ in own} == {step for step, _ in expected}
    assert len(own) == pytest.approx(len(expected), rel=0.06)


def test_changing_poisson_input_has_the_same_steps_and_rates(tmp_path):
    parrots = nest.Create("parrot_neuron", 1000)
    rates = {"rate_times": [0.5, 2.0, 2.1, 4.0, 6.0], "rate_values": [4e3, 9e3, 0.0, 1e3, 7e3]}
    window = {"origin": 0.3, "start": 0.4, "stop": 7.0}
    recorder = nest.Create("spike_recorder")
    nest.Connect(nest.Create("inhomogeneous_poisson_generator", params=rates | window), parrots)
    nest.Connect(parrots, recorder)
    own = own_spikes(spikemux.from_nest(duration_ms=10), tmp_path / "run")
    counts = [np.bincount([int(step) for step, _ in spikes]) for spikes in (own, nest_spikes(recorder, 10))]
    assert (np.abs(counts[0] - counts[1]) <= 5 * np.sqrt(counts[0] + counts[1])).all()


def test_noise_has_the_same_window_and_changes_in_the_same_steps(tmp_path):
    """These neurons fire in every step with a current above 1 pA."""
    params = {"tau_m": 0.001, "C_m": 0.001, "t_ref": 0.0, "V_th": -69.0}
    neurons, recorder = nest.Create("iaf_psc_delta", 2000, params), nest.Create("spike_recorder")
    for half, start in ((neurons[:1000], 0.0), (neurons[1000:], 0.7)):
        noise = {"mean": -1.0, "std": 2.0, "dt": 0.3, "start": start, "stop": 3.0}
        nest.Connect(nest.Create("noise_generator", params=noise), half)
    nest.Connect(neurons, recorder)
    own = own_spikes(spikemux.from_nest(duration_ms=5), tmp_path / "run")
    expected = nest_spikes(recorder, 5)

    def onsets(spikes):
        return {
            (step, node > 1000) for step, node in set(spikes) - {(step + 1, node) for step, node in spikes}
        }

    assert onsets(own) == onsets(expected)
    assert own[-1][0] == expected[-1][0]
    assert len(own) == pytest.approx(len(expected), rel=0.1)


def test_currents_onto_some_neurons_give_the_spikes_that_nest_gives(tmp_path):
    models = ["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta", "iaf_cond_exp"]
    groups = {name: nest.Create(name, 12, {"I_e": nest.random.uniform(100, 300)}) for name in models}
    steps = {"amplitude_times": [0.1, 20.0, 20.1, 60.0], "amplitude_values": [300.0, 9e4, -50.0, 400.0]}
    generators = [
        nest.Create("dc_generator", params={"amplitude": 250.0}),
        nest.Create("dc_generator", params={"amplitude": 300.0, "start": 30.0, "stop": 55.5}),
        nest.Create("step_current_generator", params={**steps, "origin": 2.0, "stop": 90.0}),
    ]
    recorder = nest.Create("spike_recorder")
    for neurons in groups.values():
        nest.Connect(generators[0], neurons[:8], syn_spec={"delay": 0.1})
        nest.Connect(generators[1], neurons[::2], syn_spec={"weight": 0.7})
        nest.Connect(generators[1], neurons[::3], syn_spec={"weight": 0.7})
        nest.Connect(generators[2], neurons[3:], syn_spec={"delay": nest.random.uniform(0.1, 4)})
        nest.Connect(neurons[:11], recorder)
    model = spikemux.from_nest(duration_ms=120, populations=groups)
    assert [population["name"] for population in model.document["population"]] == models
    expected = nest_spikes(recorder, 120)
    assert len(expected) > 300
    assert own_spikes(model, tmp_path / "run") == expected


def test_what_a_run_would_refuse_is_refused():
    neurons = nest.Create("iaf_psc_exp", 2)
    nest.Connect(neurons, neurons, syn_spec={"weight": 1e60})
    with pytest.raises(spikemux.UnsupportedError, match="does not fit in float32"):
        spikemux.from_nest()


def test_all_that_cannot_be_expressed_is_named():
    neurons = nest.Create("iaf_psc_exp", 2, {"delta": [0.0, 0.5]})
    nest.Connect(nest.Create("mip_generator"), neurons)
    nest.Connect(nest.Create("noise_generator", params={"std": 2.0, "std_mod": 1.0}), neurons)
    nest.Connect(nest.Create("voltmeter", params={"offset": 0.5}), neurons)
    nest.Connect(neurons, nest.Create("iaf_psc_exp_ps"), syn_spec="jonke_synapse")
    nest.Connect(neurons, nest.Create("parrot_neuron"), syn_spec={"receptor_type": 1})
    with pytest.raises(spikemux.UnsupportedError) as refusal:
        spikemux.from_nest()
    for name in [
        "delta of iaf_psc_exp (node 2)",
        "mip_generator",
        "std_mod of noise_generator",
        "voltmeter",
        "iaf_psc_exp_ps",
        "jonke_synapse",
    ]:
        assert name in str(refusal.value)
    assert "receptor_type" in str(refusal.value)


def test_every_value_of_a_plain_node_or_synapse_has_a_rule_with_its_default():
    for name, rules in node_rules().items():
        if name == "ou_noise_generator" and name not in nest.node_models:  # It came with NEST 3.11.
            continue
        if name in ("volume_transmitter", "weight_recorder"):  # from_nest refuses them.
            continue
        status = nest.Create(name).get()
        assert list(rules.obstacles(status)) == [], name
        for key in rules.defaults().keys() - {
            "V_min",
            "file_extension",
            "precision",
            *OLDER_DEFAULTS.get(name, ()),
        }:
            assert np.array_equal(status[key], rules.defaults()[key]), (name, key)
    for name in synapse_rules().keys() & nest.synapse_models:
        assert {*synapse_rules()[name].values.obstacles(nest.GetDefaults(name))} <= {"volume_transmitter"}, (
            name
        )


def test_a_value_without_a_rule_is_refused(monkeypatch):
    monkeypatch.delitem(node_rules()["iaf_psc_exp"].harmless, "rho")
    nest.Create("iaf_psc_exp")
    with pytest.raises(spikemux.UnsupportedError, match="rho of iaf_psc_exp"):
        spikemux.from_nest()


@pytest.mark.parametrize("window", [{"start": np.inf}, {"start": 1e300}, {"stop": 1e300}, {"stop": 1e12}])
def test_extreme_windows_and_resets_give_the_spikes_that_nest_gives(window, tmp_path):
    params = {"I_e": 1e6, "tau_m": [0.01, 10.0], "V_reset": [-np.finfo(float).max, -70.0], "C_m": [1.0, 5e5]}
    neurons, recorder = nest.Create("iaf_psc_exp", 2, params), nest.Create("spike_recorder")
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 1e6, **window}), neurons)
    nest.Connect(neurons, recorder)
    model = spikemux.from_nest(duration_ms=40)
    expected = nest_spikes(recorder, 40)
    assert [node for _, node in expected].count(1) > 1
    assert own_spikes(model, tmp_path / "run") == expected


def test_one_waveform_with_many_weights_is_one_stimulus(tmp_path):
    neurons, recorder = nest.Create("iaf_psc_exp", 50), nest.Create("spike_recorder")
    times = np.arange(1, 100) * 1.0
    waveform = {"amplitude_times": times, "amplitude_values": 500 + 200 * np.sin(times / 20)}
    synapses = {"weight": nest.random.uniform(0.5, 1.5), "delay": nest.random.uniform(0.1, 3)}
    nest.Connect(nest.Create("step_current_generator", params=waveform), neurons[3::2], syn_spec=synapses)
    nest.Connect(neurons, recorder)
    model = spikemux.from_nest(duration_ms=100)
    assert len(model.document["stimulus"]) == 1
    assert own_spikes(model, tmp_path / "run") == nest_spikes(recorder, 100) != []


def test_recorders_can_be_left_out_but_not_the_past():
    nest.Connect(nest.Create("voltmeter"), nest.Create("iaf_psc_exp", 3))
    assert spikemux.from_nest(ignore_recorders=True).document["population"][0]["first_id"] == 2
    nest.Simulate(1)
    with pytest.raises(spikemux.UnsupportedError, match="simulated already"):
        spikemux.from_nest(ignore_recorders=True)


def test_no_copy_of_another_synapse_model_passes_for_a_supported_one():
    accepted = set()
    for name in nest.synapse_models:
        nest.ResetKernel()
        neurons = nest.Create("iaf_psc_alpha", 2)
        try:
            nest.CopyModel(name, "copy")
            nest.Connect(neurons[0], neurons[1], syn_spec="copy")
            spikemux.from_nest()
        except (nest.NESTError, spikemux.UnsupportedError):
            continue
        accepted.add(name.removesuffix("_hpc").removesuffix("_lbl"))
    assert accepted == {
        "static_synapse",
        "static_synapse_hom_w",
        "tsodyks_synapse",
        "tsodyks2_synapse",
        "stdp_pl_synapse_hom",
        "stdp_synapse_hom",
        "stdp_triplet_synapse",
        "vogels_sprekeler_synapse",
    }


@pytest.mark.parametrize(
    "model, twin",
    [("stdp_synapse", "stdp_nn_pre_centered_synapse"), ("stdp_nn_symm_synapse", "stdp_nn_restr_synapse")],
)
def test_twins_are_told_apart_by_name_and_their_copies_are_refused(model, twin):
    neurons = nest.Create("iaf_psc_alpha", 2)
    for name in model, twin:
        nest.Connect(neurons[0], neurons[1], syn_spec={"synapse_model": name, "Wmax": 7.0})
    made = spikemux.from_nest().document["synapse_type"]
    assert {(each["model"], each["params"]["Wmax"]) for each in made} == {(model, 7.0), (twin, 7.0)}
    nest.CopyModel(model, "copy")
    nest.Connect(neurons[0], neurons[1], syn_spec="copy")
    with pytest.raises(spikemux.UnsupportedError, match=twin):
        spikemux.from_nest()


@pytest.mark.parametrize("name", ["gap_junction_hpc", "eprop_synapse_lbl"])
def test_a_copy_may_be_named_like_a_variant_that_nest_lacks(name):
    neurons = nest.Create("iaf_psc_alpha", 2)
    nest.CopyModel("tsodyks2_synapse", name)
    nest.Connect(neurons[0], neurons[1], syn_spec=name)
    assert [each["model"] for each in spikemux.from_nest().document["synapse_type"]] == ["tsodyks2_synapse"]


def test_every_synapse_model_has_the_defaults_of_nest():
    for name, model in spikemux.program.known_models()["synapses"].items():
        assert model["parameters"] == {key: nest.GetDefaults(name)[key] for key in model["parameters"]}


def test_every_neuron_model_has_the_defaults_of_nest():
    for name, model in spikemux.program.known_models()["neurons"].items():
        in_nest = nest.GetDefaults("parrot_neuron" if name == "volume_transmitter" else name)
        assert set(neuron_recordables(name)) == set(in_nest.get("recordables", []))
        for key, default in model["parameters"].items():
            if key in (
                "I_syn_ex",
                "I_syn_in",
                *OLDER_DEFAULTS.get(name, ()),
            ):  # NEST only records the first two.
                continue
            assert np.array_equal(default, in_nest[key]) or (default is None and in_nest[key] < -1e308), (
                name,
                key,
            )


def test_ports_and_izhikevich_give_the_spikes_that_nest_gives(tmp_path):
    first = nest.Create("iaf_psc_exp_multisynapse", 6, {"tau_syn": [0.5, 3.0, 8.0], "I_e": 420.0})
    first[2].tau_syn = [1.0, 2.0, 4.0, 9.0]
    second = nest.Create("iaf_psc_alpha_multisynapse", 6, {"tau_syn": [2.0, 1.0, 0.3], "I_e": 390.0})
    third = nest.Create("izhikevich", 2, {"I_e": [5.0, 9.0], "consistent_integration": [True, False]})
    draw, ported = np.random.default_rng(1), first + second
    for synapse, lowest in ("static_synapse", -90), ("stdp_pl_synapse_hom", 1):
        weights, receptors = draw.integers(lowest, 90, (12, 14)) / 2, draw.integers(1, 4, (12, 14))
        values = {"synapse_model": synapse, "weight": weights, "receptor_type": receptors}
        nest.Connect(ported + third, ported, syn_spec=values)
    nest.Connect(ported, third, syn_spec={"weight": 0.5})
    spikes = nest.Create("spike_generator", params={"spike_times": [20.0, 90.0]})
    nest.Connect(spikes, ported, syn_spec={"weight": 300.0, "receptor_type": draw.integers(1, 4, (12, 1))})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 3.3, "start": 50.0}), ported + third)
    recorder = nest.Create("spike_recorder")
    nest.Connect(ported + third, recorder)
    model = spikemux.from_nest(duration_ms=300)
    expected = nest_spikes(recorder, 300)
    assert len(expected) > 150
    assert own_spikes(model, tmp_path / "run") == expected


def test_adapting_neurons_give_the_spikes_that_nest_gives(tmp_path):
    glif = nest.Create("glif_psc", 2, {"after_spike_currents": True})
    glif[1].set(asc_amps=[-30.0], asc_decay=[0.02], asc_r=[0.5], asc_init=[0.0], ASCurrents=[0.0])
    neurons = glif + nest.Create("aeif_cond_alpha", 2, {"w": [0.0, 90.0], "dg_ex": 50.0})
    neurons += nest.Create("iaf_cond_exp_sfa_rr", params={"g_sfa": 20.0})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 900.0}), neurons)
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    model = spikemux.from_nest(duration_ms=300)
    glif[1].ASCurrents = [3.0]
    with pytest.raises(spikemux.UnsupportedError, match="ASCurrents of glif_psc"):
        spikemux.from_nest(duration_ms=300)
    glif[1].ASCurrents = [0.0]
    expected = nest_spikes(recorder, 300)
    assert len(expected) > 80
    assert own_spikes(model, tmp_path / "run") == expected


def test_an_aeif_neuron_that_would_fire_without_end_is_refused():
    nest.Create("aeif_cond_exp", params={"Delta_T": 0.0, "V_reset": -50.0})
    with pytest.raises(spikemux.UnsupportedError, match="a V_reset that is not below V_th"):
        spikemux.from_nest(duration_ms=1)


def test_conductances_and_infinite_thresholds_give_the_spikes_that_nest_gives(tmp_path):
    neurons = nest.Create("iaf_cond_exp", 20, {"I_e": nest.random.uniform(300, 500), "E_in": -80.0})
    neurons[0].V_th = np.inf
    for weight in (4.0, -2.0):
        nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 5}, {"weight": weight})
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    model = spikemux.from_nest(duration_ms=100)
    expected = nest_spikes(recorder, 100)
    assert len(expected) > 100
    assert own_spikes(model, tmp_path / "run") == expected


def test_multimeters_give_the_samples_that_nest_gives(tmp_path):
    drawn = {"I_e": nest.random.uniform(300, 450), "E_L": nest.random.uniform(-72, -68)}
    meter = nest.Create(
        "multimeter", params={"record_from": ["V_m", "I_syn_in"], "interval": 0.3, "label": "m"}
    )
    exp, alpha, delta = (nest.Create(f"iaf_psc_{shape}", 8, drawn) for shape in ("exp", "alpha", "delta"))
    voltmeter = nest.Create("voltmeter", params={"origin": 2.0, "start": 3.0, "stop": 70.0})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 80.0, "start": 20.0}), exp + alpha + delta)
    nest.Connect(exp + delta, exp + alpha, syn_spec={"weight": -8.0, "delay": 1.5})
    nest.Connect(alpha, delta, syn_spec={"weight": 0.25})
    nest.Connect(meter, exp[2:] + alpha[:3])
    nest.Connect(voltmeter, delta)
    model = spikemux.from_nest(duration_ms=90)
    run = spikemux.run(model, tmp_path / "run", processes=2, threads=2)
    nest.Simulate(92)
    for device, names in (meter, ["m iaf_psc_exp", "m iaf_psc_alpha"]), (voltmeter, ["voltmeter 26"]):
        own = np.sort(np.concatenate([run.traces(name) for name in names]), order=["time_ms", "id"])
        events = {key: np.asarray(values) for key, values in device.events.items()}
        order = np.lexsort([events["senders"], events["times"]])[: np.sum(events["times"] < 90.01)]
        assert np.array_equal(own["id"], events["senders"][order])
        assert own["time_ms"] == pytest.approx(events["times"][order], abs=1e-9)
        for key in device.record_from:
            assert own[key] == pytest.approx(events[key][order], abs=1e-9, rel=0)


def test_waves_and_weighted_spikes_give_the_spikes_that_nest_gives(tmp_path):
    neurons, recorder = nest.Create("iaf_psc_alpha", 20), nest.Create("spike_recorder")
    wave = {
        "offset": 300.0,
        "amplitude": 400.0,
        "frequency": 35.0,
        "phase": 70.0,
        "origin": 3.0,
        "stop": 150.0,
    }
    spikes = {"spike_times": [20.0, 90.0, 170.0], "spike_weights": [900.0, -700.0, 4000.0]}
    weights = {"weight": np.linspace(0.8, 2, 20)[:, None]}
    nest.Connect(nest.Create("ac_generator", params=wave), neurons, syn_spec=weights)
    nest.Connect(nest.Create("spike_generator", params=spikes), neurons, syn_spec=weights)
    nest.Connect(neurons, recorder)
    own = own_spikes(spikemux.from_nest(duration_ms=200), tmp_path / "run")
    assert len(own) > 100
    assert own == nest_spikes(recorder, 200)


def test_a_generators_one_train_reaches_all_populations(tmp_path):
    nest.CopyModel("sinusoidal_poisson_generator", "one", {"individual_spike_trains": False, "rate": 900.0})
    first = nest.Create("parrot_neuron")
    nest.Connect(nest.Create("dc_generator"), nest.Create("iaf_psc_exp"))
    both, others = nest.Create("one", 2), nest.Create("parrot_neuron", 2)
    nest.Connect(both[0], first)
    nest.Connect(both, others, "one_to_one")
    spikes = own_spikes(spikemux.from_nest(duration_ms=50), tmp_path / "run")
    trains = [[step for step, own in spikes if own == node] for node in (first + others).tolist()]
    assert len(trains[0]) > 20
    assert trains[0] == trains[1] != trains[2]


def test_a_named_layer_keeps_its_positions_and_gives_the_spikes_of_nest(tmp_path):
    positions = nest.spatial.free(nest.random.uniform(-1, 1), extent=[2, 2], edge_wrap=True)
    layer = nest.Create("iaf_psc_delta", 40, {"I_e": 400 + 90 * nest.spatial.pos.x}, positions)
    rule = {"rule": "pairwise_bernoulli", "p": 0.5, "mask": {"circular": {"radius": 0.7}}}
    nest.Connect(layer, layer, rule, {"delay": 1 + nest.spatial.distance})
    nest.Connect(layer, recorder := nest.Create("spike_recorder"))
    model = spikemux.from_nest(duration_ms=60, populations={"layer": layer})
    kept = model.document["population"][0]["positions"]
    assert np.transpose([kept["x"], kept["y"]]).tolist() == nest.GetPosition(layer)
    assert (kept["extent"], kept["edge_wrap"]) == ([2, 2], True)
    assert own_spikes(model, tmp_path / "run") == nest_spikes(recorder, 60) != []


def test_a_lengthened_learning_delay_gives_nests_spikes_or_is_refused(tmp_path):
    neurons, recorder = nest.Create("iaf_psc_exp", 2, {"I_e": [3000.0, 600.0]}), nest.Create("spike_recorder")
    nest.Connect(*neurons, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": 50.0})
    nest.GetConnections().delay = 40.0
    nest.Connect(neurons, recorder)
    try:
        model = spikemux.from_nest(duration_ms=500)
    except spikemux.UnsupportedError as refusal:
        assert "delay" in str(refusal)
    else:
        assert own_spikes(model, tmp_path / "run") == nest_spikes(recorder, 500)


@pytest.mark.parametrize("threads, step", [(1, 0.1), (3, 1.0)])
@pytest.mark.parametrize("model", [name for name, rules in node_rules().items() if "V_m" in rules.carried])
def test_a_learning_delay_is_refused_only_beyond_its_targets_longest_in_connect(
    model, threads, step, tmp_path
):
    nest.set(local_num_threads=threads, resolution=step, data_path=str(tmp_path))
    neurons, parrot = nest.Create(model, 3, {"V_m": -40.0}), nest.Create("parrot_neuron")
    port = {"receptor_type": int("tau_syn" in node_rules()[model].carried)}
    nest.Connect(nest.Create("poisson_generator", params={"rate": 900.0}), parrot)
    nest.SetDefaults("static_synapse_hom_w", {"weight": 1e4})
    nest.Connect(neurons + parrot, neurons, syn_spec={"synapse_model": "static_synapse_hom_w"} | port)
    nest.SetDefaults("stdp_synapse", {"weight": -50.0, "Wmax": -90.0})
    for nth, name in enumerate(["stdp_synapse", "stdp_synapse_hom", "stdp_pl_synapse_hom"]):
        nest.Connect(
            neurons + parrot, neurons[nth], syn_spec={"synapse_model": name, "delay": 2.0 + nth} | port
        )
    nest.Connect(nest.Create("voltmeter", params={"record_to": "ascii"}), neurons)
    try:
        synapse = nest.GetConnections(neurons[0], neurons[1], "stdp_synapse_hom")
        for synapse.delay in 2.0, 3.0:
            spikemux.from_nest()
        synapse.delay = 3.0 + step
        with pytest.raises(spikemux.UnsupportedError, match=r"lengthened.*node 2"):
            spikemux.from_nest()
    finally:
        nest.data_path = "."
    assert (nest.biological_time, synapse.weight, list(tmp_path.iterdir())) == (0, 1, [])
