"""Machines that may have been evicted go on without the others only at the user's word."""

import contextlib
import copy
import functools
import shutil
import signal

import pytest
from cluster import Cable, Cluster, kill_all, signal_all, with_shorter_list
from lab import ENDLESS, send, until
from test_identity import ends
from test_old_disks import put_back, reboot, take_snapshot
from trees import snapshot
from witnesses import crash_after_saves, expect_kept_steps, resume_all

EVICT = ("--evict-after", 2)
REFUSAL = "may have gone on by themselves"
BEHIND = "has gone on without the folders that are here"


def begin(lab, disks, *options):
    """Each letter is a machine's disk. Nothing is saved before the stop, so no side lacks a part."""
    cluster = Cluster(lab, len(disks))
    cluster.folders = ["run" if disk == disks[0] else disk for disk in disks]
    layout = ("--threads", 1, "--shares", "equal", "--checkpoint-every", ENDLESS[1])
    runs = [cluster.run(machine, *ENDLESS, *layout, *options) for machine in cluster.all]
    for run in runs:
        run.when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    return cluster, runs


def evict(runs, victims):
    """The last machine stays."""
    earlier = runs[-1].log.count("spikemux: going on without")
    kill_all([runs[victim] for victim in victims])
    until(lambda: runs[-1].log.count("spikemux: going on without") > earlier, "an eviction")
    runs[-1].when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")


def test_the_list_that_evicted_machines_print_takes_no_saved_step_back(lab):
    cluster, runs = begin(lab, "abcde", *EVICT)
    evict(runs, [0, 1])
    cluster.stop(runs[2:])
    saved = lab.status("e")["last_saved_step"]
    waiting = [cluster.resume(machine, "--timeout", 8 + 3 * machine) for machine in (0, 1)]
    assert ends(waiting) == [3, 3]
    before = snapshot(lab.path / "run", leave_out=["status"])
    shorter = [with_shorter_list(run, "--duration", 1, "--timeout", 300) for run in waiting]
    assert ends(shorter) == [2, 2]
    assert all(REFUSAL in run.log and f"127.0.0.1:{cluster.ports[4]}" in run.log for run in shorter)
    assert snapshot(lab.path / "run", leave_out=["status"]) == before
    cluster.finish(at_least=saved)


def test_a_majority_of_the_list_may_be_a_minority_of_the_last_generation(lab):
    cluster, runs = begin(lab, "abcde", *EVICT)
    evict(runs, [0, 1])
    evict(runs, [2])
    cluster.stop(runs[3:])
    evicted = cluster.only([0, 1, 2])
    assert ends([evicted.resume(machine, "--duration", 20) for machine in evicted.all]) == [2] * 3
    evicted.renew_secret().resume_until(20, "--accept-lost-steps")
    lab.check()


@pytest.mark.parametrize(
    ("disks", "options", "end", "staying"),
    [
        ("abc", (), "crash", [0]),
        ("abc", EVICT, "gathered", [0]),
        ("aaa", EVICT, "crash", [0]),
        ("abb", EVICT, "crash", [0]),
        ("abcd", EVICT, "crash", [0, 1]),
        ("abccc", EVICT, "crash", [0, 1]),
    ],
)
def test_no_word_is_needed_if_the_others_cannot_have_gone_on(lab, disks, options, end, staying):
    cluster, runs = begin(lab, disks, *options)
    kill_all(runs)
    for folder in cluster.folders[1:] * (end == "gathered"):
        shutil.copytree(lab.path / folder, lab.path / "run" / folder)
    cluster.only(staying).resume_until(20)
    lab.check()


@pytest.mark.parametrize("disks", ["abc", "abcde"])
def test_successors_of_a_majority_do_not_go_on_beside_it(lab, disks):
    """The old ones may only be cut off, and would then evict the rest."""
    cluster, runs = begin(lab, disks, "--evict-after", 100)
    rest = len(disks) // 2
    kill_all(runs[rest:])
    cluster.folders[rest:] = [f"new-{folder}" for folder in cluster.folders[rest:]]
    runs[rest:] = [cluster.resume(machine) for machine in cluster.all[rest:]]
    marks = (lab.path / cluster.folders[-1]).glob
    until(lambda: runs[0].process.poll() or [*marks("record/saved*")], "an outcome")
    assert not [*marks("record/saved*")] and ends(runs[:rest]) == [3] * rest
    kill_all(runs)
    again = [cluster.resume(machine, "--duration", 20) for machine in cluster.all]
    assert ends(again) == [2] * len(disks) and REFUSAL in again[0].log
    cluster.renew_secret().resume_until(20, "--accept-lost-steps")
    lab.check()


def test_one_lost_disk_of_three_needs_no_word_even_if_it_had_a_majority(lab):
    cluster, runs = begin(lab, "abccc", "--evict-after", 100)
    kill_all(runs[2:])
    shutil.rmtree(lab.path / "c")
    runs[2:] = [cluster.resume(machine) for machine in (2, 3, 4)]
    runs[-1].when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    cluster.stop(runs)
    cluster.finish()


def expect_refusal(cluster, words=REFUSAL):
    runs = [cluster.resume(machine) for machine in cluster.all]
    until(
        lambda: runs[0].process.poll() or "going on from" in runs[0].log or is_simulating(runs[0]),
        "an outcome",
    )
    assert runs[0].process.poll() and ends(runs) == [2] * len(runs) and words in runs[0].log


def is_simulating(run):
    status = run.lab.status(run.folder)
    return status and status["state"] == "running" and status["done_step"] > 100


@pytest.mark.parametrize("first_disks", ["abcd", "abc"])
def test_an_old_folder_does_not_stand_for_a_replaced_machine(lab, first_disks):
    """It is that of a machine that has left the list, or a backup."""
    cluster, runs = begin(lab, first_disks, "--evict-after", 100)
    cluster.stop(runs)
    shutil.copytree(lab.path / first_disks[-1], lab.path / "old")
    three = cluster.only([0, 1, 2])
    runs = [three.resume(machine, "--processes", 3, "--checkpoint-every", 30) for machine in three.all]
    for run in runs * 2:
        run.when_saved_again()
    kill_all(runs)
    three.folders = ["run", "empty", "old"]
    expect_refusal(three)


@pytest.mark.parametrize("options", [("--evict-after", 100), ()])
def test_a_successor_that_has_not_joined_does_not_go_on_alone(lab, options):
    cluster, runs = begin(lab, "abc", *options)
    for folder in cluster.folders[:2]:
        send(lab.status(folder)["pids"], signal.SIGSTOP)
    kill_all(runs[2:])
    shutil.rmtree(lab.path / "c")
    successor = cluster.resume(2)
    when_ranks_start([successor])
    kill_all([successor])
    expect_refusal(cluster.only([2]), BEHIND)


def when_ranks_start(runs):
    for run in runs:
        run.when(lambda status: status["pids"], "its rank")


def test_a_resume_that_fails_does_not_forget_an_eviction(lab):
    cluster, runs = begin(lab, "abcd", *EVICT)
    for victim in (3, 2):
        evict([runs[victim], runs[0]], [0])
    cluster.stop(runs[:2])
    Cable(cluster, lambda offset, position, data: data if offset == 0 else b"")
    runs = [cluster.resume(machine) for machine in cluster.all]
    when_ranks_start(runs)
    kill_all(runs)
    expect_refusal(cluster.only([2, 3]), BEHIND)


def test_a_backup_from_the_last_epoch_does_not_stand_for_its_machine(lab):
    cluster, runs = begin(lab, "abc", "--evict-after", 100)
    kill_all(runs)
    shutil.copytree(lab.path / "c", lab.path / "backup")
    cluster.folders = ["run", "empty", "backup"]
    expect_refusal(cluster.renew_secret())


def test_nor_does_it_while_the_others_wait(lab):
    cluster, runs = begin(lab, "abcde", "--evict-after", 100)
    kill_all(runs[2:])
    shutil.copytree(lab.path / "e", lab.path / "new-e")
    cluster.folders[2:] = ["new-c", "new-d", "new-e"]
    runs[2:] = [cluster.resume(machine) for machine in (2, 3, 4)]
    until(lambda: runs[0].process.poll() or is_simulating(runs[2]), "an outcome")
    assert runs[0].process.poll() == 3 and REFUSAL in runs[0].log


@pytest.mark.parametrize("first", ["empty", "evicted"])
def test_nor_do_two_backups_beside_a_folder_that_knows_less(lab, first):
    cluster, runs = begin(lab, "abc", "--evict-after", 2 if first == "evicted" else 100)
    if first == "evicted":
        evict(runs, [0])
        runs = runs[1:]
    else:
        cluster.folders[0] = "empty"
    kill_all(runs)
    for folder in "bc":
        shutil.copytree(lab.path / folder, lab.path / f"backup-{folder}")
    cluster.folders[1:] = ["backup-b", "backup-c"]
    expect_refusal(cluster)


def test_nor_do_two_backups_that_lack_their_machine_files(lab):
    cluster, runs = begin(lab, "abc", "--evict-after", 100)
    kill_all(runs)
    for folder in "bc":
        shutil.copytree(
            lab.path / folder, lab.path / f"new-{folder}", ignore=shutil.ignore_patterns("machine-*.json")
        )
    cluster.folders[1:] = ["new-b", "new-c"]
    expect_refusal(cluster)


def restore_images_of_a_majority(lab, machines=3, resumed_with=None):
    """Their folders keep their inodes, and lack saved steps of their epoch. The others still wait."""
    cluster, rest = Cluster(lab, machines), machines // 2
    runs = cluster.start_endless(machines, "--evict-after", 100, "--shares", "equal")
    first, others = runs[0], runs[rest:]
    parts = [lab.path / each / part for each in cluster.folders[rest:] for part in ("checkpoints", "record")]
    # Only the marks are kept, since a pause for copying the rest could begin another epoch.
    marks = until(functools.partial(keep_marks, parts[1::2]), "marks of one save")
    kept_files = {}
    if resumed_with:
        files = [lab.path / cluster.folders[each] / f"machine-{each}.json" for each in cluster.all[rest:]]
        files += [file.with_name("run.json") for file in files]
        kept_files = {file: file.read_bytes() for file in files}
        cluster.stop(runs)
        later = resumed_with(cluster.only(cluster.all))
        runs = [later.resume(machine) for machine in later.all]
        first, others = runs[0], runs[rest:]
    for _ in range(3):  # Its status may be a save behind their marks.
        first.when_saved_again()
    kill_all(others)
    reboot(lab, cluster, cluster.all[rest:])
    for part in parts:
        for entry in part.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    for mark, kept in marks.items():
        kept.rename(mark)
    for file, content in kept_files.items():
        file.write_bytes(content)
    return cluster, first


def keep_marks(records):
    """Of one save, as in images of one moment. Otherwise the later image would give the earlier away."""
    marks = {}
    for record in records:
        marks.update(keep_mark(record))
    steps = [mark.name.split("-")[0] for mark in marks]
    return marks if steps == steps[:1] * len(records) else {}


def keep_mark(record):
    with contextlib.suppress(FileNotFoundError):  # The next one has replaced it.
        for mark in record.glob("*.running"):
            kept = record.parent.with_suffix(".mark")
            kept.unlink(missing_ok=True)
            kept.hardlink_to(mark)
            return {mark: kept}
    return {}


def test_old_images_of_two_disks_do_not_stand_for_their_machines(lab):
    cluster, first = restore_images_of_a_majority(lab)
    kill_all([first])
    expect_refusal(cluster)


def test_nor_do_they_while_two_of_five_machines_wait(lab):
    cluster, first = restore_images_of_a_majority(lab, 5)
    for machine in (2, 3, 4):
        cluster.resume(machine)
    assert not goes_on(first) and first.end() == 3 and REFUSAL in first.log


def goes_on(run):
    marks = (run.lab.path / "disk2/record").glob
    until(lambda: run.process.poll() or [*marks("*-recoveries[1-9]*")], "an outcome")
    return not run.process.poll()


@pytest.mark.parametrize(
    "resumed_with", [None, copy.copy, Cluster.renew_secret], ids=["one start", "resumed", "unasked secret"]
)
def test_nor_do_they_if_the_third_disk_is_lost_but_its_machine_has_not_rebooted(lab, resumed_with):
    cluster, first = restore_images_of_a_majority(lab, resumed_with=resumed_with)
    kill_all([first])
    shutil.rmtree(lab.path / "run")
    runs = [cluster.resume(machine) for machine in cluster.all]
    assert not goes_on(runs[0]) and runs[0].end() == 2 and REFUSAL in runs[0].log


@pytest.mark.parametrize("has_rebooted", [True, False], ids=["rebooted", "under another path"])
def test_nor_do_whole_images_once_the_third_disk_is_lost(lab, has_rebooted):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    for run in runs:
        signal_all(run, signal.SIGSTOP)
    for folder in cluster.folders[1:]:
        until(functools.partial(take_image, lab, folder), "a still folder")
    for run in runs:
        signal_all(run, signal.SIGCONT)
    saved = crash_after_saves(runs, 3)
    reboot(lab, cluster, cluster.all if has_rebooted else [1, 2])
    for folder in cluster.folders[1:]:
        put_back(lab, folder, f"image-{folder}")
    cluster.folders[0] = "empty"
    expect_kept_steps(resume_all(cluster), saved)


def take_image(lab, folder):
    """False if a call that was under way has changed the folder meanwhile."""
    shutil.rmtree(lab.path / f"image-{folder}", ignore_errors=True)
    with contextlib.suppress(shutil.Error):
        take_snapshot(lab, folder, f"image-{folder}")
        return True
    return False


def test_folders_that_were_gathered_earlier_do_not_stand_for_their_machines(lab):
    cluster, runs = begin(lab, "abc", "--evict-after", 100)
    kill_all(runs)
    for folder in "bc":
        shutil.copytree(lab.path / folder, lab.path / "run" / folder)
    marks = (lab.path / "run/record").glob
    earlier = {*marks("saved*")}
    runs = [cluster.resume(machine) for machine in cluster.all]
    until(lambda: not earlier & {*marks("saved*")} and all(map(is_simulating, runs)), "another epoch")
    kill_all(runs)
    expect_refusal(cluster.only([0]))


def test_an_evicted_machine_that_has_lost_its_list_does_not_go_on_alone(lab):
    cluster, runs = begin(lab, "abc", *EVICT)
    evict(runs, [0])
    cluster.stop(runs[1:])
    (lab.path / "run/machine-0.json").unlink()
    expect_refusal(cluster.only([0]))
