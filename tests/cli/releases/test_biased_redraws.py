"""Runs that 0.7.0 began with biased nested redraws keep their networks, and say so."""

import csv
import shutil

import pytest
from earlier import DATA, DOUBT

# From 0.7.0: the record's digest after 100 ms, and the sum of the weights.
RELEASED = {
    "run": ("dd791b3417576dd7", 5398.5652),
    "branch": ("7532c242385bfb4e", 5398.5652),
    "script": ("82e5b2d637bbd38a", 5251.1209),
}
LONGER = ("--duration", 100)


@pytest.fixture(autouse=True)
def folders(lab):
    shutil.copytree(DATA / "biased-redraws", lab.path, dirs_exist_ok=True)
    shutil.copy(lab.path / "run/model/given.toml", lab.path)


@pytest.mark.parametrize("name", RELEASED)
def test_a_run_and_its_branches_go_on_as_they_began(lab, name):
    digest, weight = RELEASED[name]
    assert DOUBT in lab.call("branch", name, "--out", "child", "--duration", 60).stderr
    lab.call("branch", "child", "--out", "grandchild", *LONGER)
    assert DOUBT in lab.call("resume", name, *LONGER, "--processes", 2).stderr
    for folder in name, "grandchild":
        assert lab.report(folder)["record_digest"] == digest
        assert "a redraw inside a redraw" in lab.call("status", folder, "--json").stdout
        weights = lab.call("weights", folder, "--synapse-type", "static_synapse")
        assert DOUBT in weights.stderr
        rows = csv.DictReader(weights.stdout.splitlines())
        assert sum(float(row["weight"]) for row in rows) == pytest.approx(weight)


@pytest.mark.parametrize("name", ["run", "script"])
def test_lost_checkpoints_are_computed_again_with_the_same_values(lab, name):
    shutil.rmtree(lab.path / name / "checkpoints")
    lab.call("resume", name, *LONGER)
    assert (lab.report(name)["first_step"], lab.report(name)["record_digest"]) == (0, RELEASED[name][0])


def test_the_first_commands_and_the_model_file_still_fit(lab):
    change = ("--set", "population.E.params.I_e=600")
    for folder in "branch", "new", "new":
        lab.call("branch", "run", "--out", folder, "--resume", "--model", "given.toml", *change, *LONGER)
        assert lab.report(folder)["record_digest"] == RELEASED["branch"][0]
    lab.call("run", "given.toml", "--out", "run", "--resume", *LONGER)
    assert lab.report()["record_digest"] == RELEASED["run"][0]
    lab.call("verify", "run")


def test_a_new_run_of_the_model_has_other_values_and_no_doubt(lab):
    assert DOUBT not in lab.call("run", "given.toml", "--out", "new", *LONGER).stderr
    assert lab.report("new")["record_digest"] != RELEASED["run"][0]
