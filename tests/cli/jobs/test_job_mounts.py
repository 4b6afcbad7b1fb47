"""A job of examples/slurm/job.sh on nodes that have lost the shared file system."""

import os

import pytest
from lab import MODEL
from mpi import MPIEXEC, needs_mpi, variables_for_nodes
from slurm import HANG, Job

SHORT = ("--duration", 60, "--timeout", 3)


def unmount(lab, nodes):
    """Each gets a mount point that it can write to."""
    for node in nodes:
        (lab.path / f"below-{node}").mkdir()
        (lab.path / f"mount-{node}").write_text(f"cd {lab.path}/below-{node}")


def stray_runs(lab):
    return list(lab.path.glob("below-*/run/lock"))


@needs_mpi
def test_a_job_that_ends_well_leaves_its_record_in_the_shared_folder(lab):
    starter = lab.path / "mpirun"
    starter.write_text(f'#!/bin/bash\nexec {MPIEXEC} --bind-to none --host "${{NODES// /,}}" "$@"\n')
    starter.chmod(0o755)
    unmount(lab, "ab")
    (lab.path / "run").mkdir()
    (lab.path / "run/is-shared").touch()
    variables = variables_for_nodes(lab) | {"SPIKEMUX_MPIEXEC": str(starter)}
    job = Job(lab, *SHORT, "--timeout", 10, plugin="pmix", **variables)
    assert job.end() == 0 and sorted(job.left_out()) == ["a", "b"] and not stray_runs(lab)
    lab.check()


def test_a_job_goes_on_without_its_first_node_if_that_lacks_the_mount(lab):
    unmount(lab, "a")
    job = Job(lab, *SHORT, cwd="below-a")
    assert job.end() == 2 and "touch run/is-shared" in job.log
    (lab.path / "run/is-shared").touch()
    job = Job(lab, *SHORT, cwd="below-a")
    assert job.end() == 0 and job.left_out() == ["a"]
    lab.check()
    assert not stray_runs(lab)


def test_it_needs_no_mark_for_that_if_nothing_can_be_made_below_the_mount_point(lab):
    unmount(lab, "a")
    (lab.path / "below-a/run").symlink_to("/proc/nothing")
    job = Job(lab, *SHORT, cwd="below-a")
    assert job.end() == 0 and job.left_out() == ["a"]
    lab.check()
    assert not list(lab.path.glob("run/.seen-by-*"))


def test_a_stale_run_below_the_mount_point_is_not_continued(lab):
    unmount(lab, "a")
    lab.call("run", MODEL, "--out", "below-a/run", "--duration", 30)
    assert Job(lab, *SHORT, nodes="ab", cwd="below-a").end() == 2
    assert lab.report("below-a/run")["last_step"] == 300


@pytest.mark.parametrize("nodes", ["a", "ab"])
def test_no_run_begins_in_a_folder_that_only_one_node_sees_even_if_it_has_submitted_the_job(lab, nodes):
    unmount(lab, "a")
    job = Job(lab, *SHORT, nodes=nodes, cwd="below-a", SLURM_SUBMIT_HOST=os.uname().nodename)
    assert job.end() == 2 and "touch run/is-shared" in job.log
    assert not stray_runs(lab) and lab.status() is None


def test_a_lone_node_goes_on_in_a_folder_that_an_earlier_job_has_proved(lab):
    assert Job(lab, *SHORT, "--duration", 30, nodes="ab").end() == 0
    unmount(lab, "a")
    job = Job(lab, *SHORT, nodes="ab", cwd="below-a", SLURM_RESTART_COUNT="1")
    assert job.end() == 0 and job.left_out() == ["a"] and not stray_runs(lab)
    assert lab.report()["last_step"] == 600
    lab.check()


def test_a_job_of_two_asks_for_the_mark_if_one_node_hangs(lab):
    (lab.path / "on-b").write_text(HANG)
    (lab.path / "mount-b").write_text("exit")  # Its marker leaves no note either.
    job = Job(lab, *SHORT, nodes="ab")
    assert job.end() == 2 and "touch run/is-shared" in job.log
    (lab.path / "run/is-shared").touch()
    job = Job(lab, *SHORT, nodes="ab")
    assert job.end() == 0 and job.left_out() == ["b"]
    lab.check()


def test_two_nodes_without_the_mount_mark_no_folder_that_only_they_share(lab):
    unmount(lab, "a")
    (lab.path / "mount-b").write_text((lab.path / "mount-a").read_text())
    job = Job(lab, *SHORT, cwd="below-a")
    assert job.end() == 2 and not stray_runs(lab)


def test_the_tasks_of_one_node_do_not_prove_that_a_folder_is_shared(lab):
    unmount(lab, "a")
    job = Job(lab, *SHORT, nodes="a", cwd="below-a", SLURM_TASKS_PER_NODE="2")
    assert job.end() == 2 and "touch run/is-shared" in job.log
    assert not stray_runs(lab) and not (lab.path / "below-a/run/is-shared").exists()
