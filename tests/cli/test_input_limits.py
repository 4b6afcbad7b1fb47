"""Very many tiny deliveries to one neuron in one step."""

import shutil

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
