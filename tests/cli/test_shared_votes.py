"""The votes of machines that share a folder, which one snapshot takes back together."""

import shutil
import signal
from pathlib import Path

import pytest
from cluster import Cluster, signal_all
from lab import is_gone, send, until
from test_changed_lists import assert_no_majority, go_on, shorter_list
from test_identity import ends
from test_old_disks import EVICT, noted_save, put_back, reboot, take_snapshot

NEVER = ("--evict-after", "never")


def begin(lab, *folders):
    cluster = Cluster(lab, len(folders))
    cluster.folders = list(folders)
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0] * len(folders)
    return cluster


def kill_all(runs):
    pids = [pid for run in runs for pid in run.children()]
    for run in runs:
        signal_all(run, signal.SIGKILL)
    until(lambda: all(map(is_gone, pids)), "all to die")


def is_paused(thread):
    try:
        return (thread / "stat").read_text().rpartition(") ")[2].startswith("T")
    except OSError:  # it has ended
        return True


def test_all_count_while_their_machines_are_up(lab):
    go_on(begin(lab, "run", "run", "run"), [0, 1], 100)
    lab.check()


def test_the_others_go_on_with_one_that_has_rebooted(lab):
    cluster = begin(lab, *["run"] * 5)
    reboot(lab, cluster, [0])
    go_on(cluster, [0, 1, 2, 3], 100)
    lab.check()


def test_a_rebooted_machine_counts_if_the_folders_other_user_is_the_missing_one(lab):
    cluster = begin(lab, "run", "disk1", "run", "disk3")
    reboot(lab, cluster, cluster.all)
    go_on(cluster, [0, 1, 3], 100)
    lab.check()


def test_a_shorter_list_goes_on_after_a_reboot(lab):
    cluster = begin(lab, "run", "run", "run")
    reboot(lab, cluster, cluster.all)
    go_on(shorter_list(cluster, [0, 1]), [0, 1], 100)
    assert lab.report()["first_step"] == 500
    lab.check()


@pytest.mark.parametrize("machines", [3, 4])
def test_a_snapshot_from_the_time_when_all_shared_the_folder_makes_no_majority(lab, machines):
    cluster = begin(lab, *["run"] * machines)
    take_snapshot(lab, "run")
    cluster.folders[1] = "disk1"
    go_on(cluster, cluster.all, 100)
    sharers = [each for each in cluster.all if each != 1]
    reboot(lab, cluster, sharers)
    put_back(lab, "run")
    assert_no_majority(cluster, sharers)
    cluster.finish(*NEVER, "--timeout", 300, at_least=1000)


@pytest.mark.parametrize("second_folder", ["run", "disk1"])
def test_a_whole_generation_on_an_old_disk_waits_for_the_machine_that_was_taken_back(lab, second_folder):
    cluster = begin(lab, "run", second_folder, "disk2")
    go_on(cluster, [0, 1], 100)
    take_snapshot(lab, "run")
    cluster.folders[1] = "run"
    assert ends([cluster.resume(each, "--duration", 150, *NEVER) for each in cluster.all]) == [0, 0, 0]
    reboot(lab, cluster, [0, 1])
    put_back(lab, "run")
    assert_no_majority(cluster, [0, 1])
    cluster.finish(*NEVER, "--timeout", 300, at_least=1500)


def test_a_lost_disk_revives_no_generation_of_which_it_held_the_majority(lab):
    cluster = begin(lab, "run", "disk1", "run", "disk3")
    go_on(cluster, [0, 1, 2], 100)
    go_on(cluster, [0, 2], 150)
    taken_back = [cluster.resume(3, "--duration", 180, *EVICT)]
    taken_back[0].when_logged("waiting for")
    taken_back += [cluster.resume(each, "--duration", 180, *EVICT) for each in (0, 2)]
    assert ends(taken_back) == [0, 0, 0]
    shutil.rmtree(lab.path / "run")
    assert_no_majority(cluster, [0, 1, 2])
    cluster.finish(*NEVER, "--timeout", 300, at_least=1800)


@pytest.mark.parametrize("is_noted", [True, False])
def test_a_snapshot_from_the_last_epoch_makes_no_majority(lab, is_noted):
    """Launchers that have not noted the saves do evict, and then the ranks refuse to go back."""
    cluster = Cluster(lab, 3)
    cluster.folders = ["run", "disk1", "run"]
    runs = cluster.start_endless(3)
    ranks = lab.status()["pids"] + lab.status("disk1")["pids"]
    for run in runs:
        signal_all(run, signal.SIGSTOP)
    threads = [
        thread for run in runs for pid in run.children() for thread in Path(f"/proc/{pid}/task").iterdir()
    ]
    until(lambda: all(map(is_paused, threads)), "the ranks to pause")
    take_snapshot(lab, "run")
    old = lab.status()["last_saved_step"]
    for run in runs:
        send([pid for pid in (run.pid, *run.children()) if is_noted or pid in ranks], signal.SIGCONT)
    until(lambda: lab.status()["last_saved_step"] > old + 600, "later saves")
    for each in (0, 2) * is_noted:
        until(lambda each=each: noted_save(lab, cluster, each) > old, "a note of them")
    kill_all(runs)
    put_back(lab, "run")
    runs = [cluster.resume(each, *EVICT, "--timeout", 1 if is_noted else 60) for each in (0, 2)]
    going_on = "going on" if is_noted else "going on from"
    until(lambda: runs[0].process.poll() or going_on in runs[0].log, "an outcome")
    assert runs[0].process.poll() == 3 and runs[1].end() == 3
    assert is_noted or "cannot be loaded without the machines that are missing" in runs[0].log
    cluster.finish(*NEVER, "--timeout", 300, at_least=old + 600)


def test_a_sleeper_takes_in_no_lost_disk_that_held_its_generations_majority(lab):
    cluster = Cluster(lab, 4)
    cluster.folders[2] = "run"
    runs = cluster.start_endless(4, "--evict-after", 5)
    runs[3].crash()
    runs[0].when_logged("going on without")
    for run in runs[:3]:
        run.when_saved_again()
    sleeper = runs[1]
    signal_all(sleeper, signal.SIGSTOP)
    kill_all([runs[0], runs[2]])  # since the machines of one disk evict the last other disk only in a resume
    runs = [cluster.resume(each) for each in (0, 2)]
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()
    cluster.stop(runs)
    runs = [cluster.resume(3)]
    runs[0].when_logged("waiting for")
    runs += [cluster.resume(each) for each in (0, 2)]
    runs[0].when_saved_again()
    saved = runs[0].status()["last_saved_step"]
    kill_all(runs)
    shutil.rmtree(lab.path / "run")
    signal_all(sleeper, signal.SIGCONT)
    runs = [cluster.resume(each, "--timeout", 6) for each in (0, 2)]
    until(lambda: runs[0].process.poll() or "going on" in runs[0].log, "an outcome")
    assert runs[0].process.poll() == 3 and runs[1].end() == 3
    kill_all([sleeper])
    cluster.finish(*NEVER, "--timeout", 300, at_least=saved)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_machines_whose_one_folder_lost_its_files_make_no_majority(lab, is_rebooted):
    cluster = Cluster(lab, 4)
    sharers = [0, 2, 3]
    for each in sharers:
        cluster.folders[each] = "run"
    runs = cluster.start_endless(4)
    until(lambda: all(noted_save(lab, cluster, each) for each in sharers), "a note of a save")
    cluster.stop(runs)
    reboot(lab, cluster, sharers * is_rebooted)
    for name in ("checkpoints", "record"):
        shutil.rmtree(lab.path / "run" / name)
        (lab.path / "run" / name).mkdir()
    runs = [cluster.resume(each, *EVICT, "--timeout", 1) for each in sharers]
    until(lambda: runs[0].process.poll() or "going on" in runs[0].log, "an outcome")
    assert runs[0].process.poll() == 3 and ends(runs) == [3, 3, 3]
