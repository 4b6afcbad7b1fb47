"""Stimuli that change in every step, or with every spike."""

import json

import pytest

MODEL = """
simulation = { duration_ms = 120, seed = 3 }
population = [{ name = "E", size = 300, model = "iaf_psc_exp_multisynapse", params = { tau_syn = [1, 3] } }]
projection = [{ source = "E", target = "E", rule = "fixed_indegree", indegree = 9, receptor_type = 1 }]
[[stimulus]]
name = "wave"
model = "ac_generator"
target = "E"
offset = 200
amplitude = 150
frequency = 40
[[stimulus]]
name = "rhythm"
model = "sinusoidal_poisson_generator"
target = "E"
rate = 2000
amplitude = 3000
frequency = 25
weight = 20
receptor_type = 2
[[stimulus]]
name = "noise"
model = "ou_noise_generator"
target = "E"
std = 150
tau = 30
dt = 0.3
delay = { distribution = "uniform", min = 0.1, max = 2 }
[[stimulus]]
name = "kicks"
model = "spike_generator"
target = "E"
spike_times = [30, 80]
spike_weights = [900, -900]
receptor_type = 1
"""
CHANGES = [
    "wave.phase=90",
    "rhythm.individual_spike_trains=false",
    "noise.tau=3",
    "kicks.spike_weights=[900, 900]",
]


@pytest.fixture
def model(lab):
    (lab.path / "model.toml").write_text(MODEL)
    return lab.path / "model.toml"


def test_a_resume_and_a_branch_on_other_layouts_go_on_to_the_references_record(lab, model):
    lab.call("run", model, "--out", "run", "--duration", 45.4, "--processes", 2, "--threads", 3)
    lab.call("branch", "run", "--out", "same", "--duration", 120, "--processes", 1, "--threads", 1)
    lab.call("resume", "run", "--duration", 120, "--processes", 3, "--threads", 2)
    assert lab.report()["spikes"] > 300
    lab.check(model=model)
    lab.call("compare", "run", "same")


@pytest.mark.parametrize("change", CHANGES)
def test_a_branch_with_a_new_value_is_the_same_on_any_layout(lab, model, change):
    lab.call("run", model, "--out", "run", "--duration", 45.4)
    setting = ("--set", f"stimulus.{change}")
    lab.call("branch", "run", "--out", "whole", "--duration", 120, *setting, "--threads", 1)
    lab.call("branch", "run", "--out", "cut", "--duration", 77.7, *setting, "--processes", 3)
    lab.call("resume", "cut", "--duration", 120, "--processes", 2)
    lab.call("resume", "run", "--duration", 120)
    lab.call("compare", "whole", "cut")
    lab.call("compare", "whole", "run", expect=1)


def test_a_new_weight_for_a_spike_that_is_past_is_refused(lab, model):
    lab.call("run", model, "--out", "run", "--duration", 45.4)
    setting = ("--set", "stimulus.kicks.spike_weights=[1, -900]")
    assert "no effect" in lab.call("branch", "run", "--out", "b", "--duration", 90, *setting, expect=2).stderr


def test_plan_foresees_the_memory_of_a_rehearsal(lab, model):
    layout = ("--set", "population.E.size=8000", "--processes", 2, "--threads", 2, "--json")
    planned, rehearsed = (
        json.loads(lab.call(command, model, *layout).stdout) for command in ("plan", "rehearse")
    )
    assert planned["memory_bytes"]["neurons"] == pytest.approx(rehearsed["memory_bytes"]["neurons"], rel=0.3)
