"""A command must not do without the run's other machines unasked."""

import os
import shutil

import pytest
from cluster import Cluster, kill_all
from commands import ends
from evicting import EVICT, evict
from gates import Gates, needs_gates
from lab import ENDLESS, until
from origins import branch as start_branch
from sweep import arm
from trees import snapshot
from witnesses import lose_records

REFUSAL = "may have been saved further on other disks"


def evict_two_of_five(lab):
    """They have saved step 30, and the others a later one."""
    cluster = Cluster(lab, 5).run_until(3, "--threads", 1, "--shares", "equal")
    endless = ("--duration", 100_000_000, "--checkpoint-every", 100_000_000)
    runs = [cluster.resume(machine, *endless, *EVICT) for machine in cluster.all]
    for run in runs:
        run.when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    evict(runs, [0, 1])
    cluster.stop(runs[2:])
    return cluster


def branches_of(cluster):
    branches = cluster.only(cluster.all)
    branches.folders = [f"branch{each}" for each in cluster.all]
    return branches


def branch(cluster, *options, machines=None):
    words = ("--processes", len(cluster.all), *options)
    return [
        start_branch(branches_of(cluster), each, cluster.folders[each], *words)
        for each in machines or cluster.all
    ]


def are_refused(runs, words=REFUSAL):
    return ends(runs) == [2] * len(runs) and all(words in each.log for each in runs)


def test_evicted_machines_do_not_branch_from_their_old_step(lab):
    cluster = evict_two_of_five(lab)
    two = cluster.only([0, 1])
    assert are_refused(branch(two, "--duration", 20), "its witness says")
    lose_records(lab.path)
    refused = branch(two, "--duration", 20)
    assert are_refused(refused)
    assert are_refused(branch(two, "--duration", 20, "--resume", "--from-step", 30))
    assert not [*lab.path.glob("branch*")]
    assert ends(branch(two, "--duration", 20, "--accept-lost-steps")) == [0, 0]
    assert lab.report("branch0")["first_step"] == 30
    # Once it has begun, the origin is of no concern.
    assert ends(branch(two, "--duration", 25, "--resume")) == [0, 0]


def test_evicted_machines_do_not_resume_a_branch_that_they_have_only_set_up(lab):
    cluster = evict_two_of_five(lab)
    saved = lab.status("disk4")["last_saved_step"]
    waiting = branch(cluster, *lab.soon("disk4"), machines=[0, 1])
    until(lambda: all((lab.path / f"branch{each}/machine-{each}.json").exists() for each in (0, 1)))
    kill_all(waiting)
    two = branches_of(cluster).only([0, 1])
    assert are_refused([two.resume(each, "--processes", 2) for each in two.all], f"up to step {saved};")
    lab.call("gather", "run", *cluster.folders[2:])
    for folder in two.folders:
        shutil.rmtree(lab.path / folder)
    assert ends(branch(cluster.only([0, 1]), *lab.soon("disk4"))) == [0, 0]
    assert lab.report("branch0")["first_step"] == saved


def crash_run_that_evicts(lab, cluster):
    """Gives its saved step."""
    runs = cluster.start_endless(3, "--evict-after", 100, "--shares", "equal")
    cluster.stop(runs)
    runs = [cluster.resume(each, "--checkpoint-every", ENDLESS[1]) for each in cluster.all]
    saved = lab.status()["last_saved_step"]
    runs[0].when(lambda s: s["state"] == "running" and s["done_step"] > saved + 100, "the simulation")
    kill_all(runs)
    return saved


def give_each_a_home(cluster):
    """One path leads each machine to its own disk. Gives a function that starts a command on a machine."""
    lab = cluster.lab
    for each, folder in enumerate(cluster.folders):
        (lab.path / f"home{each}").mkdir()
        (lab.path / folder).rename(lab.path / f"home{each}/origin")
    cluster.secret = lab.path / "secret"

    def start(machine, place, *words):
        return lab.start(*words, *place, through=("env", f"--chdir=home{machine}"))

    return start


def resume_branch_set_up_by(cluster, early, *options, out="branch", order=None):
    """Only the `early` machines get the `branch` command. `order` lists them all as `resume` gets them."""
    lab, start = cluster.lab, give_each_a_home(cluster)
    words = ("branch", "/proc/self/cwd/origin", "--out", out, *options)
    waiting = []
    for each in early:
        waiting.append(start(each, cluster.host_options(each), *words))
        until((lab.path / f"home{each}/{out}/machine-{each}.json").exists)
    kill_all(waiting)
    order = order or cluster.all
    listed = cluster.only(range(len(order)))
    return [start(each, listed.host_options(index), "resume", out) for index, each in enumerate(order)]


@pytest.mark.parametrize("early", [0, 2])
def test_a_branch_that_one_machine_has_set_up_is_resumed_with_the_others(lab, early):
    cluster = Cluster(lab, 3)
    saved = crash_run_that_evicts(lab, cluster)
    assert ends(resume_branch_set_up_by(cluster, [early], *lab.soon())) == [0] * 3
    assert lab.report("home0/branch")["first_step"] == saved
    lab.check("home0/branch")


@pytest.mark.parametrize("out", ["branch", "../shared"])
def test_it_is_not_resumed_from_the_step_of_a_backup(lab, out):
    cluster = Cluster(lab, 2).run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(80)
    cluster.folders[0] = "backup"
    runs = resume_branch_set_up_by(cluster, [0], "--duration", 90, out=out)
    assert are_refused(runs, "saved up to step 800;")


@pytest.mark.parametrize(("machines", "order"), [(2, [1, 0]), (3, [1, 0])])
def test_nor_in_a_shared_folder_with_the_machines_in_another_order(lab, machines, order):
    cluster = Cluster(lab, machines).run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(80)
    cluster.folders[0] = "backup"
    runs = resume_branch_set_up_by(cluster, [0], "--duration", 90, out="../shared", order=order)
    assert are_refused(runs, "saved up to step 800;")


def test_nor_if_all_have_had_the_command_but_never_met(lab):
    cluster = Cluster(lab, 3).run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(80)
    cluster.folders[0] = "backup"
    runs = resume_branch_set_up_by(cluster, [0, 1], "--duration", 90, out="../shared", order=[0, 1])
    assert are_refused(runs, "saved up to step 800;")


def test_nor_by_the_same_command_with_resume(lab):
    cluster = Cluster(lab, 2).run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(80)
    cluster.folders[0] = "backup"
    lose_records(lab.path)  # or the witness would tell
    start = give_each_a_home(cluster)
    words = ("branch", "/proc/self/cwd/origin", "--out", "../shared", "--duration", 90, "--resume")
    killed = start(0, cluster.host_options(0), *words)
    cluster.when_listening([0])
    kill_all([killed])
    intact = start(1, cluster.host_options(1), *words)
    cluster.when_listening([1])
    assert are_refused([start(0, cluster.host_options(0), *words), intact], "saved up to step 800;")


@pytest.mark.parametrize("order", [[0, 1], [1, 0]])
def test_it_is_resumed_in_a_shared_folder_from_the_last_step(lab, order):
    cluster = Cluster(lab, 2).run_until(50)
    assert ends(resume_branch_set_up_by(cluster, [0], "--duration", 90, out="../shared", order=order)) == [
        0,
        0,
    ]
    assert lab.report("shared")["first_step"] == 500


@needs_gates
def test_a_failed_read_of_the_origin_does_not_let_an_evicted_machine_branch(lab):
    pair = evict_two_of_five(lab).only([0, 1])
    lose_records(lab.path)  # or the witness would tell
    branches = branches_of(pair)
    # So that the first disk has all the state.
    shutil.copytree(lab.path / "disk1/checkpoints", lab.path / "run/checkpoints", dirs_exist_ok=True)
    words = ("--duration", 20, "--processes", 2)

    def refusal(nth):
        fault = os.environ | arm(lab.path / f"fault{nth}", lab.path / "run", "open record", nth)
        first = lab.start("branch", "run", "--out", "branch0", *branches.host_options(0), *words, env=fault)
        assert ends([first, start_branch(branches, 1, "nowhere", *words)]) == [2, 2]
        return first.log

    assert REFUSAL in refusal(1000)
    last = (lab.path / "fault1000/calls").read_text().splitlines().count("open record")
    for nth in (1, last):
        refusal(nth)


@pytest.mark.parametrize("loss", ["none", "folder", "run.json", "machine"])
def test_a_branch_of_a_crashed_run_that_evicts_can_do_without_one_disk(lab, loss):
    cluster = Cluster(lab, 3)
    saved = crash_run_that_evicts(lab, cluster)
    if loss == "folder":
        shutil.rmtree(lab.path / "disk2")
    if loss == "run.json":
        (lab.path / "disk2/run.json").write_text("damaged")
    staying = cluster.only([0, 1]) if loss == "machine" else cluster
    assert ends(branch(staying, *lab.soon())) == [0] * len(staying.all)
    assert lab.report("branch0")["first_step"] == saved
    lab.check("branch0")


@pytest.mark.parametrize("machine", [0, 1])
def test_a_machine_without_its_machine_file_does_not_go_on_alone(lab, machine):
    cluster = Cluster(lab, 2).run_until(30)
    folder = lab.path / cluster.folders[machine]
    (folder / f"machine-{machine}.json").unlink()
    before = snapshot(folder)
    for words in ("resume", folder), ("branch", folder, "--out", "branch"):
        assert "give --hosts" in lab.call(*words, "--duration", 60, expect=2).stderr
    assert snapshot(folder) == before
    cluster.resume_until(60)
    assert ends([lab.start("resume", each, "--duration", 70) for each in cluster.folders]) == [0, 0]
    lab.check()


@needs_gates
def test_a_machine_that_was_told_to_go_on_alone_needs_no_list_though_it_has_saved_nothing_yet(
    lab, monkeypatch
):
    Cluster(lab, 2).run_until(30)
    with Gates(lab, monkeypatch).closed("write", "run/@(record|checkpoints)/") as reached:
        alone = lab.start("resume", "run", "--hosts", "localhost", "--duration", 60)
        reached()
        kill_all([alone])
    assert not [*lab.path.glob("run/machine-*")]
    lab.call("resume", "run")
    lab.check()
