"""A run on several disks notes its saves outside its machines, and never goes behind that unasked."""

import contextlib
import os
import shlex
import shutil
import signal
import socket
import subprocess
import time

import pytest
from cluster import Cluster, kill_all, signal_all, with_shorter_list
from earlier import DATA, files_of
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, send, until
from witnesses import (
    LOST_STEPS,
    MISSING_DISKS,
    NEW_WITNESS,
    OWN,
    UnsharedCluster,
    expect_kept_steps,
    lose_records,
    pointers_in,
    records_in,
    refusal,
    resume_all,
    start_etcd,
)

TAKEN = "the run's witness is"


def ends(runs):
    return [run.end() for run in runs]


def folders_of(cluster):
    return {folder: files_of(cluster.lab.path / folder) for folder in cluster.folders}


def refused_resume(cluster, *options):
    """Gives the log of a refusal that has changed no folder."""
    before = folders_of(cluster)
    log = refusal(resume_all(cluster, *options))
    assert folders_of(cluster) == before
    return log


def folder_for_witness(lab, name="kept"):
    (lab.path / name).mkdir()
    return lab.path / name


@pytest.mark.parametrize("shared", ["secret", "job", "home"])
def test_the_first_shared_folder_becomes_the_witness(lab, shared):
    order = ["secret", "job", "home"]
    own = dict.fromkeys(order[: order.index(shared)], OWN)
    places = {name: str(folder_for_witness(lab, name + "s")) for name in order} | own
    cluster = UnsharedCluster(lab, 2)
    (lab.path / "secrets/secret").hardlink_to(lab.path / "secret")
    cluster.secret = places["secret"] + "/secret"
    cluster.variables = {"SLURM_SUBMIT_DIR": places["job"], "HOME": places["home"]}
    runs = [cluster.run(machine, "--duration", 50) for machine in cluster.all]
    assert ends(runs) == [0, 0] and all(run.log.count(f"{TAKEN} {places[shared]}") == 1 for run in runs)
    folders = [lab.path / f"{name}s" for name in order]
    assert [len(records_in(each)) for each in folders] == [name == shared for name in order]
    assert [len(pointers_in(each)) for each in folders] == [2 * (name in (shared, "home")) for name in order]
    assert [len(os.listdir(each)) for each in folders] == [
        (name == "secret") + (name == shared) + (name in (shared, "home")) for name in order
    ]
    assert not [*lab.path.rglob(".spikemux-probe-*")]
    assert all(lab.status(folder)["witness"] == places[shared] for folder in cluster.folders)
    assert f"witness          {places[shared]}\n" in lab.call("status", "run").stdout


@pytest.mark.parametrize(("machines", "evict_after"), [(1, 100), (2, "never"), (2, 100)])
def test_one_folder_needs_a_witness_only_to_evict(lab, machines, evict_after):
    Cluster(lab, machines, shared_folder=True).run_until(50, "--evict-after", evict_after)
    assert bool(records_in(lab.path)) == ("witness" in lab.status()) == ((machines, evict_after) == (2, 100))


def test_machines_that_share_only_the_run_folder_keep_the_record_in_it(lab):
    cluster = UnsharedCluster(lab, 2)
    cluster.folders = ["run", "run"]
    cluster.run_until(50, "--evict-after", 100).resume_until(70)
    assert records_in(lab.path / "run") and lab.status()["witness"] == str(lab.path / "run")


def test_a_given_witness_is_stored_inherited_and_moved(lab):
    first, second = folder_for_witness(lab), folder_for_witness(lab, "other")
    cluster = Cluster(lab, 2).run_until(50, "--witness", "./kept/")
    assert lab.report()["options"]["witness"] == lab.status()["witness"] == str(first)
    branches = [
        cluster.start(each, "branch", folder, "--out", f"{folder}-branch", "--duration", 70)
        for each, folder in enumerate(cluster.folders)
    ]
    assert ends(branches) == [0, 0] and lab.status("run-branch")["witness"] == str(first)
    assert len(records_in(first)) == 2
    cluster.resume_until(60, "--witness", second)
    shutil.rmtree(first)
    cluster.resume_until(70)
    assert lab.status()["witness"] == str(second) and not records_in(lab.path)
    lab.check()


@pytest.mark.parametrize(
    ("address", "words"), [("", "must be auto"), ("ftp://127.0.0.1", "etcd"), ("caf\udce9", "UTF-8")]
)
def test_a_bad_address_is_refused(lab, address, words):
    done = lab.call("run", MODEL, "--out", "run", "--witness", address, expect=2, errors="replace")
    assert words in done.stderr and not (lab.path / "run").exists()


def test_a_missing_folder_is_refused(lab):
    cluster = Cluster(lab, 2)
    log = refusal([cluster.run(each, "--witness", "absent") for each in cluster.all])
    assert str(lab.path / "absent") in log
    assert not any((lab.path / name).exists() for name in ("absent", *cluster.folders))


def test_all_machines_give_the_same_witness(lab):
    cluster = Cluster(lab, 2)
    cluster.run(0, "--witness", folder_for_witness(lab))
    assert "--witness is auto here" in refusal([cluster.run(1)])


@pytest.mark.parametrize("has_witness", [True, False])
def test_the_printed_commands_of_two_halves_take_no_step_back(lab, has_witness):
    cluster = (Cluster if has_witness else UnsharedCluster)(lab, 4).run_until(50, "--threads", 1)

    def printed_by(half):
        runs = [cluster.resume(each, "--duration", 200, "--timeout", 4) for each in half]
        assert ends(runs) == [3, 3] and all((MISSING_DISKS in run.log) != has_witness for run in runs)
        return runs

    def give(printed, *flags):
        return [with_shorter_list(run, "--timeout", 300, *flags) for run in printed]

    first, second = printed_by([0, 1]), printed_by([2, 3])
    if not has_witness:
        assert MISSING_DISKS in refusal(give(first))
    assert ends(give(first, *[MISSING_DISKS] * (not has_witness))) == [0, 0]
    assert lab.report()["first_step"] == 500
    if not has_witness:
        assert MISSING_DISKS in refusal(give(second))
        return
    before = files_of(lab.path / "disk2")
    expect_kept_steps(refused := give(second), 2000)
    assert "gives up 1500 steps" in refused[0].log and files_of(lab.path / "disk2") == before
    assert ends(give(second, LOST_STEPS)) == [0, 0]
    assert lab.report("disk2")["first_step"] == 500
    lab.check("disk2")


def test_machines_that_share_no_folder_run_without_a_witness(lab):
    cluster = UnsharedCluster(lab, 3)
    log = refusal([cluster.run(each, "--evict-after", 5) for each in cluster.all])
    assert "--evict-after needs a witness" in log and "--evict-after never" in log
    assert not any((lab.path / folder).exists() for folder in cluster.folders)
    runs = [cluster.run(each, "--duration", 50) for each in cluster.all]
    assert ends(runs) == [0] * 3 and all(run.log.count("has no witness") == 1 for run in runs)
    assert "--evict-after needs a witness" in refused_resume(cluster, "--duration", 60, "--evict-after", 5)
    cluster.resume_until(60)
    shutil.rmtree(lab.path / "disk2")
    assert MISSING_DISKS in refused_resume(cluster, "--duration", 70)
    cluster.resume_until(70, MISSING_DISKS)
    assert lab.report()["first_step"] == 600
    shutil.rmtree(lab.path / "disk1")
    assert MISSING_DISKS in refused_resume(cluster, "--duration", 80)  # The word is not stored.
    cluster.resume_until(80, MISSING_DISKS)
    assert all(os.listdir(home) == ["secret"] for home in lab.path.glob("home-*"))
    lab.check()


def test_a_lost_witness_is_replaced_only_at_the_users_word(lab):
    cluster = Cluster(lab, 2).run_until(50)
    for duration in (60, 70):
        shutil.rmtree(*records_in(lab.path))
        assert NEW_WITNESS in refused_resume(cluster, "--duration", duration)
        assert not records_in(lab.path)
        cluster.resume_until(duration, NEW_WITNESS)
        assert lab.report()["first_step"] == 10 * duration - 100
    lab.check()


def test_the_users_word_stays_in_a_printed_command_until_the_run_has_gone_on(lab):
    cluster = Cluster(lab, 2).run_until(50)
    flags = {MISSING_DISKS, NEW_WITNESS}
    alone = cluster.resume(0, *ENDLESS, *flags, "--timeout", 1)
    assert alone.end() == 3 and flags <= {*shlex.split(alone.log.partition("to go on: ")[2])}
    runs = resume_all(cluster, *ENDLESS, *flags, "--timeout", 300)
    runs[0].when_logged("going on from")
    runs[1].when_logged("going on from")
    cluster.stop(runs)
    assert not any(flag in run.log for flag in flags for run in runs)


def test_resuming_a_copy_does_not_displace_a_live_run(lab):
    cluster = Cluster(lab, 2).run_until(50)
    copies = Cluster(lab, 2)
    copies.folders = [f"copy-{folder}" for folder in cluster.folders]
    for folder, copy in zip(cluster.folders, copies.folders, strict=True):
        shutil.copytree(lab.path / folder, lab.path / copy)
    runs = resume_all(cluster, *ENDLESS, "--checkpoint-every", 30)
    runs[0].when_saved_again()
    assert "still going on in" in refused_resume(copies, "--duration", 70, LOST_STEPS)
    runs[0].when_saved_again()
    assert runs[0].log.count("going on from") == 1
    cluster.stop(runs)
    cluster.finish()


def copies_of(cluster):
    copies = Cluster(cluster.lab, len(cluster.all))
    copies.folders = [f"copy-{folder}" for folder in cluster.folders]
    for folder, copy in zip(cluster.folders, copies.folders, strict=True):
        # The waiting machine goes on replacing its status files.
        shutil.copytree(
            cluster.lab.path / folder, cluster.lab.path / copy, ignore=shutil.ignore_patterns("status")
        )
    return copies


@pytest.mark.parametrize("fault", ["paused", "down"])
def test_nor_a_run_that_waits_for_its_first_machine(lab, fault):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    signal_all(runs[0], signal.SIGSTOP) if fault == "paused" else kill_all(runs[:1])
    runs[1].when_waiting_for([0])
    assert "still going on in" in refusal(resume_all(copies_of(cluster), *lab.soon(*cluster.folders)))
    if fault == "paused":
        signal_all(runs[0], signal.SIGCONT)
    else:
        runs[0] = cluster.resume(0)
    runs[1].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def test_nor_one_whose_waiting_process_has_been_restarted(lab):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    kill_all(runs[:1])
    runs[1].when_waiting_for([0])
    killed = runs[1].children()
    send(killed, signal.SIGKILL)
    until(lambda: {*runs[1].children()} - {*killed}, "a restart")
    assert "still going on in" in refusal(resume_all(copies_of(cluster), *lab.soon(*cluster.folders)))


def test_nor_one_whose_first_members_of_etcd_are_silent(lab):
    member = lab.enter_context(socket.socket())  # It refuses calls until it listens, and then never answers.
    member.bind(("127.0.0.1", 0))
    address = start_etcd(lab).replace("//", "//" + 2 * f"127.0.0.1:{member.getsockname()[1]},")
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2, "--witness", address)
    member.listen()
    kill_all(runs[:1])
    runs[1].when_waiting_for([0])
    assert "still going on in" in refusal(resume_all(copies_of(cluster), *lab.soon(*cluster.folders)))


@needs_gates
def test_nor_one_whose_ranks_all_answer_and_have_not_claimed_it_again(lab, monkeypatch):
    cluster, gates = Cluster(lab, 2), Gates(lab, monkeypatch)
    runs = cluster.start_endless(2)
    # As in a long build, the new epoch has joined, and has yet to ask the witness.
    with gates.closed("write", f"{lab.path.name}/run/checkpoints/machine0-epoch") as is_held:
        send(runs[0].when_running()["pids"][:1], signal.SIGKILL)
        is_held()
        assert "still going on in" in refusal(resume_all(copies_of(cluster), *lab.soon(*cluster.folders)))
    runs[0].when_saved_again()


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("command", ["run", "branch"])
def test_a_repeated_command_that_finds_only_empty_disks_begins_anew_only_at_the_users_word(
    lab, command, machines
):
    cluster = Cluster(lab, machines)
    lab.call("run", MODEL, "--out", "origin", "--duration", 20, *lab.audit)
    given = ("--witness", lab.path) * (machines == 1)

    def give(*options):
        start = (command, MODEL if command == "run" else "origin", *lab.audit, *given, *options)
        return [
            cluster.start(each, *start, "--out", folder, *cluster.host_options(each))
            for each, folder in enumerate(cluster.folders)
        ]

    def lose_all_disks():
        for folder in cluster.folders:
            shutil.rmtree(lab.path / folder)

    assert ends(give("--resume", "--duration", 50)) == [0] * machines
    lose_all_disks()
    expect_kept_steps(give("--resume", "--duration", 90), 500)
    assert not any((lab.path / folder).exists() for folder in cluster.folders)
    for options in (("--resume", LOST_STEPS), ()):
        assert ends(give(*options, "--duration", 90)) == [0] * machines
        lab.check()
        lose_all_disks()


def when_witness_is_away(run):
    status = run.when(lambda status: "witness_away" in status, "a wait for the witness")
    assert status["state"] == "waiting"
    run.when_logged("waiting for the run's witness")
    return status


def test_a_run_waits_for_its_witness_and_goes_on(lab):
    kept = folder_for_witness(lab)
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2, "--witness", kept)
    kept.rename(lab.path / "unmounted")
    status = when_witness_is_away(runs[0])
    assert str(kept) in status["witness_away"]
    assert f"waiting for      the witness: {status['witness_away']}" in lab.call("status", "run").stdout
    assert not kept.exists() and runs[0].status()["last_saved_step"] == status["last_saved_step"]
    (lab.path / "unmounted").rename(kept)
    assert "witness_away" not in runs[0].when_saved_again()
    assert not any("going on from" in run.log for run in runs)
    cluster.stop(runs)
    cluster.finish()


@pytest.mark.parametrize(("machines", "lost"), [(2, 1), (3, 0)])
def test_a_dead_machine_is_named_and_timed_out_while_the_witness_is_away(lab, machines, lost):
    kept = folder_for_witness(lab)
    runs = Cluster(lab, machines).start_endless(machines, "--witness", kept, "--timeout", 6)
    kept.rename(lab.path / "unmounted")
    when_witness_is_away(runs[0])
    kill_all([runs.pop(lost)])
    runs[0].when_waiting_for([lost])
    assert ends(runs) == [3] * len(runs) and f"no answer from rank {lost}" in runs[0].log


@needs_gates
def test_a_start_that_waits_for_its_witness_denies_no_saved_step(lab, monkeypatch):
    lab.call("run", MODEL, "--out", "run", "--duration", 50, "--witness", folder_for_witness(lab))
    with Gates(lab, monkeypatch).closed("sync", "spikemux-witness-"):
        run = lab.start("resume", "run", "--duration", 70)
        assert when_witness_is_away(run)["last_saved_step"] == 500
        time.sleep(6)  # The first line of progress is due after 5 s.
    assert run.end() == 0 and "saved until 0 ms" not in run.log


@needs_gates
def test_a_witness_that_hangs_ends_the_run_and_costs_no_machine(lab, monkeypatch):
    """The others would lose their patience with the first machine before that loses it with the witness."""
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 30, "--evict-after", 1)
    runs = [cluster.run(each, *options, "--progress-timeout", 8 if each else 20) for each in cluster.all]
    runs[0].when_saved_again()
    with gates.closed("sync", "spikemux-witness-"):
        when_witness_is_away(runs[0])
        assert ends(runs) == [3] * 3
    assert "witness" in runs[0].log.partition("waiting for the run's witness")[2]
    for words in ("go on without", "going on without", "the disk", "this machine leaves"):
        assert not any(words in run.log for run in runs)
    cluster.finish("--progress-timeout", 3600)


@needs_gates
def test_a_witness_that_hangs_lets_a_single_process_exit(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    run = lab.start_endless(1, "--witness", folder_for_witness(lab), "--progress-timeout", 6)
    run.when_saved_again()
    with gates.closed("sync", "spikemux-witness-"):
        assert run.end() == 3 and "has waited for its witness" in run.log
    lab.finish("--progress-timeout", 3600)


@needs_gates
def test_a_folder_that_hangs_while_it_is_tried_lets_the_first_machine_exit(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    with Gates(lab, monkeypatch).closed("remove", ".spikemux-probe-") as wait_until_held:
        runs = [cluster.run(each, "--progress-timeout", 3) for each in cluster.all]
        wait_until_held()
        assert ends(runs) == [3, 3]


def test_a_restarted_rank_cannot_win_the_run_back(lab):
    """The copy's command has taken the run while the first slept."""
    run = lab.start_endless(1, "--witness", folder_for_witness(lab))
    (rank,) = run.when_saved_again()["pids"]
    os.kill(rank, signal.SIGSTOP)
    until(lambda: run.status()["state"] == "waiting")
    shutil.copytree(lab.path / "run", lab.path / "copy")
    lab.call("resume", "copy", *lab.soon())
    os.kill(rank, signal.SIGKILL)
    assert run.end() == 3 and str(lab.path / "copy") in run.log
    lab.check("copy")


@pytest.mark.parametrize("machines", [3, 2])
def test_an_earlier_releases_run_gets_its_witness_with_all_disks_or_the_users_word(lab, machines):
    cluster = Cluster(lab, machines)
    for each, folder in enumerate(cluster.folders):
        shutil.copytree(DATA / f"hosts-0.8.2/host{each}", lab.path / folder)
    options = ("--processes", machines)
    if machines < 3:
        assert MISSING_DISKS in refused_resume(cluster, "--duration", 70, *options)
        assert not records_in(lab.path)
        options += (MISSING_DISKS,)
    cluster.resume_until(70, *options)
    assert lab.report()["first_step"] == 500 and lab.status()["witness"] == str(lab.path)
    lab.check(model=DATA / "hosts-0.8.2/host0/model/model.toml")
    if release := os.environ.get("SPIKEMUX_0_8_2"):
        before = folders_of(cluster)
        words = (release, "resume", "run", "--hosts", "localhost", "--duration", "90", LOST_STEPS)
        assert subprocess.run(words, cwd=lab.path).returncode == 2 and folders_of(cluster) == before


def test_a_run_on_etcd(lab):
    address = start_etcd(lab)
    cluster = UnsharedCluster(lab, 3)
    runs = cluster.start_endless(3, "--witness", address, "--evict-after", 2)
    assert runs[2].status()["witness"] == address
    kill_all(runs[:1])
    runs[1].when_logged("going on without")
    saved = [runs[1].when_saved_again() for _ in range(2)][-1]["last_saved_step"]
    cluster.stop(runs[1:])
    cluster.finish(at_least=saved)


def test_a_branch_from_old_disks_needs_the_users_word(lab):
    cluster = Cluster(lab, 2)
    cluster.run_until(50)
    shutil.copytree(lab.path / "run", lab.path / "backup")
    cluster.resume_until(90)
    words = ("branch", "backup", "--hosts", "localhost", "--duration", 100, "--out")
    log = lab.call(*words, "asked", expect=2).stderr
    assert "saved up to step 900" in log and LOST_STEPS in log
    lab.call(*words, "asked", LOST_STEPS)
    lose_records(lab.path)
    assert "may have been saved further" in lab.call(*words, "told").stderr
    assert lab.report("asked")["first_step"] == lab.report("told")["first_step"] == 500


@needs_gates
@pytest.mark.parametrize("is_named", [False, True])
def test_the_witness_tells_a_branch_whether_a_crashed_save_counts(lab, monkeypatch, is_named):
    cluster, gates = Cluster(lab, 2).run_until(30, "--checkpoint-every", 30), Gates(lab, monkeypatch)
    with contextlib.ExitStack() as held:
        with gates.closed("sync", "checkpoints/step0000000600") as is_saving:
            runs = resume_all(cluster, *ENDLESS)
            is_saving()
            call, part = ("write", "record/saved600-") if is_named else ("write", "spikemux-witness-")
            is_reached = held.enter_context(gates.closed(call, part))
        is_reached()
        if not is_named:
            when_witness_is_away(runs[0])  # and not only in a renewal
            until(lambda: len([*lab.path.glob("*/checkpoints/step0000000600*/*.state")]) == 4, "all parts")
        kill_all(runs)
    branches = [
        cluster.start(each, "branch", folder, "--out", f"{folder}-branch", "--duration", 70)
        for each, folder in enumerate(cluster.folders)
    ]
    assert ends(branches) == [0, 0] and lab.report("run-branch")["first_step"] == (600 if is_named else 300)
