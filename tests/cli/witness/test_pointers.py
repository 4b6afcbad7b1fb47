"""A command that may go on begins at step 0, or at an old step, only if no pointer leads to a witness."""

import shutil
from pathlib import Path

import pytest
from cluster import Cluster
from commands import ends
from known_bugs import demand, open_bug
from lab import MODEL
from witnesses import (
    LOST_STEPS,
    NEW_WITNESS,
    UnsharedCluster,
    expect_kept_steps,
    lose_pointers,
    lose_records,
    pointers_in,
    records_in,
    refusal,
    resume_all,
)


def job(cluster, duration, *options):
    return [cluster.run(each, "--resume", "--duration", duration, *options) for each in cluster.all]


def lose_disks(cluster):
    for folder in cluster.folders:
        shutil.rmtree(cluster.lab.path / folder)


def branch_job(cluster, *options):
    words = ("branch", "origin", "--resume", "--duration", 50, *options)
    return [
        cluster.start(each, *words, "--out", folder, *cluster.host_options(each))
        for each, folder in enumerate(cluster.folders)
    ]


def made(lab, name):
    (lab.path / name).mkdir()
    return lab.path / name


def test_a_job_finds_a_run_whose_first_command_lacked_resume(lab):
    cluster = Cluster(lab, 2).run_until(50)
    lose_disks(cluster)
    expect_kept_steps(job(cluster, 70), 500)
    assert ends(job(cluster, 60, LOST_STEPS)) == [0, 0]
    lose_disks(cluster)
    expect_kept_steps(job(cluster, 70), 600)
    cluster.run_until(20)
    lab.check()


@pytest.mark.parametrize("names_it_again", [True, False])
def test_a_job_finds_a_witness_that_has_moved(lab, own_home, names_it_again):
    cluster, named = Cluster(lab, 2), ("--witness", made(lab, "kept"))
    assert ends(job(cluster, 30)) == ends(job(cluster, 50, *named)) == [0, 0]
    lose_disks(cluster)
    if names_it_again:  # Then that place alone is enough.
        lose_pointers(lab)
    expect_kept_steps(job(cluster, 70, *named * names_it_again), 500)


def test_a_later_run_of_that_path_does_not_hide_a_jobs_record(lab):
    cluster = Cluster(lab, 2)
    assert ends(job(cluster, 50)) == [0, 0]
    lose_disks(cluster)
    lose_disks(cluster.run_until(10, "--checkpoint-every", "never"))
    expect_kept_steps(job(cluster, 70), 500)
    lose_disks(cluster.run_until(60))  # Of two records, the one that has come further counts.
    expect_kept_steps(job(cluster, 70), 600)


def test_a_job_finds_the_witness_from_another_working_folder(lab):
    cluster = UnsharedCluster(lab, 2)
    cluster.variables = {"HOME": str(made(lab, "home")), "SLURM_SUBMIT_DIR": str(made(lab, "first"))}
    assert ends(job(cluster, 50)) == [0, 0] and records_in(lab.path / "first")
    lose_disks(cluster)
    cluster.variables["SLURM_SUBMIT_DIR"] = str(made(lab, "second"))
    expect_kept_steps(job(cluster, 70), 500)


@pytest.mark.parametrize("has_pointer", [True, False])
def test_a_read_that_fails_is_no_sign_that_there_is_no_run(lab, has_pointer):
    cluster = Cluster(lab, 2)
    assert ends(job(cluster, 50)) == [0, 0]
    lose_disks(cluster)
    entry = min((pointers_in if has_pointer else records_in)(lab.path))
    if not has_pointer:
        lose_pointers(lab)
    shutil.rmtree(entry)
    entry.symlink_to(entry)  # Every call fails on it, also for root.
    assert "cannot tell whether the run has gone further" in refusal(job(cluster, 70))


def test_a_branchs_job_finds_it_after_its_origin_was_extended(lab):
    cluster = Cluster(lab, 2)
    lab.call("run", MODEL, "--out", "origin", "--duration", 20)
    assert ends(branch_job(cluster)) == [0, 0]
    lose_disks(cluster)
    lab.call("resume", "origin", "--duration", 30)
    expect_kept_steps(branch_job(cluster), 500)


def test_branch_jobs_of_one_path_from_other_steps_have_their_own_records(lab):
    cluster = Cluster(lab, 2)
    lab.call("run", MODEL, "--out", "origin", "--duration", 36, "--keep-every", 15)
    jobs = [("--from-step", 150), ("--from-step", 300), ()]
    for options in jobs:
        assert ends(branch_job(cluster, *options)) == [0, 0]
        lose_disks(cluster)
    assert len(records_in(lab.path)) == len(jobs)
    expect_kept_steps(branch_job(cluster, *jobs[0]), 500)


def test_a_resume_of_a_branch_from_a_named_step_rewrites_its_jobs_pointer(lab):
    cluster = Cluster(lab, 2)
    lab.call("run", MODEL, "--out", "origin", "--duration", 20)
    assert ends(branch_job(cluster, "--from-step", 200)) == [0, 0]
    lose_records(lab.path)
    cluster.resume_until(60, "--witness", made(lab, "kept"), NEW_WITNESS)
    lose_disks(cluster)
    expect_kept_steps(branch_job(cluster, "--from-step", 200), 600)


@pytest.mark.parametrize("by_earlier_release", [False, True])
def test_a_disk_from_before_the_witness_does_not_go_back_alone(lab, by_earlier_release):
    lab.call("run", MODEL, "--out", "run", "--duration", 20, *lab.audit)
    shutil.copytree(lab.path / "run", lab.path / "image")
    cluster = Cluster(lab, 2)
    cluster.resume_until(40, "--witness", made(lab, "kept"))
    if by_earlier_release:
        lose_pointers(lab)
        cluster.resume_until(50)
    shutil.rmtree(lab.path / "run")
    (lab.path / "image").rename(lab.path / "run")
    expect_kept_steps([lab.start("resume", "run", "--duration", 70)], 400)
    assert (
        "its witness says" in lab.call("branch", "run", "--out", "branch", "--duration", 70, expect=2).stderr
    )


def test_a_job_whose_run_and_record_were_removed_says_how_to_begin_anew(lab):
    cluster = Cluster(lab, 2).run_until(50)
    lose_disks(cluster)
    shutil.rmtree(*records_in(lab.path))
    assert f"want to begin anew, add {NEW_WITNESS}" in refusal(job(cluster, 20))
    assert ends(job(cluster, 20, NEW_WITNESS)) == [0, 0]


def test_a_pointer_does_not_bind_another_run_of_that_path(lab):
    lose_disks(Cluster(lab, 2).run_until(50))
    lab.call("run", MODEL, "--out", "run", "--duration", 20, *lab.audit)
    lab.call("run", MODEL, "--out", "run", "--duration", 30, "--resume")
    assert lab.report()["first_step"] == 200 and "witness" not in lab.status()


def old_disks_with_a_replaced_witness(lab):
    first, second = made(lab, "first"), made(lab, "second")
    cluster = Cluster(lab, 2).run_until(20, "--witness", first)
    shutil.copytree(lab.path / "run", lab.path / "image")
    first.rename(lab.path / "unmounted")
    cluster.resume_until(40, "--witness", second, NEW_WITNESS)
    (lab.path / "unmounted").rename(first)
    lose_disks(cluster)
    (lab.path / "image").rename(lab.path / "run")
    return cluster


def test_old_disks_do_not_believe_a_witness_that_was_replaced(lab):
    expect_kept_steps(resume_all(old_disks_with_a_replaced_witness(lab), "--duration", 70), 400)


def test_nor_does_a_branch_from_them(lab):
    old_disks_with_a_replaced_witness(lab)
    branch = ("branch", "run", "--out", "branch", "--hosts", "localhost", "--duration", 70)
    assert "saved up to step 400" in lab.call(*branch, expect=2).stderr
    lab.call(*branch, LOST_STEPS)


def make_a_loop(pointer):
    shutil.rmtree(pointer)
    pointer.symlink_to(pointer)


def flip_a_bit(pointer):
    for file in (each for each in pointer.rglob("*") if each.is_file()):
        file.write_bytes(bytes(each ^ (at == 20) for at, each in enumerate(file.read_bytes())))


@pytest.mark.parametrize("which", [0, 1])
def test_one_damaged_pointer_stops_no_run(lab, own_home, which):
    cluster = Cluster(lab, 2).run_until(20, "--witness", made(lab, "witness"))
    flip_a_bit(sorted(pointers_in(Path.home()))[which])
    lab.call("branch", "run", "--out", "branch", "--hosts", "localhost", "--duration", 30)
    cluster.resume_until(40)


@pytest.mark.parametrize("spoil", [make_a_loop, flip_a_bit])
def test_nor_do_they_if_the_pointers_cannot_be_read(lab, own_home, spoil):
    cluster = old_disks_with_a_replaced_witness(lab)
    for pointer in (*pointers_in(lab.path), *pointers_in(Path.home())):
        spoil(pointer)
    assert "cannot tell whether" in refusal(resume_all(cluster, "--duration", 70))
    branch = ("branch", "run", "--out", "branch", "--hosts", "localhost", "--duration", 70)
    assert "cannot tell whether" in lab.call(*branch, expect=2).stderr
    on_both = [
        lab.start("branch", folder, "--out", f"branch{each}", *cluster.host_options(each), "--duration", 70)
        for each, folder in enumerate(cluster.folders)
    ]
    assert "cannot tell whether" in refusal(on_both)
    lab.call(*branch, LOST_STEPS)


@open_bug(2863, "a start that reaches no pointer cannot know of a later witness")
def test_nor_do_they_if_the_later_start_had_other_places_for_its_pointers(lab, own_home):
    cluster = old_disks_with_a_replaced_witness(lab)
    for pointer in (*pointers_in(lab.path), *pointers_in(Path.home())):
        shutil.rmtree(pointer)
    demand(ends(resume_all(cluster, "--duration", 70)) == [2, 2])


def test_a_home_that_cannot_be_written_stops_no_run(lab, monkeypatch):
    monkeypatch.setenv("HOME", "/proc/self")
    assert ends(job(Cluster(lab, 2), 50)) == [0, 0] and len(pointers_in(lab.path)) == 2
