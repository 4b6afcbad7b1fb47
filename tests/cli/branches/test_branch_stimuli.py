"""A branch's file brings back no stimulus, and no noise, that the origin's --set has taken away."""

import shutil

import pytest
from earlier import ACCEPT, DATA

BRANCH = ("branch", "warm", "--out", "next", "--duration", 40, "--resume", "--model")
HISTORIES = {
    "stream": ("stimulus.noise.stream=1000", "rate = 9000"),
    "removed": ("stimulus=[]", "rate = 8000"),
}


def write(lab, file, name, rate):
    (lab.path / file).write_text(
        "simulation.duration_ms = 20\npopulation = [{ name = 'E', size = 2, model = 'parrot_neuron' }]\n"
        f"stimulus = [{{ name = '{name}', model = 'poisson_generator', target = 'E', {rate} }}]\n"
    )
    return file


@pytest.mark.parametrize("history", HISTORIES)
def test_a_renamed_stimulus_undoes_no_option_unasked(lab, history):
    option, rate = HISTORIES[history]
    lab.call("run", write(lab, "warm.toml", "noise", "rate = 8000"), "--out", "warm", "--set", option)
    refusal = lab.call(*BRANCH, write(lab, "next.toml", "strong", rate), expect=2).stderr
    assert "a copy of warm/model/model.toml" in refusal
    assert ("--set stimulus.strong.stream=1000 keeps it" in refusal) == (history == "stream")


@pytest.mark.parametrize("history", HISTORIES)
def test_a_stored_branch_that_did_goes_on_only_when_accepted(lab, history):
    shutil.copytree(DATA / "branches-0.8.2" / history, lab.path / "run")
    stored = lab.call("spikes", "run").stdout
    assert "took a stimulus for a new one" in lab.call("resume", "run", "--duration", 40, expect=2).stderr
    lab.call("resume", "run", "--duration", 40, ACCEPT)
    longer = lab.call("spikes", "run").stdout
    assert longer.startswith(stored) and longer != stored


def test_a_branch_that_was_merged_rightly_goes_on_with_its_own_model(lab):
    shutil.copytree(DATA / "branches-0.8.2/merged", lab.path / "next")
    shutil.copy(lab.path / "next/model/given.toml", lab.path / "next.toml")
    assert "give --model next/model/model.toml" in lab.call(*BRANCH, "next.toml", expect=2).stderr
    lab.call(*BRANCH, "next/model/model.toml")
    assert lab.report("next")["record_digest"] == (DATA / "branches-0.8.2/merged.digest").read_text().strip()


@pytest.mark.parametrize("release", ["0.8.0", "0.8.1"])
def test_the_command_of_an_earlier_releases_branch_goes_on_if_that_took_its_file_whole(lab, release):
    shutil.copytree(DATA / f"branches-{release}/renamed", lab.path / "next")
    lab.call(*BRANCH, shutil.copy(lab.path / "next/model/given.toml", lab.path / "next.toml"))
    assert lab.report("next")["first_step"] == 300
