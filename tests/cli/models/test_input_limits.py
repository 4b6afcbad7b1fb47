"""Very many tiny deliveries to one neuron in one step."""

import shutil
from array import array

import pytest
from lab import ROOT

MODEL = """
simulation.duration_ms = 12
synapse_type = [{{ name = "weak", model = "tsodyks2_synapse", params = {{ U = 1e-7, u = 1e-7 }} }},
                {{ name = "plain", model = "static_synapse" }}]
population = [{{ name = "P", size = 1, model = "parrot_neuron" }},
              {{ name = "E", size = 2, model = "{neuron}" }}]
stimulus = [{{ model = "poisson_generator", target = "P", rate = 1e10, stop = 0.1 }}]
recorder = [{{ name = "R", model = "multimeter", target = "E", record_from = ["{sampled}"], interval = 0.1 }}]
projection = [
  {{ source = "P", target = "E", rule = "all_to_all", synapse_type = "{kind}", weight = {w}, delay = 10 }},
  {{ source = "E", target = "E", rule = "all_to_all", synapse_type = "plain", weight = 1e3, delay = 1 }},
  {{ source = "E", target = "E", rule = "all_to_all", synapse_type = "plain", weight = 1.3e-12, delay = 1 }},
]
"""
TINY = 1.2345e-7
CASES = {
    "plastic": {"neuron": "iaf_psc_exp", "sampled": "I_syn_ex", "kind": "weak", "w": 1.2345},
    "static": {"neuron": "iaf_psc_exp", "sampled": "I_syn_ex", "kind": "plain", "w": TINY},
    "jumps": {"neuron": "iaf_psc_delta", "sampled": "V_m", "kind": "plain", "w": TINY},
}


@pytest.mark.parametrize("case", CASES)
def test_tiny_deliveries_are_summed_however_many_come(lab, case):
    (lab.path / "burst.toml").write_text(MODEL.format(**CASES[case]))
    lab.call("run", "burst.toml", "--out", "run", "--threads", 1)
    lines = lab.call("traces", "run", "--recorder", "R").stdout.splitlines()
    values = [float(line.split(",")[-1]) for line in lines[1:]]
    expected = lab.report()["spikes"] * TINY
    assert max(values) - values[0] == pytest.approx(expected, rel=0.1 if case == "plastic" else 1e-6)

    lab.call("reference", "burst.toml", "--out", "reference")
    lab.call("compare", "run", "reference")
    lab.call("run", "burst.toml", "--out", "resumed", "--threads", 1, "--duration", 5)
    lab.call("resume", "resumed", "--threads", 2, "--duration", 12)
    lab.call("compare", "run", "resumed")


@pytest.mark.parametrize("sharing", ["by-target", "by-source"])
@pytest.mark.parametrize(
    "command", [("resume", "run"), ("branch", "run", "--out", "branch")], ids=["resume", "branch"]
)
def test_a_sum_that_was_saved_inexactly_stops_the_run_on_any_layout(lab, command, sharing):
    shutil.copytree(ROOT / "tests/data/release-0.5.0/overfull", lab.path / "run")
    layout = ("--threads", 2, "--workers", 2, "--sharing", sharing)
    assert "summed exactly" in lab.call(*command, "--duration", 8, *layout, expect=2).stderr


GROWING = """
simulation.duration_ms = 40
synapse_type = [
  {{ name = "L", model = "stdp_synapse", params = {{ Wmax = {bound}, lambda = 0.3, alpha = 0 }} }},
]
population = [{{ name = "P", size = 2000, model = "parrot_neuron" }},
              {{ name = "E", size = 1, model = "{neuron}", params.I_e = 5000 }},
              {{ name = "Q", size = 1, model = "parrot_neuron" }}]
stimulus = [{{ model = "spike_generator", target = "P", spike_times = [8, 18, 28] }}]
projection = [{{ source = "P", target = "E", rule = "all_to_all", synapse_type = "L", delay = 3 }},
              {{ source = "E", target = "Q", rule = "all_to_all" }}]
"""


@pytest.mark.parametrize(
    "neuron, bound", [("iaf_psc_exp", 1e5), ("iaf_psc_delta", 1e9), ("iaf_psc_exp", 1e30)]
)
def test_the_sums_have_room_for_weights_that_learn_up_to_their_bound(lab, neuron, bound):
    (lab.path / "m.toml").write_text(GROWING.format(neuron=neuron, bound=bound))
    lab.call("run", "m.toml", "--out", "run", "--threads", 1, "--duration", 20)
    lab.call("resume", "run", "--processes", 2, "--duration", 40)
    lab.check(model="m.toml")
    sent, relayed = (
        lab.call("spikes", "run", "--population", name, "--to", end).stdout
        for name, end in (("E", 39), ("Q", 40))
    )
    assert sent.count("\n") == relayed.count("\n") > 0


@pytest.mark.parametrize("stop", [None, 19, 29], ids=["at once", "saved before", "saved on its way"])
def test_the_sums_have_room_for_weights_that_learn_without_a_bound(lab, stop):
    text = GROWING.format(neuron="iaf_psc_exp", bound=1).replace("stdp_synapse", "stdp_pl_synapse_hom")
    text += 'recorder = [{ name = "R", model = "multimeter", target = "E", record_from = ["I_syn_ex"] }]'
    (lab.path / "m.toml").write_text(text.replace("Wmax = 1, lambda = 0.3", "lambda = 100"))
    done = lab.call("run", "m.toml", "--out", "run", "--processes", 3, "--duration", stop or 40)
    assert ("more room for learned weights" in done.stderr) == (stop != 19)
    if stop:  # The last spikes are on their way, so the gain changes nothing.
        gain = ("--set", "projection.0.gain=2") if stop == 29 else ()
        lab.call("branch", "run", "--out", "branch", "--duration", 40, *gain)
        lab.call("resume", "run", "--processes", 1, "--duration", 40)
        lab.call("compare", "run", "branch")
    lab.check(model="m.toml")
    lab.call("verify", "run")


def test_sums_that_were_saved_without_that_room_go_on_alike(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.7.1/far-bound", lab.path / "run")
    lab.call("branch", "run", "--out", "branch", "--duration", 60)
    lab.call("resume", "run", "--duration", 60)
    for folder in "run", "branch":
        assert lab.report(folder)["sample_digest"] == "4ea9c24e94188f25"  # as in that release


@pytest.mark.parametrize("gain", [None, 1, 2])
def test_more_room_does_not_hide_that_an_earlier_release_saved_a_rounded_sum(lab, gain):
    shutil.copytree(ROOT / "tests/data/branches-0.7.1/overflowed", lab.path / "run")
    branch = ("branch", "run", "--out", "branch", "--set", f"projection.0.gain={gain}")
    done = lab.call(*(branch if gain else ("resume", "run")), "--duration", 40, expect=2)
    assert "summed exactly" in done.stderr


@pytest.mark.parametrize("name", ["overflowed-script", "overflowed-0.4.0"])
@pytest.mark.parametrize("gain", [None, 1, 2])
def test_a_rounded_sum_from_another_grid_stops_a_run_too(lab, name, gain):
    shutil.copytree(ROOT / "tests/data/branches-0.7.1" / name, lab.path / "run")
    branch = ("branch", "run", "--out", "branch", "--set", f"projection.0.gain={gain}")
    for command in [branch, ("resume", "branch")] if gain else [("resume", "run")] * 2:
        done = lab.call(*command, "--duration", 30, "--accept-earlier-results", expect=2)
        assert "summed exactly" in done.stderr


SMALL = """
simulation = {{ duration_ms = 1.1, wiring = "{wiring}" }}
population = [{{ name = "E", size = 100000, model = "iaf_psc_exp" }},
              {{ name = "S", size = 1, model = "iaf_psc_exp", params.V_m = -40 }}]
recorder = [{{ name = "R", model = "multimeter", target = "E", record_from = ["I_syn_ex"], interval = 1.1 }}]
projection = [{{ source = "S", target = "E", rule = "pairwise_bernoulli", p = 0.9, weight = {weight} }}]
"""
UNIFORM = '{ distribution = "uniform", min = 0, max = 1000 }'


@pytest.mark.parametrize(
    "weight, wiring",
    [(UNIFORM, "by-target"), (UNIFORM, "by-source"), ('"((1 + target_index) / 1e5)**6"', "by-target")],
    ids=["uniform", "drawn", "power"],
)
def test_the_smallest_static_weights_arrive_as_they_are_listed(lab, weight, wiring):
    (lab.path / "m.toml").write_text(SMALL.format(weight=weight, wiring=wiring))
    lab.call("run", "m.toml", "--out", "run", "--threads", 1, "--duration", 0.5)
    lab.call("resume", "run", "--threads", 2, "--duration", 1.1)
    listed, arrived = (
        sorted(filter(None, (float(row.split(",")[2]) for row in lab.call(*command).stdout.split()[1:])))
        for command in (
            ("weights", "run", "--synapse-type", "static_synapse"),
            ("traces", "run", "--recorder", "R"),
        )
    )
    assert not [pair for pair in zip(array("f", listed), arrived, strict=True) if pair[0] != pair[1]]
