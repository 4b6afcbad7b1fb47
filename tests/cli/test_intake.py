"""Other machines' folders inside a run's are taken in once, and stay as they are."""

import errno
import os
import shutil

import pytest
from cluster import Cluster
from earlier import ACCEPT, stored
from gates import Gates, needs_gates
from lab import MOCKS, MODEL
from seeds import seeds
from test_identity import ends, spikes, warm_up
from trees import plant, snapshot

ALONE = ("--hosts", "localhost")


def gather(lab, machines=3, stays=0):
    """The folder of the machine that stays becomes `run`, with the others in `run/left`."""
    folders = warm_up(Cluster(lab, machines))
    (lab.path / folders.pop(stays)).rename(lab.path / "run")
    for folder in folders:
        shutil.move(lab.path / folder, lab.path / "run/left" / folder)
    return lab.path / "run/left"


def goes_on_from_the_saved_step(lab):
    lab.call("resume", "run", "--duration", 70, *ALONE)
    assert lab.report()["first_step"] == 500
    lab.check()


@pytest.mark.parametrize("stays", [0, 2])
def test_subfolders_are_taken_in_once_and_stay_as_they_are(lab, stays):
    left = gather(lab, stays=stays)
    before = snapshot(left)
    assert "took in" in lab.call("resume", "run", "--duration", 60, *ALONE).stderr
    assert lab.report()["first_step"] == 500
    assert "took in" not in lab.call("resume", "run", "--duration", 70).stderr
    assert snapshot(left) == before
    shutil.rmtree(left)
    lab.check()


@pytest.mark.parametrize("leaver", [0, 1])
def test_the_folder_that_takes_a_leaver_in_stays_an_original(lab, leaver):
    cluster = Cluster(lab, 3)
    cluster.folders = warm_up(cluster)
    shutil.copytree(lab.path / cluster.folders[leaver], lab.path / cluster.folders[2] / "left")
    cluster.only([1 - leaver, 2]).resume_until(70, "--processes", 2)
    assert lab.report(cluster.folders[2])["first_step"] == 500
    lab.check(cluster.folders[1 - leaver])


@pytest.mark.parametrize(
    "reader", [("weights", "--synapse-type", "learning"), ("branch", "--out", "next", *ALONE)]
)
def test_a_reader_of_the_state_takes_in_what_the_folder_lacks(lab, reader):
    left = gather(lab)
    lab.call(reader[0], "run", *reader[1:])
    shutil.rmtree(left)
    goes_on_from_the_saved_step(lab)


def test_no_reader_changes_a_folder_that_has_what_it_needs(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    lab.call("resume", "run", "--duration", 50)
    (lab.path / "backup").rename(lab.path / "run/backup")
    before = snapshot(lab.path / "run")
    for words in (
        ("status",),
        ("spikes",),
        ("weights", "--synapse-type", "learning"),
        ("branch", "--out", "next"),
    ):
        lab.call(words[0], "run", *words[1:])
    assert snapshot(lab.path / "run") == before


def test_a_copy_that_was_resumed_by_itself_takes_no_step_back(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 20, "--audit")
    shutil.copytree(lab.path / "run", lab.path / "try")
    lab.call("resume", "run", "--duration", 80)
    for duration in (30, 40):  # which gives it the later epoch and options
        lab.call("resume", "try", "--duration", duration)
    weights = ("weights", "run", "--synapse-type", "learning")
    expected = lab.call(*weights).stdout
    (lab.path / "try").rename(lab.path / "run/try")
    before = snapshot(lab.path / "run")
    assert lab.call(*weights).stdout == expected
    assert snapshot(lab.path / "run") == before
    assert "took in" in lab.call("resume", "run").stderr
    assert (lab.report()["first_step"], lab.report()["last_step"]) == (800, 800)
    shutil.rmtree(lab.path / "run/try")
    lab.check()


def test_an_old_disk_that_was_resumed_by_itself_hides_no_later_subfolder(lab):
    lab.call("run", MODEL, "--out", "good", "--duration", 20, "--audit")
    shutil.copytree(lab.path / "good", lab.path / "run")
    lab.call("resume", "good", "--duration", 80)
    for duration in (30, 40):
        lab.call("resume", "run", "--duration", duration)
    (lab.path / "good").rename(lab.path / "run/good")
    assert lab.status()["last_saved_step"] == 800
    weights = ("weights", "run", "--synapse-type", "learning")
    for words in (weights, ("branch", "run", "--out", "next", "--duration", 90)):
        assert "has gone on in run/good" in lab.call(*words, expect=2).stderr
    assert "less than the 80 ms" in lab.call("resume", "run", "--duration", 40, expect=2).stderr
    lab.call("resume", "run")
    assert lab.report()["first_step"] == 800
    assert lab.call(*weights).stdout == lab.call("weights", "run/good", *weights[2:]).stdout
    lab.check()


def test_nothing_is_taken_in_through_a_link(lab):
    gather(lab)
    (lab.path / "run/checkpoints").rename(lab.path / "large")
    (lab.path / "run/checkpoints").symlink_to(lab.path / "large")
    before = snapshot(lab.path / "large")
    assert "mends the folder" in lab.call("weights", "run", "--synapse-type", "learning", expect=2).stderr
    assert snapshot(lab.path / "large") == before


@pytest.mark.parametrize("lost", [["run.json"], ["run.json", "run.json.spare"]])
def test_a_leaver_without_its_run_json_still_gives_its_state(lab, lost):
    for folder in gather(lab).iterdir():
        for name in lost:
            (folder / name).unlink()
    goes_on_from_the_saved_step(lab)


def test_a_subfolder_that_nothing_ties_to_the_run_is_named_and_ignored(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 50)
    (lab.path / "run/unknown").mkdir()
    for name in ("checkpoints", "record"):
        (lab.path / "run" / name).rename(lab.path / "run/unknown" / name)
    assert "run/unknown is ignored" in lab.call("resume", "run", "--duration", 70).stderr
    assert lab.report()["first_step"] == 0
    lab.check()


@pytest.mark.parametrize("release, options", [("0.2.1", [ACCEPT]), ("0.5.1", [ACCEPT])])
def test_the_folder_of_an_earlier_release_is_taken_in(lab, release, options):
    stored(lab, f"{release}/host0", "first")
    run = stored(lab, f"{release}/host1")
    left = stored(lab, f"{release}/host0", "run/left")
    saved, record, before = lab.status()["last_saved_step"], spikes(lab, "first"), snapshot(left)
    for name in ("checkpoints", "record"):  # so that only the subfolder has the state
        shutil.rmtree(run / name)
    lab.call("resume", "run", "--duration", 100, *ALONE, *options, "--accept-missing-disks")
    assert lab.report()["first_step"] == saved > 0
    assert spikes(lab, "run").startswith(record) and snapshot(left) == before


def test_a_new_machine_takes_in_a_leaver_once_it_knows_the_run(lab):
    folders = warm_up(Cluster(lab, 3))
    cluster = Cluster(lab, 2).renew_secret()
    (lab.path / folders[0]).rename(lab.path / "run")
    shutil.move(lab.path / folders[1], lab.path / "disk1/left")
    assert ends([cluster.resume(each, "--duration", 70) for each in cluster.all]) == [0, 0]
    assert lab.report()["first_step"] == 500
    lab.check()


def test_a_subfolder_that_was_still_being_copied_is_taken_in_again(lab):
    left = gather(lab)
    whole = shutil.copytree(left, lab.path / "whole")
    for part in left.glob("*/checkpoints/*/*.state"):
        part.write_bytes(part.read_bytes()[:100])
    assert "is damaged" in lab.call("weights", "run", "--synapse-type", "learning", expect=2).stderr
    shutil.copytree(whole, left, dirs_exist_ok=True)
    goes_on_from_the_saved_step(lab)


@needs_gates
@pytest.mark.parametrize("passes", [0, 3, 9])
def test_an_intake_that_fails_is_repeated(lab, monkeypatch, passes):
    left = gather(lab, stays=2)
    before = snapshot(left)
    with Gates(lab, monkeypatch).closed("sync", "/run/", passes, errno.ENOSPC):
        assert "cannot be taken in" in lab.call("resume", "run", *ALONE, expect=3).stderr
    assert snapshot(left) == before
    goes_on_from_the_saved_step(lab)


def spoil_sectors(lab, monkeypatch, files):
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    for file in files:
        (lab.path / f"read-{file.stat().st_ino}").symlink_to(str(errno.EIO))


@needs_gates
def test_a_copy_makes_up_for_a_file_that_cannot_be_read(lab, monkeypatch):
    spoil_sectors(lab, monkeypatch, gather(lab).glob("*/checkpoints/*/part*.state"))
    assert "Input/output error" in lab.call("resume", "run", "--duration", 60, *ALONE).stderr
    assert lab.report()["first_step"] == 500
    for duration in (70, 80):
        lab.call("resume", "run", "--duration", duration)
    lab.check()


@needs_gates
def test_a_part_that_cannot_be_read_in_any_subfolder_is_given_up_only_on_request(lab, monkeypatch):
    spoil_sectors(lab, monkeypatch, gather(lab).glob("*/checkpoints/*/*.state"))
    resume = ("resume", "run", "--duration", 70, *ALONE)
    assert "Input/output error" in lab.call(*resume, expect=3).stderr
    lab.call(*resume, "--accept-lost-steps")
    assert lab.report()["first_step"] < 500
    lab.check()


@needs_gates
def test_a_new_machine_gives_up_such_a_part_on_request_too(lab, monkeypatch):
    left = gather(lab)
    shutil.move(left, lab.path / "new/left")
    cluster = Cluster(lab, 2).renew_secret()
    cluster.folders = ["run", "new"]
    spoil_sectors(lab, monkeypatch, lab.path.glob("new/left/*/checkpoints/*/*.state"))
    cluster.resume_until(70, "--accept-lost-steps", "--timeout", 20)
    lab.check()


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
    goes_on_from_the_saved_step(lab)
    assert snapshot(backup) == before


def test_subfolders_make_up_for_later_damage_to_their_step(lab):
    gather(lab)
    lab.call("resume", "run", *ALONE, "--processes", 1)
    [part] = lab.path.glob("run/checkpoints/step0000000500-parts1-*/part0.state")
    part.write_bytes(part.read_bytes()[:200] + b"damage" + part.read_bytes()[206:])
    goes_on_from_the_saved_step(lab)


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


def test_a_users_large_run_json_in_a_subfolder_is_not_read(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 10)
    [file] = plant(lab.path / "run", "export/run.json")
    os.truncate(file, size := 1 << 30)
    command = lab.start("status", "run")
    _, status, usage = os.wait4(command.pid, 0)
    assert status == 0 and usage.ru_maxrss * 1024 < size / 2


@pytest.mark.parametrize("machines", [1, 2])
def test_run_resume_begins_no_run_beside_gathered_folders(lab, machines):
    left = gather(lab, machines=2)
    (lab.path / "new").mkdir()
    (left / "warm1").rename(lab.path / "new/second")
    (lab.path / "run").rename(lab.path / "new/first")
    before = snapshot(lab.path / "new")
    cluster = Cluster(lab, machines)
    cluster.folders = ["empty", "new"][-machines:]
    for run in [cluster.run(each, "--resume", "--duration", 70) for each in cluster.all]:
        assert run.end() == 2
        assert "saved steps in new/first, new/second; put the other folders" in run.log
    assert snapshot(lab.path / "new") == before
    assert not (lab.path / "empty").exists()
    (lab.path / "new/second").rename(lab.path / "new/first/second")
    lab.call("resume", "new/first", "--duration", 70, *ALONE)
    assert lab.report("new/first")["first_step"] == 500
    lab.check("new/first")
