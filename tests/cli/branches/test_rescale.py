"""A gain that is a ratio, and `rescale`, which changes learned weights once."""

import shutil

import pytest
from earlier import ACCEPT
from lab import ROOT

MODEL = """
[simulation]
duration_ms = 50
[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"
[[population]]
name = "firing"
size = 3
model = "iaf_psc_exp"
params = { I_e = [500, 600, 700] }
[[population]]
name = "still"
size = 1
model = "iaf_psc_delta"
[[projection]]
source = "firing"
target = "firing"
rule = "all_to_all"
synapse_type = "learning"
weight = 20
[[projection]]
source = { first = 1, last = 1 }
target = "still"
rule = "all_to_all"
weight = 11
"""


def warm_up(lab):
    (lab.path / "model.toml").write_text(MODEL)
    lab.call("run", "model.toml", "--out", "warm")


def learned(lab, folder):
    lines = lab.call("weights", folder, "--synapse-type", "learning").stdout.splitlines()
    return [float(line.split(",")[2]) for line in lines[1:]]


def test_a_ratio_gives_exactly_the_new_weight(lab):
    warm_up(lab)
    spikes = {}
    for name, gain in (("number", repr(15 / 11)), ("ratio", "{from = 11, to = 15}")):
        lab.call("branch", "warm", "--out", name, "--duration", 100, "--set", "projection.1.gain=0")
        lab.call("branch", name, "--out", f"{name}2", "--duration", 900, "--set", f"projection.1.gain={gain}")
        lab.call("branch", f"{name}2", "--out", f"{name}3", "--duration", 901, "--set", "projection.1.gain=0")
        spikes[name] = lab.call(
            "spikes", f"{name}3", "--population", "still", "--format", "gdf"
        ).stdout.split()
    assert len(spikes["ratio"]) > len(spikes["number"])
    sent = lab.call("spikes", "ratio3", "--from", 100.1, "--to", 900, "--format", "gdf").stdout.split()
    assert len(spikes["ratio"]) == 2 * sent[::2].count("1")


def test_a_rescale_acts_once_and_in_place_of_the_gain(lab):
    warm_up(lab)
    before = learned(lab, "warm")
    frozen = ("--set", "synapse_type.learning.params.lambda=0", "--set", "projection.0.gain=7")
    rescale = f"projection.0.rescale={{at = 50, from = {before[1]!r}, to = 100}}"
    lab.call(
        "branch", "warm", "--out", "first", "--duration", 60, *frozen, "--set", rescale, "--processes", 2
    )
    lab.call("branch", "first", "--out", "second", "--duration", 70)
    assert learned(lab, "first") == learned(lab, "second") == [weight / before[1] * 100 for weight in before]


def test_a_rescale_that_cannot_act_is_refused(lab):
    warm_up(lab)
    for position, at, cause in ((0, 40, "must be the 50 ms at which"), (1, 50, "only learned weights")):
        rescale = f"projection.{position}.rescale={{at = {at}, from = 1, to = 2}}"
        assert (
            cause
            in lab.call("branch", "warm", "--out", "new", "--duration", 60, "--set", rescale, expect=2).stderr
        )


def test_the_changes_of_branches_that_made_no_step_add_up(lab):
    warm_up(lab)
    origin = "warm"
    changes = [
        "gain=3",
        "rescale={at = 50, from = 1, to = 2}",
        "gain=12",
        "rescale={at = 50, from = 1, to = 8}",
    ]
    for number, change in enumerate(changes):
        lab.call("branch", origin, "--out", origin := f"run{number}", "--set", f"projection.0.{change}")
    lab.call(
        "branch", origin, "--out", "last", "--duration", 51, "--set", "synapse_type.learning.params.lambda=0"
    )
    assert learned(lab, "last") == [weight * 3 * 2 * 4 * 8 for weight in learned(lab, "warm")]


@pytest.mark.parametrize("at", [0, 20, 50])
def test_only_a_branch_that_has_learned_weights_takes_a_rescale(lab, at):
    (lab.path / "model.toml").write_text(MODEL)
    lab.call("run", "model.toml", "--out", "stepless", "--duration", 0)
    rescale = ("--set", f"projection.0.rescale={{at = {at}, from = 1, to = 2}}")
    for command in ("run", "model.toml"), ("reference", "model.toml"), ("branch", "stepless"):
        assert "rescale" in lab.call(*command, "--out", "new", "--duration", 50, *rescale, expect=2).stderr
        assert not (lab.path / "new").exists()


def test_a_rescale_that_an_earlier_releases_run_has_stopped_at_acts_once_in_its_branch(lab):
    shutil.copytree(ROOT / "tests/data/branches-0.7.1/rescale-ahead", lab.path / "warm")
    frozen = ("--set", "synapse_type.learning.params.lambda=0")
    assert "rescale" in lab.call("branch", "warm", "--out", "stepless", *frozen, ACCEPT).stderr
    for origin in "warm", "stepless":
        lab.call("branch", origin, "--out", f"{origin}2", "--duration", 51, *frozen, ACCEPT)
        assert learned(lab, f"{origin}2") == [2 * weight for weight in learned(lab, "warm")]
