"""Release 0.9.0 shifted dopamine weights when a script changed any synapse type."""

import shutil

import pytest
from earlier import ACCEPT, DATA, manifest_of

REASON = "shifted the dopamine weights"
LONGER = ("--duration", 60)


@pytest.fixture(autouse=True)
def stored_runs(lab):
    shutil.copytree(DATA / "dopamine-0.9.0", lab.path, dirs_exist_ok=True)


@pytest.mark.parametrize("name", ["parameter", "weights", "parameter-branch", "both", "both-branch"])
def test_a_touched_run_can_be_read_and_goes_on_only_when_accepted(lab, name):
    stored = lab.call("spikes", name).stdout
    assert lab.call("weights", name, "--synapse-type", "rewarded").stdout
    assert REASON in lab.call("status", name).stderr
    assert REASON in lab.call("resume", name, *LONGER, expect=2).stderr
    assert REASON in lab.call("branch", name, "--out", "next", *LONGER, expect=2).stderr
    lab.call("resume", name, *LONGER, ACCEPT)
    longer = lab.call("spikes", name).stdout
    assert longer.startswith(stored) and longer != stored
    manifest = manifest_of(lab.path / name)
    assert manifest["judged_for"] >= 5 and REASON in manifest["earlier_results"]


@pytest.mark.parametrize("name", ["unchanged", "unchanged-branch"])
def test_a_run_whose_script_changed_nothing_lacks_only_nests_visits(lab, name):
    lab.call("resume", name, *LONGER, expect=2)
    lab.call("resume", name, *LONGER, ACCEPT)
    reasons = manifest_of(lab.path / name)["earlier_results"]
    assert reasons.endswith("NEST makes twice") and ";" not in reasons
