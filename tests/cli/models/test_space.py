"""Positions, masks and kernels, through all commands."""

import csv
import json
import math
from collections import Counter

import pytest

MODEL = """
simulation = { duration_ms = 120, seed = 3 }
synapse_type = [{ name = "learning", model = "stdp_pl_synapse_hom" }]
[[population]]
name = "E"
size = 200
model = "iaf_psc_exp"
positions = { x = "uniform(-1, 1)", y = "uniform(-1, 1)", extent = [2, 2], edge_wrap = true }
params = { I_e = "450 + 50 * x + uniform(0, 50)" }
[[population]]
name = "I"
size = 36
first_id = 3001
model = "iaf_psc_exp"
positions = { shape = [6, 6], extent = [2, 2], edge_wrap = true }
params = { I_e = 380 }
[[projection]]
source = "E"
target = "E"
rule = "pairwise_bernoulli"
p = "0.8 * exp(-distance / 0.3)"
mask = { circular = { radius = 0.7 } }
synapse_type = "learning"
weight = 10
delay = "0.5 + distance / 0.3"
[[projection]]
source = "E"
target = "I"
rule = "fixed_outdegree"
outdegree = 4
mask = { grid = { shape = [3, 3] }, anchor = [1, 1] }
synapse_type = "learning"
weight = "20 - 5 * distance"
[[projection]]
source = "I"
target = "E"
rule = "fixed_indegree"
indegree = 5
p = "exp(-distance ** 2)"
weight = "-20 + displacement_x"
delay = "1 + 2 * distance"
"""


@pytest.fixture
def model(lab):
    (file := lab.path / "model.toml").write_text(MODEL)
    return file


def table(lab, *command):
    return list(csv.DictReader(lab.call(*command).stdout.splitlines()))


@pytest.mark.parametrize("weights_every", ["checkpoint", 1000])
def test_a_run_resumes_on_another_layout(lab, model, weights_every):
    saving = ("--checkpoint-every", 7, "--weights-every", weights_every)
    lab.call("run", model, "--out", "run", "--duration", 45.3, *saving, "--processes", 2, "--threads", 3)
    lab.call("resume", "run", "--duration", 120, "--processes", 3, "--threads", 1)
    assert lab.report()["spikes"] > 300
    lab.check(model=model)
    lab.call("verify", "run")


def test_exported_connections_fit_the_printed_positions(lab, model):
    lab.call("run", model, "--out", "run", "--duration", 5, "--seed", 8)
    lab.call("branch", "run", "--out", "branch", "--duration", 10, "--set=population.E.params.I_e=400 * y")
    places = {row["id"]: row for row in table(lab, "positions", "run/model/model.toml")}
    assert list(map(int, places)) == [*range(1, 201), *range(3001, 3037)]
    rows = table(lab, "weights", "branch", "--synapse-type", "static_synapse")
    assert Counter(int(row["target"]) for row in rows) == dict.fromkeys(range(1, 201), 5)
    for row in rows:
        source, target = places[row["source"]], places[row["target"]]
        x, y = (math.remainder(float(target[axis]) - float(source[axis]), 2) for axis in "xy")
        assert float(row["weight"]) == pytest.approx(-20 + x)
        assert float(row["delay"]) == round(1 + 2 * math.hypot(x, y), 1)


def test_positions_names_an_unknown_population(lab, model):
    assert len(table(lab, "positions", model, "--population", "I")) == 36
    assert "'X'" in lab.call("positions", model, "--population", "X", expect=2).stderr


@pytest.mark.parametrize(
    "change, cause",
    [
        ("population.E.positions.x=uniform(-1, 0.9)", "differs in its positions"),
        ("projection.0.mask.circular.radius=0.6", "differs in its mask"),
        ("projection.2.p=exp(-distance)", "projection 2 "),
    ],
)
def test_a_branch_keeps_the_wiring(lab, model, change, cause):
    lab.call("run", model, "--out", "run", "--duration", 10)
    assert (
        cause in lab.call("branch", "run", "--out", "b", "--duration", 20, f"--set={change}", expect=2).stderr
    )


def test_too_few_targets_stop_a_run_as_bad_input(lab, model):
    changes = ("--set=projection.1.outdegree=20", "--set=projection.1.allow_multapses=false")
    done = lab.call("run", model, "--out", "run", "--processes", 2, "--threads", 2, *changes, expect=2)
    assert "leave it 9 targets" in done.stderr


def test_plan_and_rehearse_count_the_synapses(lab, model):
    synapses = json.loads(lab.call("census", model).stdout)["connections"]
    layout = ("--processes", 2, "--threads", 2, "--json")
    assert json.loads(lab.call("plan", model, *layout).stdout)["synapses"] == pytest.approx(
        synapses, rel=0.05
    )
    assert json.loads(lab.call("rehearse", model, *layout).stdout)["synapses"] == pytest.approx(
        synapses / 2, rel=0.3
    )
    outline = json.loads(lab.call("census", model, "--outline").stdout)
    assert outline == {"connections": pytest.approx(synapses, rel=0.05), "delay_steps": [5, 38]}


def test_processes_with_patches_hear_less_and_hand_on_their_state(lab, model):
    text = MODEL.replace("size = 200", "size = 1200").replace("radius = 0.7", "radius = 0.12")
    model.write_text("[[projection]]".join(text.split("[[projection]]")[:2]))
    saving = ("--checkpoint-every", 7, "--weights-every", 1000)
    lab.call("run", model, "--out", "origin", "--duration", 45.3, *saving, "--processes", 4, "--threads", 2)
    lab.call("branch", "origin", "--out", "run", "--duration", 80, "--processes", 5, "--threads", 1)
    lab.call("resume", "run", "--duration", 120, "--processes", 4, "--shares", "1,2,1,3")
    lab.check(model=model)
    rehearsed = json.loads(lab.call("rehearse", model, "--processes", 4, "--threads", 1, "--json").stdout)
    assert sum(rehearsed["sources"][kind] for kind in ("plain", "sparse", "dense")) < 1200 / 2
