"""Every folder that an earlier release stored is converted, and goes on as it began."""

import errno
import json
import os
import shutil
import subprocess
import tomllib

import pytest
from earlier import (
    ACCEPT,
    ALL,
    CONTINUED,
    CONTINUED_BY_OWN_RELEASE,
    DOUBT,
    MISREAD,
    SAFE,
    earlier_model,
    files_of,
    manifest_of,
    stored,
)
from gates import Gates, needs_gates
from lab import MODEL
from trees import snapshot


def assert_equals_reference(lab, folder, model, duration, *changes):
    lab.call("reference", model, "--out", f"{folder}-reference", "--duration", duration, *changes)
    lab.call("compare", f"{folder}-reference", folder)


def assert_equals_0_5_1(lab, folder, name):
    assert {key: lab.report(folder)[key] for key in CONTINUED[name]} == CONTINUED[name]


@pytest.mark.parametrize("name", [name for name in ALL if not name.startswith("0.6.0/host")])  # one of four
def test_readers_open_it_whole_and_leave_no_file_anywhere(lab, name):
    run = stored(lab, name)
    before, environment = snapshot(lab.path), os.environ | {"TMPDIR": str(lab.path / "missing")}
    report = lab.report() if (run / "report.json").exists() else None
    types = tomllib.loads((run / "model/model.toml").read_text()).get("synapse_type", [])
    spikes = lab.call("spikes", "run").stdout.splitlines()
    assert spikes if report is None else len(spikes) == report["spikes"]
    if name != "0.2.1/never":  # which has saved no weights
        rows = [
            lab.call("weights", "run", "--synapse-type", each, env=environment).stdout.count("\n") - 1
            for each in ["static_synapse", *(each["name"] for each in types)]
        ]
        assert report is None or sum(rows) == report["synapses"]
    assert snapshot(lab.path) == before


@pytest.mark.parametrize("name", [name for name in SAFE + MISREAD if name in CONTINUED])
def test_a_safe_run_and_its_branch_go_on_to_the_record_of_0_5_1(lab, name):
    run = stored(lab, name)
    before, saved = files_of(run), lab.report()["last_step"]
    accept = [ACCEPT] * (is_misread := name in MISREAD)
    logs = [lab.call("branch", "run", "--out", "branch", "--duration", 450, "--processes", 1, *accept).stderr]
    assert files_of(run) == before
    if "/host" in name:  # one disk of two
        assert "--accept-missing-disks" in lab.call("resume", "run", *accept, expect=2).stderr
        accept.append("--accept-missing-disks")
    logs.append(lab.call("resume", "run", "--duration", 200, "--processes", 3, *accept).stderr)
    assert lab.report()["first_step"] == saved
    logs.append(lab.call("resume", "run", "--duration", 450).stderr)
    for folder in "run", "branch":
        assert_equals_0_5_1(lab, folder, name)
        assert ("earlier_results" in lab.report(folder) | lab.status(folder)) == is_misread
        assert bool(lab.call("spikes", folder).stderr) == is_misread
    assert all((DOUBT in log) == is_misread for log in logs)

    assert manifest_of(run)["format"] == 5  # which earlier releases refuse
    after = files_of(run)
    assert all(after[file] == before[file] for file in before if file.startswith("model/"))
    assert after[f"run.json.format{json.loads(before['run.json'])['format']}"] == before["run.json"]


@pytest.mark.parametrize(
    "name",
    [
        *("0.2.1/saved", "0.2.1-jumps", "0.3.0/saved", "0.3.0-samples", "0.5.0/edges", "0.5.1/from-doubtful"),
        *(f"0.4.0/{name}" for name in ("brief", "branch", "noise-branch", "planes", "planes-branch")),
    ],
)
def test_a_doubtful_run_that_met_no_flaw_keeps_its_network_and_pending_input(lab, name):
    stored(lab, name)
    lab.call("branch", "run", "--out", "branch", "--duration", 450, "--processes", 1, ACCEPT)
    lab.call("resume", "run", "--duration", 141, "--processes", 3, ACCEPT)
    lab.call("branch", "run", "--out", "later", "--duration", 450)
    lab.call("resume", "run", "--duration", 450, "--processes", 2)
    for folder in "run", "branch", "later":
        assert_equals_0_5_1(lab, folder, name)


@pytest.mark.parametrize("name", ["0.4.0/fallen", "0.4.0/fallen-jump", "0.4.0/conductances-early"])
def test_a_run_that_is_about_to_meet_a_flaw_goes_on_in_todays_arithmetic(lab, name):
    model = stored(lab, name) / "model/model.toml"
    lab.call("resume", "run", "--duration", 50, ACCEPT)
    assert_equals_reference(lab, "run", model, 50, "--audit")
    if name != "0.4.0/conductances-early":  # which began without an audit
        assert lab.report()["delivery_digest"] == lab.report("run-reference")["delivery_digest"]


@pytest.mark.parametrize("name", [name for name in CONTINUED_BY_OWN_RELEASE if "host" not in name])
def test_a_run_of_format_5_and_its_branch_go_on_to_its_releases_record_also_in_slices(lab, name):
    stored(lab, name)
    saved = lab.report()["last_step"]
    accept = [ACCEPT] * (name == "0.7.0/script-branch")  # Only its origin could show that it is right.
    lab.call("branch", "run", "--out", "branch", "--duration", 450, "--processes", 1, *accept)
    lab.call("resume", "run", "--duration", 200, "--weights-every", "8checkpoints", *accept)
    assert lab.report()["first_step"] == saved
    lab.call("resume", "run", "--duration", 450, "--processes", 3)
    assert lab.report()["first_step"] == 2000
    for folder in "run", "branch":
        assert CONTINUED_BY_OWN_RELEASE[name].items() <= lab.report(folder).items()


def test_a_stored_log_of_changes_gives_its_run_again(lab):
    run = stored(lab, "0.7.0/script")
    model, changes = run / "model/model.toml", run / "model/changes.log"
    lab.call("reference", model, "--changes", changes, "--out", "reference", "--duration", 450)
    shutil.rmtree(run / "checkpoints")
    lab.call("resume", "run", "--duration", 450, "--sharing", "by-block")
    assert lab.report()["first_step"] == 0
    for folder in "run", "reference":
        assert CONTINUED_BY_OWN_RELEASE["0.7.0/script"].items() <= lab.report(folder).items()


def test_a_stored_branch_of_a_scripts_run_still_knows_its_origin(lab):
    stored(lab, "0.7.0/script", "script")
    shutil.rmtree(stored(lab, "0.7.0/script-branch") / "checkpoints")
    change = ("--set", "population.iaf_psc_exp_1.params.V_th=-54")
    lab.call("branch", "script", "--out", "run", "--resume", "--duration", 450, *change)
    assert CONTINUED_BY_OWN_RELEASE["0.7.0/script-branch"].items() <= lab.report().items()


@pytest.mark.parametrize("name", ["static", "brief", "branch"])
def test_stored_copies_make_up_for_a_lost_record(lab, name):
    run = stored(lab, f"0.5.1/{name}")
    saved, spikes = lab.report()["last_step"], lab.call("spikes", "run").stdout
    assert len(spikes.splitlines()) == lab.report()["spikes"]
    for segment in list(run.glob("record/*.spikes")):
        segment.unlink()
    lab.call("resume", "run", "--duration", 150)
    assert lab.report()["first_step"] == saved and lab.call("spikes", "run").stdout.startswith(spikes)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "0.5.1", "0.6.0"])
def test_a_branch_goes_on_without_its_origin(lab, release):
    stored(lab, f"{release}/branch")
    change = ("--set", "population.E.params.I_e=320")
    lab.call("resume", "run", "--duration", 200, "--processes", 3, ACCEPT)
    assert lab.report()["first_step"] == 1300
    lab.call("run", MODEL, "--out", "warm", "--duration", 100.1)
    lab.call("branch", "warm", "--out", "new", "--duration", 200, *change)
    lab.call("compare", "new", "run")
    assert lab.report()["weights_digest"] == lab.report("new")["weights_digest"]


@pytest.mark.parametrize("name", ["0.4.0/static", "0.5.0/brief", "0.5.1/brief", "0.4.0/round-jumps"])
def test_the_command_that_began_a_run_goes_on_with_it(lab, name):
    model = earlier_model(lab) if name.endswith("brief") else stored(lab, name, "other") / "model/given.toml"
    stored(lab, name)
    for duration in 120, 150:
        saved = lab.report()["last_step"]
        lab.call("run", model, "--out", "run", "--resume", "--duration", duration, "--seed", 99, expect=2)
        lab.call("run", model, "--out", "run", "--resume", "--duration", duration, ACCEPT)
        assert lab.report()["first_step"] == saved


def test_the_command_that_began_a_branch_goes_on_with_it(lab):
    stored(lab, "0.5.1/edges", "edges")
    stored(lab, "0.5.1/edges-branch")
    for duration in 50, 450:
        command = ("branch", "edges", "--out", "run", "--resume", "--duration", duration, ACCEPT)
        lab.call(*command, expect=2)
        lab.call(*command, "--set", "projection.1.gain=2")
    assert lab.report()["first_step"] == 500
    assert_equals_0_5_1(lab, "run", "0.5.1/edges-branch")


@pytest.mark.parametrize("name", ["0.5.1/edges-branch", "0.2.1-jumps", "0.4.0/noise"])
def test_a_refused_command_leaves_the_folder_as_it_was(lab, name):
    run = stored(lab, name)
    before = files_of(run)
    assert "already saved" in lab.call("resume", "run", "--duration", 0.5, ACCEPT, expect=2).stderr
    assert files_of(run) == before


def test_a_backup_from_before_the_conversion_may_be_copied_over_it(lab):
    run, backup = (stored(lab, "0.4.0/brief", name) for name in ("run", "backup"))
    lab.call("resume", "run", "--duration", 200, ACCEPT)
    shutil.copytree(backup, run, dirs_exist_ok=True)
    lab.call("resume", "run", "--duration", 450, ACCEPT)
    assert_equals_0_5_1(lab, "run", "0.4.0/brief")


def test_a_converted_run_needs_none_of_its_texts_and_mends_its_rows_from_a_spare(lab):
    run = stored(lab, "0.5.1/edges")
    lab.call("resume", "run", "--duration", 50, ACCEPT)
    for file in run.glob("model/*.csv*"):
        file.unlink()
    (run / "model/edges_1.rows").write_text("")
    advice = lab.call("resume", "run", "--duration", 450, expect=2).stderr
    subprocess.run(["sh", "-c", advice.partition("put it back with: ")[2]], cwd=lab.path, check=True)
    lab.call("resume", "run", "--duration", 450)
    assert_equals_0_5_1(lab, "run", "0.5.1/edges")


@needs_gates
@pytest.mark.parametrize("ending", ["crash", "full disk"])
@pytest.mark.parametrize(
    "file",
    ["converted-run.json", "edges_1.rows", "converted-origin.toml", "run.json.format4", "run/run.json"],
)
def test_a_conversion_that_is_cut_short_is_made_again(lab, monkeypatch, file, ending):
    gates = Gates(lab, monkeypatch)
    stored(lab, "0.5.1/edges-branch")
    spikes = lab.call("spikes", "run").stdout
    with gates.closed("sync", file, **({} if ending == "crash" else {"error": errno.ENOSPC})) as reached:
        command = lab.start("resume", "run", "--duration", 450, ACCEPT)
        if ending == "crash":
            reached()
            command.process.kill()
        assert command.end() != 0
    assert lab.call("spikes", "run").stdout == spikes
    lab.call("resume", "run", "--duration", 450, ACCEPT)
    assert lab.report()["first_step"] == 300
    assert_equals_0_5_1(lab, "run", "0.5.1/edges-branch")


def test_a_branch_names_the_cause_whichever_runs_mark_is_the_latest(lab):
    """Epochs have random bits, so the rerun is made until its own is the earlier one."""
    backup = stored(lab, "0.4.0/conductances", "backup")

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
    backup = stored(lab, "0.4.0/conductances", "backup")
    lab.call("run", backup / "model/given.toml", "--out", "run", "--duration", 20)
    subprocess.run(["cp", "-a", *copied, "backup"], cwd=lab.path, check=True)
    for command in (["resume", "--duration", 50], ["spikes"], ["branch", "--out", "new", "--duration", 50]):
        assert "model" in lab.call(command[0], "backup", *command[1:], expect=2).stderr


@pytest.mark.parametrize(
    ("name", "key", "then", "now"),
    [("delay", "projection.0.delay", 0.9, 1.2), ("noise", "stimulus.0.dt", 2.5, 1)],
)
def test_a_run_keeps_the_defaults_that_it_began_with_and_a_new_one_gets_nests(lab, name, key, then, now):
    model = stored(lab, f"0.4.0/{name}") / "model/given.toml"
    command = ("branch", "run", "--out", "branch", "--duration", 90, "--model", model, ACCEPT)
    advice = lab.call(*command, expect=2).stderr.split()[-2:]
    lab.call(*command, *advice)
    again = ("run", model, "--out", "run", "--resume", ACCEPT)
    assert "another model" in lab.call(*again, expect=2).stderr  # which the file means today
    lab.call("resume", "run", "--duration", 90, ACCEPT)
    assert_equals_reference(lab, "run", model, 90, "--set", f"{key}={then}")
    lab.call("compare", "run", "branch")
    lab.call("run", model, "--out", "new", "--duration", 90)
    assert_equals_reference(lab, "new", model, 90, "--set", f"{key}={now}")
    lab.call("compare", "run", "new", expect=1)


def test_noise_that_a_branch_adds_gets_nests_default(lab):
    text = (stored(lab, "0.4.0/noise") / "model/given.toml").read_text()
    old_default = ("--set", "stimulus.0.dt=2.5", ACCEPT)
    text += '[[stimulus]]\nname = "more"\nmodel = "noise_generator"\ntarget = "E"\nstd = 900.0\n'
    for name, end in (("default", ""), ("given", "dt = 1.0\n")):
        (lab.path / f"{name}.toml").write_text(text + end)
        lab.call("branch", "run", "--out", name, "--duration", 90, "--model", f"{name}.toml", *old_default)
    lab.call("compare", "default", "given")
