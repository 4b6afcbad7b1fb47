"""Runs of release 0.11.0, of which some may have wrong results."""

import tarfile

import pytest
from earlier import ACCEPT, DATA, DOUBT


@pytest.fixture
def runs(lab):
    with tarfile.open(DATA / "mistakes-0.11.0" / "runs.tar.xz") as archive:
        archive.extractall(lab.path)
    return lab


def spikes(lab, run):
    return lab.call("spikes", run).stdout.splitlines()


@pytest.mark.parametrize("run", ["late-cond", "late-psc", "late-script/run-1"])
def test_a_run_with_late_resets_opens_and_goes_on_once_accepted(runs, run):
    assert spikes(runs, run)
    assert "was reset late" in runs.call("resume", run, "--duration", 40, expect=2).stderr
    assert "was reset late" in runs.call("branch", run, "--out", "other", "--duration", 40, expect=2).stderr
    runs.call("resume", run, "--duration", 40, ACCEPT)


def test_an_accepted_run_goes_on_with_the_librarys_mended_text(runs):
    runs.call("resume", "late-psc", "--duration", 1000, ACCEPT)
    runs.call("run", "late-psc.toml", "--out", "anew", "--duration", 1000)
    assert abs(len(spikes(runs, "late-psc")) - len(spikes(runs, "anew"))) <= 2  # Late resets lose 80.


@pytest.mark.parametrize("run", ["resting-cond", "usual-psc"])
def test_another_aeif_run_goes_on_exactly(runs, run):
    runs.call("branch", run, "--out", "other", "--model", f"{run}.toml", "--duration", 40)
    assert DOUBT not in runs.call("run", f"{run}.toml", "--out", run, "--resume", "--duration", 40).stderr
    runs.call("reference", f"{run}.toml", "--out", "whole", "--duration", 40)
    runs.call("compare", run, "whole")
    runs.call("compare", "other", "whole")


@pytest.mark.parametrize("run", ["bounded", "bounded-later/run-1"])
def test_a_run_that_clips_in_on_receive_needs_acceptance(runs, run):
    assert "counted as one" in runs.call("resume", run, "--duration", 40, expect=2).stderr
    runs.call("resume", run, "--duration", 40, ACCEPT)
