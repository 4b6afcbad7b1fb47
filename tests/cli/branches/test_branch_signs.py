"""Learned weights keep the sign of their Wmax, also if they began at 0."""

import shutil

import pytest
from earlier import ACCEPT, DATA

MODEL = """simulation.duration_ms = 20
population = [{{ name = 'E', size = 2, model = 'iaf_psc_exp', params.I_e = 3000 }}]
synapse_type = [
  {{ name = 'base', model = '{rule}', params.Wmax = {bound} }},
  {{ name = 'copy', copy_of = 'base' }},
]
projection = [{{ source = 'E', target = 'E', rule = 'all_to_all', synapse_type = 'copy', weight = 0 }}]
"""
STORED = DATA / "branches-0.8.2"
REASON = "a Wmax of the other sign"


@pytest.mark.parametrize("rule, bound", [("stdp_synapse", 50), ("vogels_sprekeler_synapse", -50)])
def test_a_branch_takes_another_wmax_only_with_the_same_sign(lab, rule, bound):
    (lab.path / "m.toml").write_text(MODEL.format(rule=rule, bound=bound))
    lab.call("run", "m.toml", "--out", "warm")
    branch = ("branch", "warm", "--out", "next", "--duration", 30, "--set")
    for name in "base", "copy":
        refusal = lab.call(*branch, f"synapse_type.{name}.params.Wmax={-bound}", expect=2).stderr
        assert "need a Wmax of their own sign" in refusal
    lab.call(*branch, f"synapse_type.base.params.Wmax={2 * bound}")


@pytest.mark.parametrize("name", ["reversed", "after-reversed"])
def test_a_stored_branch_with_the_other_sign_goes_on_only_when_accepted(lab, name):
    for each in "reversed", "after-reversed":
        shutil.copytree(STORED / each, lab.path / each)
    stored = lab.call("spikes", name).stdout
    assert REASON in lab.call("resume", name, "--duration", 60, expect=2).stderr
    lab.call("resume", name, "--duration", 60, ACCEPT)
    longer = lab.call("spikes", name).stdout
    assert longer.startswith(stored) and longer != stored


def test_a_stored_branch_with_the_same_sign_goes_on_unasked(lab):
    shutil.copytree(STORED / "widened", lab.path / "run")
    assert REASON not in lab.call("resume", "run", "--duration", 60).stderr
