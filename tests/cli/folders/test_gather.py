"""`gather` brings other machines' folders into one, and leaves them as they are."""

import errno
import os
import shutil

import pytest
from cluster import Cluster
from commands import spikes
from disk_faults import ALONE, goes_on_from_the_saved_step, spoil_sectors
from earlier import ACCEPT, DATA, manifest_of, stored
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL
from origins import warm_up
from seeds import seeds
from trees import snapshot


def leave(lab, machines=3, stays=0):
    """The folder of the machine that stays becomes `run`, with the others in `left`."""
    folders = warm_up(Cluster(lab, machines))
    (lab.path / folders.pop(stays)).rename(lab.path / "run")
    for folder in folders:
        shutil.move(lab.path / folder, lab.path / "left" / folder)
    return lab.path / "left"


def gather(lab, *options, expect=0):
    return lab.call("gather", "run", *sorted(lab.path.glob("left/*")), *options, expect=expect).stderr


@pytest.mark.parametrize("stays", [0, 2])
def test_one_folder_then_goes_on_alone_and_the_others_are_as_they_were(lab, stays):
    left = leave(lab, machines=5, stays=stays)
    before = snapshot(left)
    assert "spikemux gather" in lab.call("resume", "run", "--duration", 70, *ALONE, expect=2).stderr
    assert gather(lab).count("took in") == gather(lab).count("took in 0 files") == 4
    assert snapshot(left) == before
    shutil.rmtree(left)
    lab.call("weights", "run", "--synapse-type", "learning")
    lab.call("branch", "run", "--out", "next", *ALONE)
    goes_on_from_the_saved_step(lab)


def test_kept_checkpoints_outlast_the_folders_that_they_were_gathered_from(lab):
    options = ("--checkpoint-every", 15, "--keep-every", 30, "--weights-every", "4checkpoints")
    cluster = Cluster(lab, 4).run_until(90, *options)
    lab.call("gather", *cluster.folders)
    for folder in cluster.folders[1:]:
        shutil.rmtree(lab.path / folder)
    for step in (300, 600):
        lab.call("branch", "run", "--out", f"from{step}", "--from-step", step, "--duration", 100, *ALONE)
        assert lab.report(f"from{step}")["first_step"] == step
        lab.check(f"from{step}")


@pytest.mark.parametrize(
    ("words", "reason"),
    [
        ("run good run", "into itself"),
        ("run good nowhere", "is no folder"),
        ("run good empty", "holds no run"),
        ("run good other", "holds another run"),
        ("empty good", "holds no run that has begun"),
    ],
)
def test_a_wrong_folder_is_refused_before_anything_is_taken(lab, words, reason):
    for folder in ("run", "other"):
        lab.call("run", MODEL, "--out", folder, "--duration", 10)
    shutil.copytree(lab.path / "run", lab.path / "good")
    lab.call("resume", "good", "--duration", 20)
    (lab.path / "empty").mkdir()
    before = snapshot(lab.path / "run")
    assert reason in lab.call("gather", *words.split(), expect=2).stderr
    assert snapshot(lab.path / "run") == before


def test_a_folder_in_use_is_refused(lab):
    cluster = Cluster(lab, 2)
    cluster.start_endless(2)
    assert "is in use" in lab.call("gather", "run", "disk1", expect=2).stderr


def test_a_copy_that_was_resumed_by_itself_takes_no_step_back(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 20, "--audit")
    shutil.copytree(lab.path / "run", lab.path / "try")
    lab.call("resume", "run", "--duration", 80)
    for duration in (30, 40):  # which gives it the later epoch and options
        lab.call("resume", "try", "--duration", duration)
    lab.call("gather", "run", "try")
    lab.call("resume", "run")
    assert (lab.report()["first_step"], lab.report()["last_step"]) == (800, 800)
    lab.check()


def test_an_old_disk_that_was_resumed_by_itself_gets_the_later_steps(lab):
    lab.call("run", MODEL, "--out", "good", "--duration", 20, "--audit")
    shutil.copytree(lab.path / "good", lab.path / "run")
    lab.call("resume", "good", "--duration", 80)
    for duration in (30, 40):
        lab.call("resume", "run", "--duration", duration)
    lab.call("gather", "run", "good")
    assert lab.status()["last_saved_step"] == 800
    weights = ("--synapse-type", "learning")
    assert lab.call("weights", "run", *weights).stdout == lab.call("weights", "good", *weights).stdout
    assert "less than the 80 ms" in lab.call("resume", "run", "--duration", 40, expect=2).stderr
    lab.call("resume", "run")
    assert lab.report()["first_step"] == 800
    lab.check()


def test_nothing_is_taken_in_through_a_link(lab):
    leave(lab)
    (lab.path / "run/checkpoints").rename(lab.path / "large")
    (lab.path / "run/checkpoints").symlink_to(lab.path / "large")
    before = snapshot(lab.path / "large")
    assert "mends the folder" in gather(lab, expect=2)
    assert snapshot(lab.path / "large") == before


@pytest.mark.parametrize("lost", [["run.json"], ["run.json", "run.json.spare"]])
def test_a_leaver_without_its_run_json_still_gives_its_state(lab, lost):
    for folder in leave(lab).iterdir():
        for name in lost:
            (folder / name).unlink()
    gather(lab)
    goes_on_from_the_saved_step(lab)


def test_a_folder_that_nothing_ties_to_the_run_is_refused(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 50)
    (lab.path / "run/unknown").mkdir()
    for name in ("checkpoints", "record"):
        (lab.path / "run" / name).rename(lab.path / "run/unknown" / name)
    assert "has no intact run.json" in lab.call("gather", "run", "run/unknown", expect=2).stderr


@pytest.mark.parametrize("release, options", [("0.2.1", [ACCEPT]), ("0.5.1", [ACCEPT])])
def test_the_folder_of_an_earlier_release_is_taken_in(lab, release, options):
    stored(lab, f"{release}/host0", "first")
    run = stored(lab, f"{release}/host1")
    left = stored(lab, f"{release}/host0", "run/left")
    saved, record, before = lab.status()["last_saved_step"], spikes(lab, "first"), snapshot(left)
    for name in ("checkpoints", "record"):  # so that only the other has the state
        shutil.rmtree(run / name)
    lab.call("gather", "run", left)
    lab.call("resume", "run", "--duration", 100, *ALONE, *options, "--accept-missing-disks")
    assert lab.report()["first_step"] == saved > 0
    assert spikes(lab, "run").startswith(record) and snapshot(left) == before


def test_a_folder_that_was_still_being_copied_is_taken_in_again(lab):
    left = leave(lab)
    whole = shutil.copytree(left, lab.path / "whole")
    for part in left.glob("*/checkpoints/*/*.state"):
        part.write_bytes(part.read_bytes()[:100])
    assert "is damaged" in gather(lab)
    shutil.copytree(whole, left, dirs_exist_ok=True)
    gather(lab)
    goes_on_from_the_saved_step(lab)


@needs_gates
@pytest.mark.parametrize("passes", [0, 3, 9])
def test_an_intake_that_fails_is_repeated(lab, monkeypatch, passes):
    left = leave(lab, stays=2)
    before = snapshot(left)
    with Gates(lab, monkeypatch).closed("sync", "/run/", passes, errno.ENOSPC):
        assert "No space left" in gather(lab, expect=3)
    gather(lab)
    assert snapshot(left) == before
    goes_on_from_the_saved_step(lab)


@needs_gates
def test_a_copy_makes_up_for_a_file_that_cannot_be_read(lab, monkeypatch):
    spoil_sectors(lab, monkeypatch, leave(lab).glob("*/checkpoints/*/part*.state"))
    assert "Input/output error" in gather(lab, expect=3)
    assert "Input/output error" in gather(lab, "--accept-lost-steps")
    lab.call("resume", "run", "--duration", 60, *ALONE)
    assert lab.report()["first_step"] == 500
    for duration in (70, 80):
        lab.call("resume", "run", "--duration", duration)
    lab.check()


@needs_gates
def test_a_segment_that_cannot_be_read_fails_it_whatever_the_marks_say(lab, monkeypatch):
    """Only the first disk's mark says how much there is of a record that is spread."""
    left = leave(lab, stays=2)
    (segment, *_) = sorted(left.glob("warm0/record/*.spikes"))
    spoil_sectors(lab, monkeypatch, [segment.rename(left / "warm1/record" / segment.name)])
    shutil.rmtree(left / "warm0")
    for mark in left.glob("warm1/record/saved*"):
        mark.unlink()
    assert "Input/output error" in gather(lab, expect=3)


@needs_gates
def test_a_part_that_cannot_be_read_in_any_folder_is_given_up_only_on_request(lab, monkeypatch):
    spoil_sectors(lab, monkeypatch, leave(lab).glob("*/checkpoints/*/*.state"))
    resume = ("resume", "run", "--duration", 70, *ALONE)
    assert "Input/output error" in gather(lab, expect=3)
    gather(lab, "--accept-lost-steps")
    lab.call(*resume, "--accept-lost-steps")
    assert lab.report()["first_step"] < 500
    lab.check()


@pytest.mark.skipif(os.geteuid() == 0 and not shutil.which("setpriv"), reason="root can read anything")
@pytest.mark.parametrize(
    ("denied", "taken"), [("record", "checkpoints/step*/*"), ("checkpoints", "record/*.spikes")]
)
def test_a_folder_that_cannot_be_listed_leaves_nothing_else_behind(lab, denied, taken):
    other = leave(lab, stays=2) / "warm0"
    names = {file.relative_to(other) for file in other.glob(taken)}
    (other / denied).chmod(0o300)
    lab.callback((other / denied).chmod, 0o755)
    plain = ("setpriv", "--bounding-set=-dac_override,-dac_read_search") if os.geteuid() == 0 else ()
    assert lab.start("gather", "run", other, through=plain).end() == 3
    assert names and all((lab.path / "run" / name).exists() for name in names)
    assert lab.start("gather", "run", other, "--accept-lost-steps", through=plain).end() == 0


@pytest.mark.parametrize("harm", ["damaged", "missing"])
def test_the_model_is_mended_from_the_other_folders(lab, harm):
    left = leave(lab, stays=2)
    for file in (lab.path / "run/model").glob("model.toml*"):
        file.write_text("damaged") if harm == "damaged" else file.unlink()
    assert "restored run/model/model.toml" in gather(lab)
    shutil.rmtree(left)
    goes_on_from_the_saved_step(lab)


def test_the_verdict_on_earlier_results_is_taken_in(lab):
    for name in ("run", "judged"):
        shutil.copytree(DATA / "earlier-mistakes/twins", lab.path / name)
    lab.call("resume", "judged", ACCEPT)
    lab.call("gather", "run", "judged")
    assert manifest_of(lab.path / "run")["earlier_results"] == lab.status("judged")["earlier_results"]


def test_a_folder_whose_run_is_going_on_is_refused(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    backup = shutil.copytree(lab.path / "run", lab.path / "backup")
    before = snapshot(backup)
    lab.start("resume", "run", *ENDLESS).when_saved_again()
    assert "run is in use" in lab.call("gather", "backup", "run", expect=2).stderr
    assert snapshot(backup) == before


@seeds(4)
def test_of_two_files_with_one_name_the_intact_one_counts(lab, draw):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 50, "--processes", 2)
    run = lab.path / "run"
    names = [file.relative_to(run) for file in sorted(run.glob("**/*.s[tp]*")) if file.suffix != ".spare"]
    backup = shutil.copytree(run, lab.path / "backup").rename(run / "backup")
    for name in names:
        file = draw.choice([run, backup]) / name
        data = bytearray(file.read_bytes())
        data[draw.randrange(len(data))] ^= 1
        file.write_bytes(data)
    before = snapshot(backup)
    lab.call("gather", "run", backup)
    goes_on_from_the_saved_step(lab)
    assert snapshot(backup) == before


@pytest.mark.parametrize("name", ["export/run.json", "export/run.json.spare", "report.json"])
@pytest.mark.parametrize("kind", ["deep", "pipe"])
def test_an_odd_file_with_the_name_of_a_runs_is_passed_over(lab, name, kind):
    lab.call("run", MODEL, "--out", "run", "--duration", 10)
    file = lab.path / "run" / name
    file.parent.mkdir(exist_ok=True)
    file.unlink(missing_ok=True)
    if kind == "pipe":
        os.mkfifo(file)
    else:
        file.write_text('{"format":1,"tree":' + "[" * 400_000 + "]" * 400_000 + "}")
    assert lab.start("status", "run").process.wait(60) == 0
    lab.call("resume", "run", "--duration", 20)
    lab.check()


@pytest.mark.parametrize("machines", [1, 2])
def test_run_resume_begins_no_run_beside_gathered_folders(lab, machines):
    left = leave(lab, machines=2)
    (lab.path / "new").mkdir()
    (left / "warm1").rename(lab.path / "new/second")
    (lab.path / "run").rename(lab.path / "new/first")
    before = snapshot(lab.path / "new")
    cluster = Cluster(lab, machines)
    cluster.folders = ["empty", "new"][-machines:]
    for run in [cluster.run(each, "--resume", "--duration", 70) for each in cluster.all]:
        assert run.end() == 2
        assert "saved steps in new/first, new/second; bring the other folders" in run.log
    assert snapshot(lab.path / "new") == before
    assert not (lab.path / "empty").exists()
    lab.call("gather", "new/first", "new/second")
    lab.call("resume", "new/first", "--duration", 70, *ALONE)
    assert lab.report("new/first")["first_step"] == 500
    lab.check("new/first")
