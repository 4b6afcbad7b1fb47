"""Neurons with receptor ports. Their twin is the plain model whose two time constants the ports repeat."""

import csv
import json

import pytest

LAYOUTS = [
    ("--processes", 1, "--threads", 1),
    ("--processes", 2, "--threads", 3, "--sharing", "by-source"),
    ("--processes", 3, "--threads", 2, "--compression", "off"),
]
# Each has its receptor_type, synapse type and weight. One type and source reach several ports, in no order.
STATIC = [(4, "static_synapse", 40), (1, "static_synapse", -70), (3, "static_synapse", 25)]
PLASTIC = [(4, "learning", 30), (3, "learning", 50), (4, "learning", 9), (3, "tired", 80), (1, "tired", -90)]


def write_model(lab, neuron, projections):
    has_ports = neuron.endswith("multisynapse")
    taus = "tau_syn = [5, 0.3, 1.5, 1.5]" if has_ports else "tau_syn_in = 5, tau_syn_ex = 1.5"
    text = f"""
        simulation = {{ duration_ms = 120, seed = 3 }}
        synapse_type = [{{ name = "learning", model = "stdp_pl_synapse_hom", params = {{ lambda = 0.3 }} }},
                        {{ name = "tired", model = "tsodyks2_synapse", params = {{ tau_rec = 30 }} }}]
        [[population]]
        name = "plain"
        size = 21
        model = "iaf_psc_delta"
        params = {{ I_e = {{ distribution = "uniform", min = 400, max = 900 }} }}
        [[population]]
        name = "twin"
        size = 45
        model = "{neuron}"
        params = {{ {taus}, I_e = {{ distribution = "uniform", min = 400, max = 700 }} }}
        [[stimulus]]
        model = "poisson_generator"
        target = "twin"
        rate = 900
        weight = 20
        receptor_type = {3 * has_ports}
        [[recorder]]
        name = "V"
        model = "multimeter"
        target = "twin"
        record_from = ["V_m", "{"I_syn_1" if has_ports else "I_syn_in"}"]
        [[recorder]]
        name = "w"
        model = "weight_sampler"
        target = "twin"
        synapse_type = "learning"
        interval = 40
        """
    for receptor, synapse_type, weight in projections:
        text += f"""
            [[projection]]
            source = {{ first = 12, last = 30 }}
            target = "twin"
            rule = "fixed_indegree"
            indegree = 6
            synapse_type = "{synapse_type}"
            receptor_type = {receptor * has_ports}
            weight = {{ distribution = "uniform", min = 0.5, max = 1.5, scale = {weight} }}
            delay = {{ distribution = "uniform", min = 0.5, max = 9 }}
            """
    (lab.path / f"{neuron}.toml").write_text(text)
    return lab.path / f"{neuron}.toml"


def table_of(done):
    return list(csv.DictReader(done.stdout.splitlines()))


def assert_like_its_twin(lab, folder, twins):
    assert lab.report(folder)["spikes"] > 100
    assert lab.call("spikes", folder).stdout == lab.call("spikes", twins).stdout
    samples, weights = ("--recorder", "w"), ("--synapse-type", "learning")
    assert lab.call("traces", folder, *samples).stdout == lab.call("traces", twins, *samples).stdout
    own, other = (table_of(lab.call("weights", each, *weights)) for each in (folder, twins))
    assert [{key: row[key] for key in other[0]} for row in own] == other
    own, other = (
        [
            float(x)
            for row in lab.call("traces", each, "--recorder", "V").stdout.split()[1:]
            for x in row.split(",")
        ]
        for each in (folder, twins)
    )
    assert own == pytest.approx(other, abs=1e-9)


@pytest.mark.parametrize("plain", ["iaf_psc_exp", "iaf_psc_alpha"])
@pytest.mark.parametrize(
    ("projections", "weights_every"),
    [(STATIC, 1000), (STATIC + PLASTIC, "checkpoint"), (STATIC + PLASTIC, 30)],
)
def test_ports_give_their_twins_record_through_resumes_and_branches(lab, plain, projections, weights_every):
    ported = f"{plain}_multisynapse"
    for neuron in plain, ported:
        model = write_model(lab, neuron, projections)
        saving = ("--checkpoint-every", 7, "--weights-every", weights_every)
        lab.call("run", model, "--out", neuron, "--audit", "--duration", 45.3, *saving, *LAYOUTS[1])
        lab.call("resume", neuron, "--duration", 70, *LAYOUTS[2])
        gains = [f"--set=projection.{at}.gain={0.7 + at / 5}" for at in range(min(5, len(projections)))]
        tau = "tau_syn=[8, 0.3, 1.5, 1.5]" if neuron == ported else "tau_syn_in=8"
        changes = [*gains, f"--set=population.twin.params.{tau}"]
        # It stops while the origin's input is still on its way.
        lab.call("branch", neuron, "--out", f"{neuron}+", "--duration", 72.1, *changes, *LAYOUTS[1])
        lab.call("resume", f"{neuron}+", "--duration", 120, *LAYOUTS[0])
        lab.call("resume", neuron, "--duration", 120, *LAYOUTS[0])
    lab.check(ported, model=model)
    assert_like_its_twin(lab, ported, plain)
    assert_like_its_twin(lab, f"{ported}+", f"{plain}+")
    lab.call("compare", ported, f"{ported}+", expect=1)


def test_exported_weights_name_their_port(lab):
    model = write_model(lab, "iaf_psc_exp_multisynapse", STATIC)
    lab.call("run", model, "--out", "run", "--duration", 0)
    rows = table_of(lab.call("weights", "run", "--synapse-type", "static_synapse"))
    assert len(rows) == 3 * 45 * 6
    scales = {str(receptor): weight for receptor, _, weight in STATIC}
    assert all(0.5 <= float(row["weight"]) / scales[row["receptor_type"]] <= 1.5 for row in rows)
    lab.call("weights", "run", "--synapse-type", "static_synapse", "--output", "all.csv")
    with model.open("a") as file:
        file.write("[[projection]]\nrule = 'from_file'\nfile = 'all.csv'\nreceptor_type = 4")
    assert "give each a file and a projection of its own" in lab.call("plan", model, expect=2).stderr


def test_a_branch_keeps_the_ports_of_its_origin(lab):
    model = write_model(lab, "iaf_psc_exp_multisynapse", STATIC)
    lab.call("run", model, "--out", "run", "--duration", 10)
    for change, cause in [
        ("population.twin.params.tau_syn=[1, 2, 3, 4, 5]", "a number of ports of 5 instead of 4"),
        ("projection.0.receptor_type=2", "receptor_type 2 instead of 4"),
    ]:
        assert (
            cause
            in lab.call("branch", "run", "--out", "b", "--duration", 20, "--set", change, expect=2).stderr
        )


def test_plan_and_rehearse_count_the_ports(lab):
    plain, ported = (
        write_model(lab, name, STATIC + PLASTIC) for name in ("iaf_psc_exp", "iaf_psc_exp_multisynapse")
    )
    layout = ("--set", "population.twin.size=4000", "--processes", 2, "--threads", 2, "--json")
    few, many = (json.loads(lab.call("plan", model, *layout).stdout) for model in (plain, ported))
    assert many["checkpoint_bytes"] > few["checkpoint_bytes"]
    own, twins = (json.loads(lab.call("rehearse", model, *layout).stdout) for model in (ported, plain))
    assert own["rehearsal"]["rates_hz"] == pytest.approx(twins["rehearsal"]["rates_hz"], rel=0.05)
    assert many["memory_bytes"]["neurons"] == pytest.approx(own["memory_bytes"]["neurons"], rel=0.5)
