"""Expressions, fixed_outdegree and neurons with gaps, through all commands."""

import csv
import json
from collections import Counter

import pytest

MODEL = """
simulation = { duration_ms = 120, seed = 3 }
synapse_type = [{ name = "learning", model = "stdp_pl_synapse_hom" }]
[[population]]
name = "A"
size = 60
model = "iaf_psc_delta"
params = { I_e = "400 + exponential(100)" }
[[population]]
name = "between"
size = 10
model = "iaf_psc_exp_multisynapse"
[[population]]
name = "B"
size = 40
first_id = 101
model = "iaf_psc_exp"
params = { I_e = { expression = "400 + 50 * uniform_int(5)", draws = { stream = 4 } } }
[[stimulus]]
model = "poisson_generator"
target = "B"
rate = 900
weight = "10 ** uniform(1, 2)"
delay = "0.1 + exponential()"
[[projection]]
source = ["A", "B"]
target = [{ first = 1, last = 60, step = 2 }, "B"]
rule = "fixed_outdegree"
outdegree = 12
allow_autapses = false
weight = "conditional(source_index < 60, 0.1, -0.3)"
delay = "1 + uniform_int(3)"
[[projection]]
source = "B"
target = ["A", 101, 107, 140]
rule = "pairwise_bernoulli"
p = "exp(-abs(source_index - target_index) / 30)"
synapse_type = "learning"
weight = 0.1
delay = "1 + lognormal(0, 0.5)"
"""


@pytest.fixture
def model(lab):
    (file := lab.path / "model.toml").write_text(MODEL)
    return file


def rows_of(lab, folder, synapse_type="static_synapse"):
    return list(
        csv.DictReader(lab.call("weights", folder, "--synapse-type", synapse_type).stdout.splitlines())
    )


@pytest.mark.parametrize("weights_every", ["checkpoint", 1000])
def test_a_run_resumes_on_another_layout(lab, model, weights_every):
    saving = ("--checkpoint-every", 7, "--weights-every", weights_every)
    lab.call("run", model, "--out", "run", "--duration", 45.3, *saving, "--processes", 2, "--threads", 3)
    lab.call("resume", "run", "--duration", 120, "--processes", 3, "--threads", 1)
    assert lab.report()["spikes"] > 300
    lab.check(model=model)


def test_exported_connections_follow_the_rule_and_a_branchs_gain(lab, model):
    lab.call("run", model, "--out", "run", "--duration", 50)
    changes = ("--set=projection.0.gain=2", "--set=population.A.params.I_e=uniform(500, 600)")
    lab.call("branch", "run", "--out", "branch", "--duration", 100, *changes)
    for folder, gain in ("run", 1), ("branch", 2):
        rows = rows_of(lab, folder)
        assert Counter(int(row["source"]) for row in rows) == dict.fromkeys(
            [*range(1, 61), *range(101, 141)], 12
        )
        assert {int(row["target"]) for row in rows} == {*range(1, 61, 2), *range(101, 141)}
        assert {float(row["delay"]) for row in rows} == {1, 2, 3}
        assert {float(row["weight"]) for row in rows if int(row["target"]) <= 60} == {0.1 * gain, -0.3 * gain}


@pytest.mark.parametrize(
    "change",
    ["0.outdegree=11", "0.delay=1 + uniform_int(4)", "1.p=uniform()", "1.target=['A', 101, 108, 140]"],
)
def test_a_branch_keeps_the_wiring(lab, model, change):
    lab.call("run", model, "--out", "run", "--duration", 10)
    done = lab.call("branch", "run", "--out", "b", "--duration", 20, f"--set=projection.{change}", expect=2)
    assert f"projection {change[0]} " in done.stderr


def test_plan_and_rehearse_count_the_synapses(lab, model):
    lab.call("run", model, "--out", "run", "--duration", 0)
    synapses = len(rows_of(lab, "run")) + len(rows_of(lab, "run", "learning"))
    layout = ("--processes", 2, "--threads", 2, "--json")
    assert json.loads(lab.call("plan", model, *layout).stdout)["synapses"] == pytest.approx(
        synapses, rel=0.05
    )
    assert json.loads(lab.call("rehearse", model, *layout).stdout)["synapses"] == pytest.approx(
        synapses / 2, rel=0.4
    )


def write_streams(lab, stream):
    text = "[simulation]\nduration_ms = 1\n"
    table = "{ distribution = 'normal', mean = -70, std = 1 }"
    fourth_term = "'1e-30 * (uniform() + uniform() + uniform()) + normal(-70, 1)'"
    for name, value, own in ("A", fourth_term, 0), ("new", -70, 2), ("B", table, stream):
        text += f"[[population]]\nname = '{name}'\nsize = 5\nmodel = 'iaf_psc_exp'\nstream = {own}\n"
        text += f"params.V_m = {value}\n"
        text += f"[[recorder]]\nname = '{name}'\nmodel = 'multimeter'\ntarget = '{name}'\n"
        text += "record_from = ['V_m']\n"
    (lab.path / "streams.toml").write_text(text)


def test_a_stream_that_would_repeat_an_expressions_numbers_is_refused(lab):
    write_streams(lab, 4)
    refusal = lab.call("run", "streams.toml", "--out", "streams", expect=2).stderr
    assert "population 'B' would get the same random numbers as an expression of population 'A'" in refusal


@pytest.mark.parametrize("stream", [1, 5, 1000])
def test_an_expression_and_another_populations_stream_draw_other_numbers(lab, stream):
    write_streams(lab, stream)
    quirk = ["--set", 'simulation.quirks=["redrawn_populations"]'] if stream == 5 else []  # or it is refused
    lab.call("run", "streams.toml", "--out", "streams", *quirk)
    traces = (lab.call("traces", "streams", "--recorder", name).stdout.splitlines() for name in "AB")
    first, second = ([float(row["V_m"]) for row in csv.DictReader(lines)] for lines in traces)
    assert first != pytest.approx(second)
