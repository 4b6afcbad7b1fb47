"""Runs that releases since 0.3.0 stored: they go on as they began, unless their results were wrong."""

import json
import os
import shutil
import subprocess

import pytest
from lab import MODEL, ROOT


def stored(lab, release, name, to="run"):
    return shutil.copytree(ROOT / f"tests/data/release-{release}" / name, lab.path / to)


def files_of(folder):
    """But for those that any command leaves."""
    files = [file for file in folder.rglob("*") if file.is_file()]
    return {file: file.read_bytes() for file in files if file.name != "lock" and file.parent.name != "status"}


def assert_equals_reference(lab, folder, model, duration, *changes):
    lab.call("reference", model, "--out", f"{folder}-reference", "--duration", duration, *changes)
    lab.call("compare", f"{folder}-reference", folder)


@pytest.mark.parametrize(
    ("release", "name"),
    [
        ("0.5.1", "static"),
        ("0.5.1", "brief"),
        ("0.5.0", "static"),
        ("0.5.0", "brief"),
        ("0.4.0", "static"),
        ("0.4.0", "brief"),
        ("0.4.0", "unused"),
        ("0.4.0", "clipped"),
        ("0.3.0", "template"),
    ],
)
def test_a_right_run_goes_on_to_the_references_record(lab, release, name):
    run = stored(lab, release, name)
    saved = lab.report()["last_step"]
    lab.call("branch", "run", "--out", "branch", "--duration", 150, "--processes", 1)
    lab.call("resume", "run", "--duration", 120, "--processes", 3)
    assert lab.report()["first_step"] == saved
    lab.call("resume", "run", "--duration", 150)
    lab.check(model=run / "model/model.toml")
    lab.call("compare", "run", "branch")
    assert json.loads((run / "run.json").read_text())["format"] == 4  # which earlier releases refuse


@pytest.mark.parametrize("name", ["static", "brief", "branch"])
def test_stored_copies_make_up_for_a_lost_record(lab, name):
    run = stored(lab, "0.5.1", name)
    saved, spikes = lab.report()["last_step"], lab.call("spikes", "run").stdout
    assert len(spikes.splitlines()) == lab.report()["spikes"]
    for segment in list(run.glob("record/*.spikes")):
        segment.unlink()
    lab.call("resume", "run", "--duration", 150)
    assert lab.report()["first_step"] == saved and lab.call("spikes", "run").stdout.startswith(spikes)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.5.1"])
def test_a_branch_goes_on_without_its_origin(lab, release):
    stored(lab, release, "branch")
    change = ("--set", "population.E.params.I_e=320")
    lab.call("resume", "run", "--duration", 200, "--processes", 3)
    assert lab.report()["first_step"] == 1300
    lab.call("run", MODEL, "--out", "warm", "--duration", 100.1)
    lab.call("branch", "warm", "--out", "new", "--duration", 200, *change)
    lab.call("compare", "new", "run")
    assert lab.report()["weights_digest"] == lab.report("new")["weights_digest"]


@pytest.mark.parametrize(
    ("release", "name", "cause"),
    [
        ("0.4.0", "template", "release 0.4.0 delivered wrong weights"),
        ("0.4.0", "template-branch", "release 0.4.0 delivered wrong weights"),
        ("0.4.0", "template-continued", "release 0.4.0 delivered wrong weights"),
        ("0.4.0", "conductances", "computed iaf_cond_exp inexactly near its threshold"),
        ("0.4.0", "round-jumps", "delivers onto iaf_psc_delta to float32"),
        ("0.4.0", "small-releases", "dropped digits of the small releases"),
        ("0.4.0", "depleted", "a plastic weight that had fallen far"),
        ("0.5.0", "depleted-continued", "a plastic weight that had fallen far"),
        ("0.4.0", "depleted-in-flight", "a plastic weight that had fallen far"),
        ("0.4.0", "frozen-branch", "rounded frozen weights"),
        ("0.4.0", "cancelling", "where large ones cancel"),
        ("0.5.0", "tiny-jumps", "weights below 5e-23 mV"),
        ("0.5.0", "tiny-jumps-branch", "weights below 5e-23 mV"),
        ("0.3.0", "conductances", "release 0.3.0 computed iaf_cond_exp inexactly"),
    ],
)
def test_a_wrong_run_is_read_but_never_goes_on(lab, release, name, cause):
    run = stored(lab, release, name)
    before = files_of(run)
    assert cause in lab.call("resume", "run", "--duration", 50, expect=2).stderr
    assert cause in lab.call("run", "run/model/model.toml", "--out", "run", "--resume", expect=2).stderr
    assert cause in lab.call("branch", "run", "--out", "branch", "--duration", 50, expect=2).stderr
    assert files_of(run) == before
    assert len(lab.call("spikes", "run").stdout.splitlines()) == lab.report()["spikes"]


@pytest.mark.parametrize("name", ["conductances", "template-continued"])
@pytest.mark.parametrize("subfolder", [".", "leaver"])
def test_a_wrong_run_is_known_without_its_mark(lab, name, subfolder):
    run = stored(lab, "0.4.0", name)
    next(run.glob("record/saved*")).unlink()
    for each in ("checkpoints", "record"):
        os.renames(run / each, run / subfolder / each)
    assert "results may be wrong" in lab.call("resume", "run", "--duration", 50, expect=2).stderr


def test_a_branch_names_the_cause_whichever_runs_mark_is_the_latest(lab):
    """Epochs have random bits, so the rerun is made until its own is the earlier one."""
    backup = stored(lab, "0.4.0", "conductances", "backup")

    def epoch(folder):
        return int(next((folder / "record").glob("*.ended")).stem.rpartition("epoch")[2])

    for rerun in (lab.path / f"run{number}" for number in range(200)):
        lab.call("run", backup / "model/given.toml", "--out", rerun, "--duration", 20)
        if epoch(rerun) < epoch(backup):
            break
    shutil.copytree(rerun, backup, dirs_exist_ok=True)
    assert "another model" in lab.call("branch", "backup", "--out", "new", "--duration", 50, expect=2).stderr


@pytest.mark.parametrize("copied", [["run/."], ["run/run.json", "run/model"]], ids=["all", "unsaved"])
def test_a_rerun_that_is_copied_over_the_wrong_run_takes_nothing_of_it(lab, copied):
    backup = stored(lab, "0.4.0", "conductances", "backup")
    lab.call("run", backup / "model/given.toml", "--out", "run", "--duration", 20)
    subprocess.run(["cp", "-a", *copied, "backup"], cwd=lab.path, check=True)
    for command in (["resume", "--duration", 50], ["spikes"], ["branch", "--out", "new", "--duration", 50]):
        assert "model" in lab.call(command[0], "backup", *command[1:], expect=2).stderr


def test_an_old_leaver_does_not_make_this_releases_steps_suspect(lab):
    model = stored(lab, "0.4.0", "conductances-early") / "model/given.toml"
    stored(lab, "0.4.0", "conductances-early", "run/leaver")
    for duration in (30, 50):
        lab.call("resume", "run", "--duration", duration)
    assert_equals_reference(lab, "run", model, 50)


def test_wrong_files_that_come_back_after_the_upgrade_are_judged(lab):
    run = stored(lab, "0.4.0", "conductances")
    for each in ("checkpoints", "record"):
        (run / each).rename(lab.path / each)
    for duration in (20, 25):  # The steps of this release are not held against it.
        lab.call("resume", "run", "--duration", duration)
    for each in ("checkpoints", "record"):
        shutil.copytree(lab.path / each, run / each, dirs_exist_ok=True)
    assert "results may be wrong" in lab.call("resume", "run", "--duration", 50, expect=2).stderr


@pytest.mark.parametrize(
    ("name", "key", "then", "now"),
    [("delay", "projection.0.delay", 0.9, 1.2), ("noise", "stimulus.0.dt", 2.5, 1)],
)
def test_a_run_keeps_the_defaults_that_it_began_with_and_a_new_one_gets_nests(lab, name, key, then, now):
    model = stored(lab, "0.4.0", name) / "model/given.toml"
    lab.call("branch", "run", "--out", "branch", "--duration", 90, "--model", model)
    lab.call("resume", "run", "--duration", 60)
    lab.call("run", model, "--out", "run", "--duration", 90, "--resume")
    assert_equals_reference(lab, "run", model, 90, "--set", f"{key}={then}")
    lab.call("compare", "run", "branch")
    lab.call("run", model, "--out", "new", "--duration", 90)
    assert_equals_reference(lab, "new", model, 90, "--set", f"{key}={now}")
    lab.call("compare", "run", "new", expect=1)


def test_a_branch_that_would_meet_a_flaw_of_its_origins_arithmetic_is_refused(lab):
    stored(lab, "0.4.0", "trained")
    frozen = ("--duration", 50, "--set", "synapse_type.plastic.params.lambda=0")
    lesion = ("--set", "projection.1.gain=0")
    assert (
        "rounded frozen weights"
        in lab.call("branch", "run", "--out", "test", *frozen, *lesion, expect=2).stderr
    )
    lab.call("branch", "run", "--out", "test", *frozen)


def test_noise_that_a_branch_adds_gets_nests_default(lab):
    text = (stored(lab, "0.4.0", "noise") / "model/given.toml").read_text()
    text += '[[stimulus]]\nname = "more"\nmodel = "noise_generator"\ntarget = "E"\nstd = 900.0\n'
    for name, end in (("default", ""), ("given", "dt = 1.0\n")):
        (lab.path / f"{name}.toml").write_text(text + end)
        lab.call("branch", "run", "--out", name, "--duration", 90, "--model", f"{name}.toml")
    lab.call("compare", "default", "given")


@pytest.mark.parametrize("name", ["fallen", "fallen-jump"])
def test_a_stored_run_stops_before_a_fallen_weight_loses_its_digits(lab, name):
    model = stored(lab, "0.4.0", name) / "model/model.toml"
    lab.call("resume", "run", "--duration", 14)
    for command in ("branch", "run", "--out", "branch"), ("resume", "run", "--threads", 1):
        assert "sums of releases up to 0.4.0" in lab.call(*command, "--duration", 20, expect=2).stderr
    assert_equals_reference(lab, "run", model, 14)


@pytest.mark.xfail(reason="bug 62: nothing that is stored shows an earlier delivery", strict=True)
def test_a_stored_branch_whose_release_once_fell_far_never_goes_on(lab):
    stored(lab, "0.4.0", "depleted-branch")
    lab.call("resume", "run", "--duration", 50, expect=2)
