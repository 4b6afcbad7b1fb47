"""Runs that a mended mistake has touched open as they were stored, and go on only once they are accepted."""

import json
import shutil

import pytest
from earlier import ACCEPT, DATA, DOUBT, files_of

FOLDERS = DATA / "earlier-mistakes"
CONTINUED = json.loads((FOLDERS / "continued.json").read_text())
LONGER = ("--duration", 60)

WRONG = {
    "powers": "2**x",
    "ports": "all ports",
    "mask": "missed neurons",
    "twins": "their delays differ",
    "twins-branch": "their delays differ",
    "streams": "another one's draws",
    "signs": "Wmax",
    "rescale": "rescale",
    "populations": "two of its populations",
    "moved": "old position as its stream",
    "conductances": "iaf_cond_exp",
    "hub": "iaf_cond_exp",
    "hub-branch": "iaf_cond_exp",
    "delayed-shifted": "shifted the train",
    "edges": "misread its edge file",
    "script-gain-branch": "divided learned weights",
    "script-set-divided": "without steps divided learned weights",
    "script-set-divided-080": "without steps divided learned weights",
    "script-set-renamed": "without steps divided learned weights",
    "lesion": "only one of its connections",
    "digits": "lost digits",
    "charge": "too much charge",
    "series": "less than two steps",
    "reset": "than its V_reset",
    "cut-branch": "lost the other",
    "halved-cut": "lost the other",
    "script-series": "less than two steps",
    "script-reset": "than its V_reset",
}


def stored(lab, name):
    return shutil.copytree(FOLDERS / name, lab.path / "run")


@pytest.mark.parametrize("name", WRONG)
def test_a_wrong_run_is_read_with_its_reason_and_does_not_go_on_unasked(lab, name):
    before = files_of(folder := stored(lab, name))
    reason = lab.status()["earlier_results"]
    assert WRONG[name] in reason
    assert reason.count(";") == (name == "populations")  # whose streams are old positions too
    for reader in ["spikes"], ["weights", "--synapse-type", "static_synapse"]:
        assert reason in lab.call(*reader, "run").stderr
    for command in ["resume", "run"], ["branch", "run", "--out", "child"]:
        refusal = lab.call(*command, *LONGER, expect=2).stderr
        assert reason in refusal
        assert ACCEPT in refusal
    assert files_of(folder) == before


@pytest.mark.parametrize("name", WRONG)
def test_an_accepted_run_and_its_branches_keep_their_network_and_the_reason(lab, name):
    stored(lab, name)
    lab.call("branch", "run", "--out", "child", "--duration", 40, ACCEPT)
    lab.call("branch", "child", "--out", "grandchild", *LONGER)
    lab.call("resume", "run", "--duration", 40, ACCEPT)
    lab.call("resume", "run", *LONGER, "--processes", 2)
    for folder in "run", "grandchild":
        assert WRONG[name] in lab.report(folder)["earlier_results"]
        assert lab.report(folder)["record_digest"] == CONTINUED[name]


@pytest.mark.parametrize(
    "name, quirk",
    [
        ("digits", "rounded_weights"),
        ("charge", "nest_alpha_charge"),
        ("series", "loose_series"),
        ("reset", "lowered_reset"),
    ],
)
def test_a_quirk_gives_the_last_digits_of_an_old_runs_samples(lab, name, quirk):
    stored(lab, name)
    lab.call("resume", "run", *LONGER, ACCEPT)
    for quirks in [], [quirk]:
        lab.call(
            "reference",
            "run/model/model.toml",
            "--out",
            len(quirks),
            *LONGER,
            "--set",
            f"simulation.quirks={quirks}",
        )
    today, then, own = (lab.report(folder)["sample_digest"] for folder in ("0", "1", "run"))
    assert today != then == own


@pytest.mark.parametrize("name", ["powers", "signs"])
def test_the_first_command_of_a_wrong_run_needs_acceptance_too(lab, name):
    shutil.copy(stored(lab, name) / "model/given.toml", lab.path)
    command = ("run", "given.toml", "--out", "run", "--resume", *LONGER)
    assert ACCEPT in lab.call(*command, expect=2).stderr
    lab.call(*command, ACCEPT)
    assert lab.report()["record_digest"] == CONTINUED[name]


@pytest.mark.parametrize(
    "name",
    [
        "plain",
        "small-weights",
        "script-mask",
        "script-mask-branch",
        "script-gain",
        "script-current",
        "delayed",
        "delayed-silent",
        "new-hub-branch",
    ],
)
def test_a_right_run_goes_on_unasked_to_its_releases_record(lab, name):
    stored(lab, name)
    for command in ["branch", "run", "--out", "child"], ["resume", "run"]:
        assert DOUBT not in lab.call(*command, *LONGER).stderr
    assert lab.report()["record_digest"] == lab.report("child")["record_digest"] == CONTINUED[name]


@pytest.mark.parametrize("name", ["redraw", "redraw-branch", "script-redraw"])
def test_biased_redraws_are_found_in_the_model_the_origin_and_the_log(lab, name):
    stored(lab, name)
    assert "inside a redraw" in lab.status()["earlier_results"]
    lab.call("resume", "run", "--duration", 40)
    lab.call("branch", "run", "--out", "child", *LONGER)
    lab.call("resume", "run", *LONGER)
    for folder in "run", "child":
        assert "inside a redraw" in lab.report(folder)["earlier_results"]
        assert lab.report(folder)["record_digest"] == CONTINUED[name]


def test_a_nested_redraw_in_a_log_is_doubted_if_no_report_names_the_release(lab):
    (stored(lab, "script-redraw") / "report.json").unlink()
    assert "nothing shows whether" in lab.call("resume", "run", *LONGER, expect=2).stderr


def test_an_unedited_copy_of_a_biased_model_changes_nothing(lab):
    shutil.copy(stored(lab, "redraw-set") / "model/model.toml", lab.path)
    lab.call("branch", "run", "--out", "child", "--model", "model.toml", *LONGER)
    assert lab.report("child")["record_digest"] == CONTINUED["redraw-set"]


def test_a_branch_with_a_biased_set_takes_its_own_command(lab):
    stored(lab, "redraw")
    shutil.copytree(FOLDERS / "redraw-set", lab.path / "child")
    change = "population.E.params.V_m=-70 + redraw(redraw(normal(), min=0) + normal(), min=1)"
    lab.call("branch", "run", "--out", "child", "--resume", "--set", change, *LONGER)
    assert lab.report("child")["record_digest"] == CONTINUED["redraw-set"]


@pytest.mark.parametrize(
    "name, options",
    [
        ("cut-branch", f"--set projection.0.gain=0.5 {ACCEPT}"),
        ("delayed-silent", "--set stimulus.0.delay=2 --set stimulus.1.rate=0"),
        ("halved-gains", "--set projection.0.gain=2 --set projection.1.gain=0.5"),
        ("halved-repeat", "--model given.toml --set population.E.params.V_m=-60"),
    ],
)
def test_a_branchs_own_command_keeps_its_earlier_meaning(lab, name, options):
    shutil.copy(stored(lab, name.split("-")[0]) / "model/given.toml", lab.path)
    shutil.copytree(FOLDERS / name, lab.path / "child")
    command = ("branch", "run", "--out", "child", "--resume", *options.split())
    lab.call(*command, "--duration", 40)
    for other in ["--set", "projection.0.gain=3"], ["--restart", "population.E.params.V_m"]:
        lab.call(*command, *other, *LONGER, expect=2)
    lab.call(*command, *LONGER)
    assert lab.report("child")["record_digest"] == CONTINUED[name]


def test_a_branch_with_a_shifted_train_takes_its_own_command_and_passes_its_reason_on(lab):
    for name in "delayed", "delayed-shifted":
        shutil.copytree(FOLDERS / name, lab.path / name)
    stored(lab, "delayed-longer")
    assert "shifted the train" in lab.call("resume", "run", *LONGER, expect=2).stderr
    command = (
        "branch",
        "delayed",
        "--out",
        "delayed-shifted",
        "--resume",
        "--set",
        "stimulus.0.delay=2",
        *LONGER,
    )
    assert ACCEPT in lab.call(*command, expect=2).stderr
    lab.call(*command, ACCEPT)
    assert lab.report("delayed-shifted")["record_digest"] == CONTINUED["delayed-shifted"]


@pytest.mark.parametrize("damage", ["zeroed", "removed", "edited"])
@pytest.mark.parametrize("name", ["run.json", "model/model.toml", "model/origin.toml"])
def test_spares_stand_in_when_a_branchs_origin_is_judged(lab, name, damage):
    origin = shutil.copytree(FOLDERS / "delayed-shifted", lab.path / "delayed-shifted")
    stored(lab, "delayed-longer")
    text = (origin / name).read_bytes()
    (origin / name).unlink()
    if damage != "removed":  # With one text in both files, the origin seems to have changed nothing.
        other = origin / "model" / ("model.toml" if "origin" in name else "origin.toml")
        (origin / name).write_bytes(other.read_bytes() if damage == "edited" else bytes(len(text)))
    before = files_of(origin)
    assert "shifted the train" in lab.call("resume", "run", *LONGER, expect=2).stderr
    lab.call("resume", "run", *LONGER, ACCEPT)
    assert "shifted the train" in lab.report()["earlier_results"]
    assert files_of(origin) == before


def weights_of(lab, folder, kinds=("static_synapse", "stdp_synapse")):
    tables = (lab.call("weights", folder, "--synapse-type", kind) for kind in kinds)
    return [float(row.split(",")[2]) for table in tables for row in table.stdout.splitlines()[1:]]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_gain_acts_on_a_scripts_weights_in_an_old_branch_of_its_run(lab, is_resumed):
    before = files_of(folder := stored(lab, "script-set-longer"))
    if is_resumed:
        lab.call("resume", "run")
    gains = ("--set", "projection.0.gain=0.5", "--set", "projection.1.gain=0.5")
    for _ in range(2):
        lab.call("branch", "run", "--out", "halved", "--resume", *gains)
    assert min(weights_of(lab, "run")) > 70
    assert weights_of(lab, "halved") == [each / 2 for each in weights_of(lab, "run")]
    lab.call("branch", "run", "--out", "plain", *LONGER)
    assert lab.report("plain")["record_digest"] == CONTINUED["script-set-longer"]
    assert is_resumed or files_of(folder) == before


@pytest.mark.parametrize("name", ["script-cut-longer", "script-set-longer"])
def test_a_scripts_weights_outlast_a_branch_with_a_copy_of_the_old_model(lab, name):
    shutil.copy(stored(lab, name) / "model/model.toml", lab.path)
    lab.call("branch", "run", "--out", "same", "--model", "model.toml", "--duration", 40)
    lab.call("branch", "same", "--out", "halved", "--set", "projection.0.gain=0.5")
    before, after = (weights_of(lab, folder, ["static_synapse"]) for folder in ("run", "halved"))
    assert after == [each / 2 for each in before] != []


@pytest.mark.parametrize("links", [0, 1])
def test_an_old_branch_without_steps_passes_on_a_scripts_learned_weights(lab, links):
    stored(lab, "script-set-stepless")
    for _ in range(links):
        (lab.path / "run").rename(lab.path / "first")
        lab.call("branch", "first", "--out", "run")
    lab.call("branch", "run", "--out", "plain", *LONGER)
    assert lab.report("plain")["record_digest"] == CONTINUED["script-set-stepless"]
    lab.call("branch", "run", "--out", "halved", "--set", "projection.1.gain=0.5")
    before, after = (weights_of(lab, each, ["stdp_synapse"]) for each in ("run", "halved"))
    assert after == [each / 2 for each in before] != []
    assert "earlier_results" not in lab.status("halved")


def test_a_right_branch_of_a_scripts_old_branch_is_not_doubted(lab):
    stored(lab, "script-set-further")
    lab.call("resume", "run", *LONGER)
    assert lab.report()["record_digest"] == CONTINUED["script-set-further"]


def test_a_gain_that_a_model_file_dropped_is_not_taken_for_a_scripts(lab):
    shutil.copytree(FOLDERS / "undoubled", lab.path / "undoubled")
    stored(lab, "undoubled-branch")
    lab.call("resume", "run", *LONGER)
    assert lab.report()["record_digest"] == CONTINUED["undoubled-branch"]


def old_second_branch(lab, since):
    """Its origins are gone."""
    stored(lab, "script-set-1")
    if since == "resumed":
        lab.call("resume", "run", ACCEPT)
    if since == "branched":
        (lab.path / "run").rename(lab.path / "gone")
        lab.call("branch", "gone", "--out", "run", ACCEPT, *LONGER)
        shutil.rmtree(lab.path / "gone")


def assert_halved_once_the_gain_is_called_a_scripts(lab):
    text = (FOLDERS / "script-set-1/model/model.toml").read_text()
    old = text[text.index("{ from = 1.0, set") : text.index("\nrule")]
    halving = ("--set", f"projection.0.gain={{ script = {old}, from = 1, to = 0.5, set = [] }}")
    lab.call("branch", "run", "--out", "halved", "--model", "run/model/model.toml", *halving, ACCEPT, *LONGER)
    lab.call("branch", "halved", "--out", "quartered", "--set", "projection.0.gain=0.25")
    before, *after = (weights_of(lab, each, ["static_synapse"]) for each in ("run", "halved", "quartered"))
    assert min(before) == 100 and after == [[each / part for each in before] for part in (2, 4)]


@pytest.mark.parametrize("since", ["untouched", "resumed", "branched"])
def test_a_gain_does_not_undo_a_scripts_weights_in_an_old_branch_whose_origins_are_gone(lab, since):
    old_second_branch(lab, since)
    done = lab.call("branch", "run", "--out", "halved", "--set", "projection.0.gain=0.5", ACCEPT, expect=2)
    assert "projection.0.gain of run may stand for weights that a script set" in done.stderr
    assert_halved_once_the_gain_is_called_a_scripts(lab)
    lab.call("branch", "run", "--out", "plain", "--set", "projection.0.gain={script=1,from=1,to=0.5}", ACCEPT)


def test_a_gain_does_not_undo_an_old_scripts_weights_in_a_branch_with_a_model_file(lab):
    shutil.copy(stored(lab, "script-set-longer") / "model/model.toml", lab.path)
    for at in (0, 1):
        command = ("branch", "run", "--out", "halved", "--model", "model.toml", *LONGER)
        done = lab.call(*command, "--set", f"projection.{at}.gain=0.5", expect=2)
        assert f"projection.{at}.gain of run stands for weights that a script set" in done.stderr
    assert_halved_once_the_gain_is_called_a_scripts(lab)
    halving = ("--set", "projection.1.gain={script=40,from=1,to=0.5,set=[]}")
    lab.call("branch", "run", "--out", "learned", "--model", "model.toml", *halving, "--duration", 30)
    before, after = (weights_of(lab, each, ["stdp_synapse"]) for each in ("run", "learned"))
    assert after == [each / 2 for each in before] != []


@pytest.mark.parametrize("name", ["script-set-0", "script-set-1"])
def test_an_old_branch_that_may_have_replaced_a_scripts_gain_is_doubted_without_its_origins(lab, name):
    stored(lab, name)
    assert "stood for a script's weights" in lab.call("resume", "run", *LONGER, expect=2).stderr


@pytest.mark.parametrize("projection, reason", [(0, "undid the weights"), (1, "divided learned weights")])
def test_a_gain_that_met_a_scripts_weights_is_found_behind_a_plain_branch(lab, projection, reason):
    shutil.copytree(FOLDERS / "script-set-longer", lab.path / "script-set-longer")
    stored(lab, f"script-set-{projection}")
    assert reason in lab.status().get("earlier_results", "")


def test_an_extended_kept_run_equals_the_reference_of_its_log(lab):
    stored(lab, "script-current")
    lab.call("resume", "run", *LONGER)
    lab.call("reference", "run/model/model.toml", "--changes", "run/model/changes.log", "--out", "ref")
    lab.call("compare", "run", "ref")


def test_a_branch_that_070_made_of_a_lost_script_is_doubted(lab):
    stored(lab, "script-070-branch")
    assert "at another step" in lab.call("resume", "run", *LONGER, expect=2).stderr
