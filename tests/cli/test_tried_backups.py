"""A backup that was resumed to try it, and then restored, passes neither for the run nor for its options."""

import json
import shutil

import pytest
from cluster import Cluster, kill_all
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import ENDLESS, MODEL, until
from test_forgotten_machines import branch
from test_identity import ends
from test_replaced_machines import expect_own_options, restore, try_backup_last
from witnesses import LOST_STEPS, WITNESS_ONLY_HERE, expect_kept_steps, resume_all, resume_elsewhere

QUESTION = "may be a backup that was tried"


def back_up(lab, cluster):
    backup = Cluster(lab, len(cluster.all))
    backup.folders = [f"backup-{folder}" for folder in cluster.folders]
    for folder in cluster.folders:
        shutil.copytree(lab.path / folder, lab.path / f"backup-{folder}")
    return backup


def gather_in_restored_folder(lab, cluster):
    restore(lab, "run")
    for folder in cluster.folders[1:]:
        shutil.move(lab.path / folder, lab.path / "run" / folder)


def own_timeout(lab, folder):
    """That of machine 2."""
    return json.loads((lab.path / folder / "machine-2.json").read_text())["options"]["timeout"]


def test_a_killed_trial_does_not_block_a_branch(lab):
    cluster = Cluster(lab, 3).run_until(50, "--evict-after", 100)
    backup = back_up(lab, cluster)
    cluster.resume_until(80)
    trial = [backup.resume(each, *ENDLESS, "--checkpoint-every", "never", LOST_STEPS) for each in backup.all]
    for run in trial:
        run.when(lambda status: status["state"] == "running" and status["done_step"] > 500, "the trial")
    kill_all(trial)
    restore(lab, "disk2")
    assert ends(branch(cluster, "--duration", 90)) == [0] * 3
    assert lab.report("branch0")["first_step"] == 800
    lab.check("branch0")


@pytest.mark.parametrize("machines", [1, 2])
def test_gathered_folders_that_have_come_further_make_it_ask_for_the_options(lab, machines):
    cluster = Cluster(lab, 3).run_until(50)
    backup = back_up(lab, cluster)
    cluster.resume_until(80)
    backup.resume_until(55, "--routing", "routed", LOST_STEPS)
    backup.resume_until(60)
    gather_in_restored_folder(lab, cluster)
    rest = cluster.only(range(machines)).renew_secret()
    for _ in range(2):  # The first has taken the files in.
        runs = [rest.resume(each) for each in rest.all]
        assert ends(runs) == [2] * machines and QUESTION in runs[0].log
        assert "--duration is 60 in it and 80 in another" in runs[0].log
    rest.resume_until(90, "--routing", "auto")
    expect_own_options(lab, rest)
    assert ends([rest.resume(each) for each in rest.all]) == [0] * machines


def test_gathered_folders_that_have_gone_on_since_the_trial_give_their_options(lab):
    cluster = Cluster(lab, 3).run_until(50)
    backup = back_up(lab, cluster)
    for duration in (55, 60):
        backup.resume_until(duration, "--routing", "routed")
    cluster.resume_until(80, LOST_STEPS)  # Those of the trial.
    gather_in_restored_folder(lab, cluster)
    lab.call("resume", "run", "--hosts", "localhost")
    expect_own_options(lab, cluster.only([0]))


def test_two_restored_disks_of_three_make_it_ask_for_the_options(lab):
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, 60, every=1000)
    for folder in cluster.folders[:2]:
        restore(lab, folder)
    cluster.renew_secret()
    runs = [cluster.resume(each) for each in cluster.all]
    assert ends(runs) == [2] * 3 and QUESTION in runs[0].log


@pytest.mark.parametrize("gatherer", ["run", "disk1"])
def test_so_does_a_folder_that_is_gathered_in_either_of_them(lab, gatherer):
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, 60, every=1000)
    two = cluster.only([0, 1]).renew_secret()
    for folder in two.folders:
        restore(lab, folder)
    shutil.move(lab.path / "disk2", lab.path / gatherer / "disk2")
    for _ in range(2):  # The first has taken the files in.
        runs = [two.resume(each) for each in two.all]
        assert ends(runs) == [2] * 2 and QUESTION in runs[0].log
    answers = ("--duration", 90, "--routing", "auto", "--checkpoint-every", "auto")
    runs = [two.resume(each, *answers) for each in two.all]
    assert ends(runs) == [0] * 2
    loss = "has come to step 800, but its state cannot be loaded; recomputing from step 600"
    assert loss in runs[two.folders.index(gatherer)].log
    lab.check()
    assert ends([two.resume(each) for each in two.all]) == [0] * 2


def gather_on_new_disk(lab, cluster, folder):
    (lab.path / "new").mkdir()
    shutil.move(lab.path / folder, lab.path / "new/gathered")
    cluster.folders = ["new" if each == folder else each for each in cluster.folders]


@pytest.mark.parametrize("intact", ["run", "disk2"])
def test_so_does_a_folder_that_is_gathered_on_a_new_disk(lab, intact):
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, 60, every=1000)
    for folder in {*cluster.folders} - {intact}:
        restore(lab, folder)
    gather_on_new_disk(lab, cluster, intact)
    cluster.renew_secret()
    for _ in range(2):
        runs = [cluster.resume(each) for each in cluster.all]
        assert ends(runs) == [2] * 3 and "--duration is 60 in it and 80 in another" in runs[0].log
    cluster.resume_until(90, "--routing", "auto", "--checkpoint-every", "auto")
    lab.check(cluster.folders[0])
    assert ends([cluster.resume(each) for each in cluster.all]) == [0] * 3


def restore_one_and_gather_the_other(lab):
    """The backup was never tried, and the run has been lengthened twice since."""
    cluster = Cluster(lab, 2).run_until(50)
    back_up(lab, cluster)
    for duration in (70, 80):
        cluster.resume_until(duration)
    restore(lab, "run")
    gather_on_new_disk(lab, cluster, "disk1")
    return cluster.renew_secret()


def test_so_does_it_beside_a_backup_that_was_never_tried(lab):
    cluster = restore_one_and_gather_the_other(lab)
    runs = [cluster.resume(each) for each in cluster.all]
    assert ends(runs) == [2] * 2 and "--duration is 50 in it and 80 in another" in runs[0].log


@pytest.mark.parametrize("command", ["resume", "run"])
def test_a_new_disk_takes_the_steps_of_a_gathered_folder_but_the_options_of_the_command(lab, command):
    cluster = restore_one_and_gather_the_other(lab)
    cluster.resume_until(90) if command == "resume" else cluster.run_until(90, "--resume")
    assert lab.report()["first_step"] == 800
    lab.check()
    for name in ("run.json", "run.json.spare"):
        assert json.loads((lab.path / "new" / name).read_text())["options"]["duration"] == "90"
    assert (lab.path / "new/machine-1.json").exists()


def test_so_does_run_resume_if_that_folder_has_lost_its_run_json(lab):
    cluster = restore_one_and_gather_the_other(lab)
    (lab.path / "new/gathered/run.json").unlink()
    cluster.run_until(90, "--resume")
    assert lab.report()["first_step"] == 800
    lab.check()


def test_without_the_spare_too_it_says_that_the_folder_is_ignored(lab):
    cluster = restore_one_and_gather_the_other(lab)
    for name in ("run.json", "run.json.spare"):
        (lab.path / "new/gathered" / name).unlink()
    runs = [cluster.run(each, "--duration", 90, "--resume") for each in cluster.all]
    expect_kept_steps(runs, 800)
    assert "new/gathered is ignored" in runs[1].log
    cluster.run_until(90, "--resume", LOST_STEPS)


def restore_one_and_gather_a_shared_one(lab):
    cluster = Cluster(lab, 3)
    cluster.folders[2] = "disk1"
    cluster.run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup-run")
    cluster.resume_until(80)
    restore(lab, "run")
    gather_on_new_disk(lab, cluster, "disk1")
    return cluster.renew_secret()


@pytest.mark.parametrize("command", ["resume", "run"])
def test_so_does_a_new_disk_that_two_machines_share(lab, command):
    cluster = restore_one_and_gather_a_shared_one(lab)
    cluster.resume_until(90) if command == "resume" else cluster.run_until(90, "--resume")
    assert lab.report()["first_step"] == 800
    lab.check()
    assert all((lab.path / f"new/machine-{each}.json").exists() for each in (1, 2))


@pytest.mark.parametrize("command", ["resume", "run"])
@pytest.mark.parametrize("set_up", [restore_one_and_gather_the_other, restore_one_and_gather_a_shared_one])
def test_a_new_disk_with_a_gathered_folder_keeps_no_refused_duration(lab, command, set_up):
    """Only the gathered steps forbid that duration, so no machine leaves before all have the model."""
    cluster = set_up(lab)
    give = cluster.resume if command == "resume" else lambda *words: cluster.run(*words, "--resume")
    runs = [give(each, "--duration", 70) for each in cluster.all]
    assert {*ends(runs)} == {2} and any("saved" in run.log for run in runs)
    assert not [*lab.path.glob("new/run.json*")]
    cluster.resume_until(90)
    assert lab.report()["first_step"] == 800
    lab.check()


@needs_gates
@open_bug(1177, "a new disk waits for the model of machines that have refused the command")
def test_a_new_disk_that_is_slow_to_get_the_model_refuses_with_the_others(lab, monkeypatch):
    cluster = Cluster(lab, 2).run_until(50).renew_secret()
    cluster.folders[1] = "new"
    gates = Gates(lab, monkeypatch)
    holder = cluster.resume(0, "--duration", 10)
    holder.when_logged("waiting for")
    with gates.closed("mkdir", "new/model."):
        new = cluster.resume(1, "--duration", 10, "--timeout", 3)
        assert holder.end() == 2 and "already saved" in holder.log
    demand(new.end() == 2)


def gather_a_trial_while_the_others_wait(lab):
    cluster = Cluster(lab, 3).run_until(50)
    backup = back_up(lab, cluster)
    for duration in (55, 60):
        backup.resume_until(duration)
    runs = resume_all(cluster, *ENDLESS, "--checkpoint-every", 30, LOST_STEPS)  # Those of the trial.
    runs[2].when_saved_again()
    kill_all([runs[2]])
    restore(lab, "disk2")
    gather_on_new_disk(lab, cluster, "disk2")
    return cluster, runs[:2]


def test_a_new_disk_that_joins_waiting_machines_drops_the_options_of_a_gathered_trial(lab):
    cluster, _ = gather_a_trial_while_the_others_wait(lab)
    cluster.resume(2).when_saved_again()
    own, new = (json.loads((lab.path / each / "run.json").read_text()) for each in ("run", "new"))
    assert (new["revision"], new["options"]["duration"]) == (own["revision"], own["options"]["duration"])
    assert (lab.path / "new/machine-2.json").exists()


@needs_gates
@open_bug(1293, "the second start takes a gathered trial's options for their higher revision")
def test_it_drops_them_too_if_it_is_killed_after_the_intake_and_resumed(lab, monkeypatch):
    cluster, waiting = gather_a_trial_while_the_others_wait(lab)
    with Gates(lab, monkeypatch).closed("sync", "new/*machine-2.json") as wait_until_held:
        first = cluster.resume(2)
        wait_until_held()
        assert "took in" in first.log
        kill_all([first])
    late = cluster.resume(2)
    until(lambda: "going on" in late.log or any(run.process.poll() for run in (late, *waiting)), "an outcome")
    own, new = (json.loads((lab.path / each / "run.json").read_text()) for each in ("run", "new"))
    demand(new["options"]["duration"] == own["options"]["duration"] and "going on" in late.log)


@needs_gates
@open_bug(1294, "a machine that is resumed within a start notes that its folder has missed an epoch")
def test_a_shared_new_disk_keeps_its_gathered_steps_if_a_machine_is_killed_in_the_start(lab, monkeypatch):
    cluster = restore_one_and_gather_a_shared_one(lab)
    with Gates(lab, monkeypatch).closed("sync", "new/model.") as wait_until_held:
        runs = [cluster.resume(each, "--duration", 90) for each in cluster.all]
        wait_until_held()
        for run in runs[1:]:
            run.when_logged("getting the model")
        kill_all([runs[1]])
    runs[2].when_logged("took in")
    runs[1] = cluster.resume(1, "--duration", 90)

    def is_refused():
        return any("has gone on without the folders" in run.log for run in runs)

    until(lambda: is_refused() or all(run.process.poll() is not None for run in runs), "an outcome")
    demand(not is_refused())
    assert ends(runs) == [0] * 3 and lab.report()["first_step"] == 800
    lab.check()


@open_bug(1255, "a latecomer's trial passes for a later epoch of the run")
def test_waiting_machines_stay_if_that_trial_is_younger_than_their_start(lab):
    cluster = Cluster(lab, 3).run_until(50, *WITNESS_ONLY_HERE)
    backup = back_up(lab, cluster)
    runs = [cluster.resume(each, *ENDLESS, "--checkpoint-every", 30) for each in cluster.all]
    runs[2].when(lambda status: status["state"] == "running" and status["last_saved_step"] > 1000, "a save")
    kill_all([runs.pop()])
    assert ends(resume_elsewhere(backup, "--duration", 55)) == [0] * 3
    restore(lab, "disk2")
    late = cluster.resume(2)
    until(lambda: "going on" in late.log or any(run.process.poll() for run in runs), "an outcome")
    demand("going on" in late.log)


def test_a_trial_and_another_run_on_a_new_disk_raise_no_question(lab):
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, 60)
    restore(lab, "disk2")
    gather_on_new_disk(lab, cluster, "disk2")
    lab.call("run", MODEL, "--out", "new/another", "--duration", 100, "--routing", "routed")
    cluster.resume_until(90)
    expect_own_options(lab, cluster)


def try_backup_with_another_timeout(lab):
    cluster = Cluster(lab, 3).run_until(50, "--timeout", 77)
    backup = back_up(lab, cluster)
    cluster.resume_until(80)
    backup.resume_until(60, "--timeout", 66, LOST_STEPS)
    return cluster


def test_a_restored_machine_drops_its_own_options_of_the_trial(lab):
    cluster = try_backup_with_another_timeout(lab)
    restore(lab, "disk2")
    cluster.resume_until(90)
    for name in ("run.json", "machine-2.json"):
        assert json.loads((lab.path / "disk2" / name).read_text())["options"]["timeout"] == "77"


def test_a_copy_that_was_never_tried_keeps_its_own_options_when_it_joins_waiting_machines(lab):
    cluster = Cluster(lab, 3)
    runs = [
        cluster.run(each, *ENDLESS, "--checkpoint-every", 30, "--timeout", 75 + each) for each in cluster.all
    ]
    runs[2].when_saved_again()
    kill_all([runs[2]])
    shutil.copytree(lab.path / "disk2", lab.path / "backup-disk2")
    restore(lab, "disk2")
    cluster.resume(2).when_saved_again()
    assert own_timeout(lab, "disk2") == "77"


@open_bug(1135, "a branch takes a machine's own options from an origin that was set aside")
def test_a_branch_drops_the_options_of_the_trial_too(lab):
    cluster = try_backup_with_another_timeout(lab)
    restore(lab, "disk2")
    assert ends(branch(cluster, "--duration", 90)) == [0] * 3
    demand(own_timeout(lab, "branch2") == "77")


@open_bug(1135, "a machine that comes late is never set aside")
def test_so_does_a_restored_machine_that_joins_waiting_ones(lab):
    cluster = try_backup_with_another_timeout(lab)
    runs = [cluster.resume(each, *ENDLESS, "--checkpoint-every", 30) for each in cluster.all]
    runs[2].when_saved_again()
    kill_all([runs[2]])
    restore(lab, "disk2")
    cluster.resume(2).when_saved_again()
    demand(own_timeout(lab, "disk2") == "77")
