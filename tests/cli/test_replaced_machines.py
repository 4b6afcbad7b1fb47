"""A machine is replaced, its successor saves and goes down, and the only other disk forgets that."""

import json
import os
import re
import shutil
import socket
import time

import pytest
from cluster import Cable, Cluster, kill_all
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import until
from test_cut_off_witness import begin, first_step_of, waiting_resume
from test_identity import ends
from test_old_disks import (
    forget_barred_secrets,
    forget_last_save,
    note_of_place,
    notes_of,
    put_back,
    reboot,
    take_snapshot,
)
from test_rivals import when_ranks_start
from witnesses import LOST_STEPS, expect_kept_steps, resume_all

REFUSAL = "needs a new secret"


def resume_unless_refused(cluster):
    runs = [cluster.resume(machine) for machine in cluster.all]
    signs = ("going on from", "recomputing")
    until(lambda: runs[0].process.poll() or any(sign in runs[0].log for sign in signs), "an outcome")
    if not runs[0].process.poll():
        return runs
    assert ends(runs) == [2] * len(runs) and all(REFUSAL in run.log for run in runs)
    return None


def save_twice(runs):
    runs[-1].when_saved_again()
    saved = runs[-1].when_saved_again()["last_saved_step"]
    kill_all(runs)
    return saved


def replace_and_forget(lab, cluster, first, fate):
    """Gives the cluster with the successors, and the step that it has saved."""
    kill_all([first])
    take_snapshot(lab, "run")
    memory = {note: note.read_bytes() for note in notes_of(lab, cluster, 0)}
    elsewhere = Cluster(lab, len(cluster.all))  # out of the old machines' reach
    elsewhere.folders[1:] = [f"new-{folder}" for folder in cluster.folders[1:]]
    if "c" in cluster.folders:  # two empty disks would be one too many
        shutil.copytree(lab.path / "c", lab.path / "new-c", ignore=shutil.ignore_patterns("status"))
    # The user makes a new secret only when told to.
    saved = save_twice(resume_unless_refused(elsewhere) or resume_unless_refused(elsewhere.renew_secret()))
    forget_barred_secrets(lab, "run")
    forget_last_save(lab, cluster, 0)
    put_back(lab, "run") if fate == "put back" else shutil.rmtree(lab.path / "run")
    for note, content in memory.items():
        note.write_bytes(content) if fate == "put back" else note.unlink()
    return elsewhere, saved


def expect_saved_step(cluster, replaced, elsewhere, saved):
    """The first machine is resumed within the old machines' reach."""
    cluster.secret = elsewhere.secret
    first = cluster.resume(0)
    until(lambda: first.process.poll() or "going on from" in first.log or "secret" in first.log, "an outcome")
    until(lambda: "going on from" in first.log or "waiting for" in first.log, "a wait")
    assert "going on from" not in first.log and "getting the model" not in first.log
    kill_all([first, *replaced])
    if len(cluster.all) == 2:
        elsewhere.renew_secret()
    elsewhere.finish(at_least=saved)


@pytest.mark.parametrize("fate", ["lost", "put back"])
def test_its_waiting_resume_takes_no_step_back(lab, fate):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    replaced = waiting_resume(cluster, 1)
    expect_saved_step(cluster, [replaced], *replace_and_forget(lab, cluster, runs[0], fate))


def test_it_takes_no_step_back_with_a_machine_that_was_put_back_with_its_memory(lab):
    cluster, (first, *replaced) = begin(lab, "ab")
    expect_saved_step(cluster, replaced, *replace_and_forget(lab, cluster, first, "put back"))


def test_two_of_them_take_no_step_back(lab):
    cluster, (first, *replaced) = begin(lab, "abc")
    kill_all([first])
    replaced[-1].when_waiting_for([0])  # Its folder is then still enough to be copied.
    expect_saved_step(cluster, replaced, *replace_and_forget(lab, cluster, first, "lost"))


def test_resuming_it_takes_no_step_back(lab):
    cluster, runs = begin(lab, "ab")
    kill_all(runs)
    later = replace_and_forget(lab, cluster, runs[0], "lost")
    assert not resume_unless_refused(cluster)  # even if the first machine has the old secret again
    expect_saved_step(cluster, [waiting_resume(cluster, 1)], *later)


def test_two_of_them_take_no_step_back_even_with_the_old_secret(lab):
    cluster, runs = begin(lab, "abc")
    cluster.stop(runs)
    _, saved = replace_and_forget(lab, cluster, runs[0], "lost")
    expect_kept_steps(resume_all(cluster), saved)


def test_a_snapshot_with_the_old_secret_takes_no_step_back(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    _, saved = replace_and_forget(lab, cluster, runs[0], "put back")
    expect_kept_steps(resume_all(cluster), saved)


def test_it_takes_no_step_back_even_with_a_new_secret(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    _, saved = replace_and_forget(lab, cluster, runs[0], "lost")
    cluster.renew_secret()
    expect_kept_steps(resume_all(cluster), saved)


def test_machines_that_were_replaced_one_by_one_do_not_vouch_for_each_other(lab):
    cluster, runs = begin(lab, "abc")
    kill_all(runs)
    for machine in (1, 2):
        cluster.folders[machine] += "-successor"
        save_twice(resume_unless_refused(cluster))
    reboot(lab, cluster, cluster.all)
    cluster.folders = ["empty", "b", "c"]
    assert not resume_unless_refused(cluster)


@pytest.mark.parametrize(("disks", "lost"), [("ab", "b"), ("aab", "b"), ("abc", "c"), ("abcd", "bd")])
def test_a_new_secret_is_needed_unless_most_disks_stay(lab, disks, lost):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    reboot(lab, cluster, cluster.all)
    for folder in lost:
        shutil.rmtree(lab.path / folder)
    if disks != "abc":
        assert not resume_unless_refused(cluster)
        cluster.renew_secret()
    first, *_ = resume_unless_refused(cluster)
    assert ("only one of the run's disks" in first.log) == ("c" not in disks)


@open_bug(925, "half of the disks, lost with a reboot, need a new secret")
def test_a_lost_rack_needs_no_new_secret_after_its_reboot(lab):
    cluster = Cluster(lab, 6).run_until(50)
    reboot(lab, cluster, [3, 4, 5])
    for folder in cluster.folders[3:]:
        shutil.rmtree(lab.path / folder)
    runs = [cluster.resume(machine, "--duration", 90) for machine in cluster.all]
    statuses = ends(runs)
    is_refused = REFUSAL in runs[0].log
    assert statuses == [2 if is_refused else 0] * 6
    if is_refused:
        cluster.renew_secret().resume_until(90)
    assert lab.report()["first_step"] == 500
    demand(not is_refused, runs[0].log)


@pytest.mark.parametrize(("disks", "lost"), [("ab", [0]), ("ab", [1]), ("aab", [0, 1]), ("abcd", [2, 3])])
@pytest.mark.parametrize("end", ["stop", "crash"])
def test_machines_that_have_only_lost_their_folders_need_no_new_secret(lab, disks, lost, end):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs) if end == "stop" else kill_all(runs)
    saved = lab.status()["last_saved_step"]
    for folder in {cluster.folders[machine] for machine in lost}:
        shutil.rmtree(lab.path / folder)
    cluster.finish(at_least=saved)


@pytest.mark.parametrize(
    ("disks", "lost"), [("abc", [2]), ("abc", [1]), ("abc", [0]), ("ab", [1]), ("abcd", [2, 3])]
)
def test_one_that_has_lost_its_folder_after_a_stop_dismisses_no_rebooted_machines(lab, disks, lost):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    saved = lab.status()["last_saved_step"]
    reboot(lab, cluster, {*cluster.all} - {*lost})
    for machine in lost:
        shutil.rmtree(lab.path / cluster.folders[machine])
    cluster.finish(at_least=saved)


@pytest.mark.parametrize("later", ["successor", "other list", "alone"])
def test_a_machine_that_has_gone_on_and_lost_its_folder_does_not_vouch_for_an_old_one(lab, later):
    old = Cluster(lab, 2).run_until(50)
    new = Cluster(lab, 2) if later == "other list" else old.only(old.all)
    new.folders[1] = "successor"
    (new.only([0]) if later == "alone" else new.renew_secret()).resume_until(70)
    shutil.rmtree(lab.path / "run")
    expect_demand(old)


@pytest.mark.parametrize("later", [["larger", "successor"], ["successor", "run"], ["larger"]], ids="-".join)
def test_nor_does_one_that_has_gone_on_in_a_copy_under_another_path_or_index(lab, later):
    old = Cluster(lab, 2).run_until(50)
    copy = lab.path / ("run" if "run" in later else "larger")
    shutil.copytree((lab.path / "run").rename(lab.path / "smaller"), copy)
    new = Cluster(lab, len(later)).renew_secret()
    new.folders = later
    new.resume_until(70)
    shutil.rmtree(copy)
    expect_demand(old)


def test_a_machine_whose_disk_was_moved_does_not_vouch_for_a_replaced_one(lab):
    old = Cluster(lab, 3).run_until(50)
    place = note_of_place(lab, old, 1)
    [token] = place.parent.glob(f"{place.name.partition('-1-')[0]}-met-*-by1-*")
    memory = {note: note.read_bytes() for note in (token, *notes_of(lab, old, 1))}
    new = Cluster(lab, 3)
    new.folders[1:] = ["moved", "successor"]
    (lab.path / "disk1").rename(lab.path / "moved")
    new.resume_until(70)
    for note, content in memory.items():
        note.touch(0o600)
        note.write_bytes(content)
    shutil.rmtree(lab.path / "run")
    expect_demand(old)


def test_a_secret_is_new_only_if_the_run_has_had_neither_its_text_nor_its_file(lab):
    """A replaced machine may still have the text, or read the file again in a shared home folder."""
    cluster, runs = begin(lab, "ab")
    kill_all(runs)
    cluster.folders[1] = "second"
    save_twice(resume_unless_refused(cluster.renew_secret()))
    cluster.folders[1] = "third"
    shutil.copy(lab.path / "secret", lab.path / "moved")
    (lab.path / "secret").write_text("a new text in the first file")
    for secret in (cluster.secret, "moved", "secret"):
        cluster.secret = secret
        assert not resume_unless_refused(cluster)
    cluster.renew_secret().finish()


def test_a_disk_that_has_lost_its_machine_file_still_knows_its_secret(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    shutil.rmtree(lab.path / "b")
    (lab.path / "run/machine-0.json").unlink()
    assert not resume_unless_refused(cluster)
    cluster.renew_secret().finish()


def test_a_disk_that_has_lost_its_mark_still_asks_for_a_new_secret(lab):
    cluster = Cluster(lab, 2).run_until(50)
    for mark in (lab.path / "run/record").glob("saved*"):
        mark.unlink()
    cluster.folders[1] = "successor"
    expect_demand(cluster)
    cluster.renew_secret().resume_until(90)
    lab.check()


def test_going_on_alone_first_does_not_spare_the_new_secret(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    save_twice(resume_unless_refused(cluster.only([0])))
    cluster.folders[1] = "successor"
    assert not resume_unless_refused(cluster)


def test_a_list_that_leaves_out_most_disks_needs_a_new_secret(lab):
    """Those could later take in the lost disk of a machine that stayed."""
    cluster = Cluster(lab, 5).run_until(50)
    for folder in cluster.folders[2:]:
        shutil.copytree(lab.path / folder, lab.path / "run" / folder)
    two = cluster.only([0, 1])
    runs = [two.resume(machine, "--duration", 70) for machine in two.all]
    assert ends(runs) == [2, 2] and REFUSAL in runs[0].log
    two.renew_secret().finish()


def test_the_old_secret_stays_refused_once_a_new_one_was_needed(lab):
    cluster = Cluster(lab, 2).run_until(50)
    cluster.folders[1] = "successor"
    old = cluster.only(cluster.all)
    cluster.renew_secret().resume_until(60)
    runs = [old.resume(machine, "--duration", 70) for machine in old.all]
    assert ends(runs) == [2, 2] and "may still have this secret" in runs[0].log
    cluster.finish()


def test_the_new_secret_still_serves_after_a_start_that_has_failed(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    reboot(lab, cluster, [1])
    shutil.rmtree(lab.path / "b")
    direct = cluster.renew_secret().only(cluster.all)
    Cable(cluster, lambda offset, position, data: data if offset == 0 else b"")
    runs = [cluster.resume(machine) for machine in cluster.all]
    when_ranks_start(runs)
    kill_all(runs)
    direct.finish()


def test_a_run_that_was_copied_whole_needs_no_new_secret(lab):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    for folder in cluster.folders:
        shutil.copytree((lab.path / folder).rename(lab.path / f"old-{folder}"), lab.path / folder)
    cluster.finish()


def test_a_run_that_was_copied_whole_needs_none_after_a_crash_between_its_first_marks(lab, monkeypatch):
    cluster = Cluster(lab, 2).run_until(50)
    for folder in cluster.folders:
        shutil.copytree((lab.path / folder).rename(lab.path / f"old-{folder}"), lab.path / folder)
    with Gates(lab, monkeypatch).closed("sync", "disk1/record/saved") as reached:
        runs = [cluster.resume(each, "--duration", 70) for each in cluster.all]
        reached()
        until(lambda: [*lab.path.glob("run/record/*.running")], "the first disk's mark")
        kill_all(runs)
    cluster.finish()


def copy_whole(lab, cluster):
    for folder in cluster.folders:
        shutil.copytree((lab.path / folder).rename(lab.path / f"old-{folder}"), lab.path / folder)


def crash_before_marks(cluster, gates, held, marked, duration=70, options=()):
    with gates.closed("sync", f"{held}/record/saved") as reached:
        runs = [cluster.resume(each, "--duration", duration, *options) for each in cluster.all]
        reached()
        glob = cluster.lab.path.glob
        until(lambda: all([*glob(f"{folder}/record/*.running")] for folder in marked), "the other marks")
        kill_all(runs)


def test_nor_does_a_copy_whose_marks_were_uneven_after_another_crash(lab, monkeypatch):
    cluster, gates = Cluster(lab, 2).run_until(50), Gates(lab, monkeypatch)
    crash_before_marks(cluster, gates, "disk1", ["run"])
    copy_whole(lab, cluster)
    crash_before_marks(cluster, gates, "", [])
    cluster.finish()


def test_nor_does_a_copy_of_three_disks_with_a_damaged_machine_file(lab):
    cluster = Cluster(lab, 3).run_until(50)
    copy_whole(lab, cluster)
    (lab.path / "disk1/machine-1.json").write_text("damaged")
    cluster.finish()


def expect_demand(cluster):
    runs = [cluster.resume(machine, "--duration", 90) for machine in cluster.all]
    assert ends(runs) == [2] * len(runs) and REFUSAL in runs[0].log


@pytest.mark.parametrize(
    "damaged", [["run/machine-*"], ["run/machine-*", "run/record/saved*"], ["*/machine-*"]]
)
def test_two_backups_need_a_new_secret_beside_an_original_with_a_damaged_machine_file(lab, damaged):
    cluster = Cluster(lab, 3).run_until(50)
    for machine in (1, 2):
        shutil.copytree(lab.path / cluster.folders[machine], lab.path / f"backup{machine}")
        cluster.folders[machine] = f"backup{machine}"
    for pattern in damaged:
        for file in lab.path.glob(pattern):
            file.write_text("damaged")
    expect_demand(cluster)
    cluster.renew_secret().finish()


@pytest.mark.parametrize("copy", [shutil.copy2, os.link])
def test_files_that_are_copied_back_into_their_folder_take_no_step_back(lab, copy):
    cluster = Cluster(lab, 2).run_until(50)
    old = cluster.only(cluster.all)
    shutil.copytree(lab.path / "run", lab.path / "backup", copy_function=copy)
    cluster.folders[1] = "successor"
    cluster.renew_secret().resume_until(70)
    reboot(lab, cluster, cluster.all)
    for entry in (lab.path / "run").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(lab.path / "backup", lab.path / "run", copy_function=copy, dirs_exist_ok=True)
    expect_demand(old)


@pytest.mark.parametrize("old", [["empty", "disk1", "disk2"], ["disk1", "disk2"]])
def test_one_that_died_in_the_recovery_of_a_successor_does_not_vouch_for_the_predecessor(
    lab, monkeypatch, old
):
    cluster = Cluster(lab, 3).run_until(50)
    cluster.folders[2] = "new2"
    crash_before_marks(cluster, Gates(lab, monkeypatch), "disk1", ["run", "new2"])
    cluster.folders[1] = "new1"
    cluster.resume_until(80)
    reboot(lab, cluster, cluster.all)
    cluster.folders[-len(old) :] = old
    expect_demand(cluster.only(cluster.all[-len(old) :]))


def test_a_crash_between_marks_and_any_lost_disk_of_three_need_no_new_secret(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(50)
    crash_before_marks(cluster, Gates(lab, monkeypatch), "disk1", ["run", "disk2"])
    reboot(lab, cluster, cluster.all)
    shutil.rmtree(lab.path / "run")
    cluster.finish()


def test_successors_use_up_a_new_secret_though_the_machine_that_stays_has_no_mark(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(50)
    cluster.folders[1:] = ["second1", "second2"]
    crash_before_marks(
        cluster.renew_secret(), Gates(lab, monkeypatch), "run", cluster.folders[1:], options=[LOST_STEPS]
    )
    reboot(lab, cluster, cluster.all)
    cluster.folders[1:] = ["third1", "third2"]
    expect_demand(cluster)
    cluster.renew_secret().resume_until(90)


@needs_gates
@pytest.mark.parametrize(("disks", "lost", "times"), [(2, [0], 2), (2, [1], 1), (2, [1], 2), (4, [2, 3], 2)])
def test_a_crash_while_a_lost_folder_is_refilled_needs_no_new_secret(lab, monkeypatch, disks, lost, times):
    cluster, gates = Cluster(lab, disks).run_until(50), Gates(lab, monkeypatch)
    for _ in range(times):
        for machine in lost:
            shutil.rmtree(lab.path / cluster.folders[machine])
        crash_before_marks(cluster, gates, "", [])
    cluster.finish(at_least=500)


@needs_gates
def test_nor_does_a_crash_between_two_folders_notes_of_a_start(lab, monkeypatch):
    cluster = Cluster(lab, 2).run_until(50)

    def newest_meeting(machine):
        file = lab.path / cluster.folders[machine] / f"machine-{machine}.json"
        return json.loads(file.read_text())["meetings"][-1]

    before = newest_meeting(1)["id"]
    with Gates(lab, monkeypatch).closed("sync", "run/*machine-0", passes=2) as reached:
        runs = [cluster.resume(each, "--duration", 70) for each in cluster.all]
        reached()
        until(lambda: (noted := newest_meeting(1))["id"] != before and noted["disks"] == 2, "the other note")
        time.sleep(0.3)  # for a machine that would note it at once
        kill_all(runs)
    assert newest_meeting(0)["disks"] == 0
    shutil.rmtree(lab.path / "disk1")
    cluster.finish(at_least=500)


@needs_gates
@open_bug(1053, "after two broken starts, a machine without its folder dismisses the rebooted one")
def test_one_that_has_lost_its_folder_after_broken_starts_dismisses_no_rebooted_machine(lab, monkeypatch):
    cluster, gates = Cluster(lab, 2).run_until(50), Gates(lab, monkeypatch)
    for _ in range(2):
        marks = {*lab.path.glob("disk1/record/*.running")}
        with gates.closed("sync", "run/record/saved") as reached:
            runs = [cluster.resume(each, "--duration", 70) for each in cluster.all]
            reached()
            until(lambda marks=marks: {*lab.path.glob("disk1/record/*.running")} - marks, "the other mark")
            kill_all(runs)
    reboot(lab, cluster, [0])
    memory = [*notes_of(lab, cluster, 1)]
    shutil.rmtree(lab.path / "disk1")
    first, second = (cluster.resume(each, "--duration", 70) for each in cluster.all)
    status = first.end()
    is_dismissed = "have gone on without this one" in first.log
    assert status == (3 if is_dismissed else 0)
    if is_dismissed:
        kill_all([second])
        for note in memory:
            note.unlink()
        cluster.renew_secret().resume_until(70)
    assert lab.report()["first_step"] == 500
    demand(not is_dismissed, first.log)


@needs_gates
def test_a_backup_from_such_a_crash_does_not_vouch_for_a_replaced_machine(lab, monkeypatch):
    old = Cluster(lab, 2).run_until(50)
    crash_before_marks(old, Gates(lab, monkeypatch), "", [])
    shutil.copytree(lab.path / "run", lab.path / "backup")
    note = note_of_place(lab, old, 1)
    [token] = note.parent.glob(f"{note.name.partition('-1-')[0]}-met-*-by1-*")
    content = token.read_bytes()
    new = Cluster(lab, 2).renew_secret()
    new.folders[1] = "successor"
    new.resume_until(70)
    token.touch(0o600)  # as on a host of its own
    token.write_bytes(content)
    for entry in (lab.path / "run").iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(lab.path / "backup", lab.path / "run", dirs_exist_ok=True)
    expect_demand(old)


def try_backup_last(lab, cluster, end_of_trial, every="never"):
    """The run comes to 80 ms, and its backup of 50 ms is then tried with other options."""
    cluster.run_until(50)
    backup = Cluster(lab, len(cluster.all))
    backup.folders = [f"backup-{folder}" for folder in cluster.folders]
    for folder in {*cluster.folders}:
        shutil.copytree(lab.path / folder, lab.path / f"backup-{folder}")
    cluster.resume_until(80)
    backup.resume_until(end_of_trial, "--checkpoint-every", every, "--routing", "routed", LOST_STEPS)


def restore(lab, folder, how=shutil.copytree):
    shutil.rmtree(lab.path / folder)
    how(lab.path / f"backup-{folder}", lab.path / folder)


def expect_own_options(lab, cluster):
    assert lab.report()["first_step"] >= 800
    lab.check()
    for folder in cluster.folders:
        options = json.loads((lab.path / folder / "run.json").read_text())["options"]
        assert options["checkpoint-every"] == options["routing"] == "auto"


@pytest.mark.parametrize(("others", "restored"), [("bc", "c"), ("bc", "run"), ("bcc", "c")])
def test_one_disk_from_a_backup_that_was_tried_last_sets_no_options(lab, others, restored):
    cluster = Cluster(lab, 1 + len(others))
    cluster.folders[1:] = others
    try_backup_last(lab, cluster, 60)
    restore(lab, restored)
    cluster.resume_until(90)
    expect_own_options(lab, cluster)


def test_nor_does_it_with_a_new_secret(lab):
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, 60)
    restore(lab, "disk2")
    cluster.renew_secret().resume_until(90)
    expect_own_options(lab, cluster)


@needs_gates
def test_nor_does_it_after_a_crash_before_the_first_marks(lab, monkeypatch):
    cluster, gates = Cluster(lab, 3), Gates(lab, monkeypatch)
    try_backup_last(lab, cluster, 60)
    restore(lab, "disk2")
    crash_before_marks(cluster, gates, "", [], duration=90)
    cluster.resume_until(90)
    expect_own_options(lab, cluster)


@pytest.mark.parametrize(("how", "end_of_trial"), [(shutil.move, 60), (shutil.copytree, 85)])
def test_one_that_may_be_the_run_itself_makes_it_ask_for_each_option_that_differs(lab, how, end_of_trial):
    """It is no copy, or has come further."""
    cluster = Cluster(lab, 3)
    try_backup_last(lab, cluster, end_of_trial, every=1000)
    restore(lab, "disk2", how)
    cluster.renew_secret()
    given = []
    answers = {"--duration": 90, "--checkpoint-every": "auto", "--routing": "auto"}
    for name, value in [*answers.items()]:
        runs = [cluster.resume(machine, *given) for machine in cluster.all]
        assert ends(runs) == [2] * 3 and {*re.findall(r"(--\S+) is \S+ in it", runs[0].log)} == {*answers}
        given += [name, value]
        del answers[name]
    cluster.resume_until(*given[1:], *["--accept-lost-steps"] * (end_of_trial > 80))  # the trial's own
    expect_own_options(lab, cluster)


def switch_off_for_a_while(cluster, machine):
    """Calls to its launcher's port get no answer, since that has a listener whose queue is full."""
    address = ("127.0.0.1", cluster.ports[machine])
    with socket.create_server(address, backlog=0), socket.socket() as filler:
        filler.setblocking(False)
        filler.connect_ex(address)
        time.sleep(6)


@pytest.mark.parametrize("disks", ["ab", "aab"])
def test_a_resume_waits_for_a_machine_that_is_switched_off(lab, disks):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    saved = lab.status()["last_saved_step"]
    early = [waiting_resume(cluster, machine) for machine in cluster.all[1:]]
    switch_off_for_a_while(cluster, 0)
    reboot(lab, cluster, [0])
    late = cluster.resume(0)
    until(lambda: any(run.process.poll() for run in early) or "going on from" in late.log, "an outcome")
    assert not any(run.process.poll() for run in early) and first_step_of(late) == saved


@pytest.mark.parametrize("third", ["evicted", "new"])
def test_two_disks_wait_for_a_third_machine_that_is_switched_off(lab, third):
    if third == "evicted":
        cluster, (first, *runs) = begin(lab, "abc", "--evict-after", 2)
        kill_all([first])
        until(lambda: all("going on without" in run.log for run in runs), "an eviction")
        first_step_of(runs[0])
        runs[0].when_saved_again()
        reboot(lab, cluster, [0])
    else:
        cluster = Cluster(lab, 3)
        runs = cluster.only([1, 2]).start_endless(3)
    cluster.stop(runs)
    saved = lab.status(cluster.folders[1])["last_saved_step"]
    early = [waiting_resume(cluster, machine) for machine in (1, 2)]
    switch_off_for_a_while(cluster, 0)
    late = cluster.resume(0)
    until(lambda: any(run.process.poll() for run in early) or "going on from" in late.log, "an outcome")
    assert not any(run.process.poll() for run in early)
    cluster.stop([late, *early])
    cluster.finish(at_least=saved)
