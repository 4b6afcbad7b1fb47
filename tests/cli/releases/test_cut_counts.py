"""Release 0.10.0 lost spikes to parrots as it loaded a checkpoint of a model with very small weights."""

import shutil

import pytest
from earlier import ACCEPT, DATA, DOUBT

REASON = "lost spikes to parrots"
LONGER = ("--duration", 60)


@pytest.fixture(autouse=True)
def stored_runs(lab):
    shutil.copytree(DATA / "counts-0.10.0", lab.path, dirs_exist_ok=True)


def test_a_run_with_small_weights_can_be_read_and_goes_on_only_when_accepted(lab):
    assert REASON in lab.call("spikes", "small").stderr
    assert REASON in lab.call("resume", "small", *LONGER, expect=2).stderr
    lab.call("resume", "small", *LONGER, ACCEPT)
    lab.call("reference", "model.toml", "--out", "reference", *LONGER)
    lab.call("compare", "small", "reference")


def test_it_is_named_too_if_the_parrots_are_not_the_first_targets(lab):
    assert REASON in lab.call("resume", "mixed", *LONGER, expect=2).stderr


def test_a_run_with_usual_weights_goes_on_unasked(lab):
    assert DOUBT not in lab.call("resume", "usual", *LONGER).stderr
