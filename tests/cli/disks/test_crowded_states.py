"""Models whose weights crowd on one process, or whose pending input crowds before a save."""

import json

import pytest
from known_bugs import demand, open_bug

SHEET = """
simulation = { seed = 1, duration_ms = 1 }
synapse_type = [{ name = "s", model = "stdp_synapse" }]

[[population]]
name = "E"
size = 40000
model = "iaf_psc_exp"
positions = { shape = [200, 200], extent = [10, 10] }

[[population]]
name = "P"
size = 4000
model = "parrot_neuron"
positions = { x = "uniform(3.5, 3.6)", y = "uniform(3.5, 3.6)" }

[[projection]]
source = "E"
target = "E"
rule = "pairwise_bernoulli"
mask = { circular = { radius = 0.2 } }

[[projection]]
source = "P"
target = "E"
synapse_type = "s"
"""
VOLLEYS = """
simulation = { seed = 1, duration_ms = 500 }
synapse_type = [{ name = "l", model = "stdp_synapse" }]
stimulus = [{ target = "P", model = "spike_generator", spike_times = [98.0, 198.0, 298.0, 398.0, 498.0] }]
population = [
  { name = "P", size = 1000, model = "parrot_neuron" },
  { name = "E", size = 4000, model = "iaf_psc_exp" },
]

[[projection]]
source = "P"
target = "E"
rule = "fixed_indegree"
indegree = 300
weight = 0.01
delay = "uniform(1, 20)"

[[projection]]
source = "P"
target = "E"
rule = "fixed_indegree"
indegree = 10
synapse_type = "l"
"""


def largest_over_planned_checkpoint(lab, rule):
    (lab.path / "m.toml").write_text(SHEET + rule)
    options = ("--processes", 8, "--threads", 1, "--weights-every", "checkpoint")
    plan = json.loads(lab.call("plan", "m.toml", "--json", *options).stdout)
    lab.call("run", "m.toml", "--out", "run", *options)
    largest = max(file.stat().st_size for file in lab.path.glob("run/checkpoints/step*/*.state"))
    return largest / plan["checkpoint_bytes"]


@pytest.mark.parametrize(
    "rule", ['"pairwise_bernoulli"', '"fixed_outdegree"\noutdegree = 800'], ids=["p", "out"]
)
def test_the_plan_holds_the_checkpoint_of_the_patch_that_an_input_reaches(lab, rule):
    mask = "mask = { circular = { radius = 0.8 } }"
    assert 0.75 < largest_over_planned_checkpoint(lab, f"{mask}\nrule = {rule}") < 1.1


@open_bug(2972, "plan takes a moderately uneven input to be even")
def test_the_plan_holds_the_checkpoint_of_a_denser_patch(lab):
    kernel = 'p = "0.015 + 0.035 * exp(-distance**2 / (2 * 1.8**2))"'
    ratio = largest_over_planned_checkpoint(lab, f'{kernel}\nrule = "pairwise_bernoulli"')
    demand(ratio < 1.1, ratio)


@open_bug(2845, "plan takes the firing before a save to be steady")
def test_the_plan_holds_a_volley_before_each_save(lab):
    (lab.path / "m.toml").write_text(VOLLEYS)
    options = ("--checkpoint-every", 100, "--threads", 2)
    room = json.loads(lab.call("plan", "m.toml", "--json", "--rate", 10, *options).stdout)["disk_bytes"]
    run = lab.start("run", "m.toml", "--out", "run", *options, "--disk-budget", room)
    status = run.end()
    demand("by the run's budget" not in run.log, run.log)
    assert status == 0
