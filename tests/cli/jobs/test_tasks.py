"""Ranks that mpirun or srun starts."""

import fcntl
import os
import re
import shutil
import signal
import socket
import subprocess

import pytest
from lab import ENDLESS, MOCKS, MODEL, PROGRAM, is_gone, send, until
from mpi import (
    HERE,
    MPICH,
    MPIEXEC,
    OPEN_MPI,
    container,
    is_open_mpi,
    mpirun,
    needs_mpi,
    needs_mpich,
    on_nodes,
)
from witnesses import expect_kept_steps


def start_endless(lab, *options):
    run = mpirun(
        lab, 3, "run", MODEL, "--out", "run", *lab.audit, *ENDLESS, "--checkpoint-every", 30, *options
    )
    return run, run.when_saved_again()["pids"]


def finish(lab, pids):
    until(lambda: all(map(is_gone, pids)), "mpirun to end the ranks")
    saved = lab.status()["last_saved_step"]
    assert mpirun(lab, 2, "resume", "run", *lab.soon(), "--timeout", 300).end() == 0
    assert lab.report()["first_step"] >= saved > 0
    assert lab.report()["layout"]["processes"] == 2
    lab.check()


@needs_mpi
@pytest.mark.parametrize("ranks, transport", [(1, "mpi"), (5, "mpi"), (5, "tcp")])
def test_under_mpirun(lab, ranks, transport):
    run = mpirun(
        lab, ranks, "run", MODEL, "--out", "run", "--audit", "--threads", 3, "--transport", transport
    )
    assert run.end() == 0 and run.log.count("finished") == 1
    assert lab.report()["layout"]["processes"] == ranks
    name, words = ("mpi", "over MPI") if transport == "mpi" else ("shared_memory", "over shared memory")
    assert lab.report()["transport"] == name and words in run.log.splitlines()[0]
    lab.check()
    lab.finish()


@needs_mpi
@pytest.mark.parametrize("thread_level", [1, 2])
def test_a_ucx_without_threads_is_named(lab, thread_level):
    version = subprocess.run([MPIEXEC, "--version"], capture_output=True, text=True).stdout
    if not re.search(r"\(Open(RTE| MPI)\) (4\.1\.[0-6]|5\.0\.[0-3])\b", version):
        pytest.skip("this MPI is not asked for MPI_THREAD_MULTIPLE")
    mock = ("env", f"LD_PRELOAD={MOCKS}/libucs.so.0", f"MOCK_UCX_THREAD_LEVEL={thread_level}")
    no_real_ucx = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_osc": "sm"}
    words = ("run", MODEL, "--out", "run", "--duration", 3)
    run = lab.start(*words, through=(MPIEXEC, "-n", 2, *mock), env=os.environ | OPEN_MPI | no_real_ucx)
    assert run.end() == 0
    assert (
        run.log.count("since UCX was built without threads")
        == run.log.count("--enable-mt")
        == 2 - thread_level
    )


@needs_mpi
def test_bad_input_under_mpirun(lab):
    run = mpirun(lab, 3, "run", MODEL, "--out", "run", "--processes", 4)
    assert run.end() == 2 and "--processes is 4" in run.log
    assert not (lab.path / "run").exists()


@needs_mpi
def test_a_single_task_of_mpirun_is_a_rank(lab, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "11")
    assert mpirun(lab, 1, "run", MODEL, "--out", "run", "--audit", "--duration", 10).end() == 0
    assert lab.report()["layout"]["threads"] == 11
    for duration, options, processes in ((20, ("--processes", 3), 3), (30, (), 1)):
        assert mpirun(lab, 1, "resume", "run", "--duration", duration, *options).end() == 0
        assert lab.report()["layout"]["processes"] == processes
    lab.check()


@needs_mpi
def test_a_second_job_is_kept_out_of_local_folders(lab):
    first = on_nodes(lab, ("a", "b"), "run", MODEL, "--out", "run", *ENDLESS, "--checkpoint-every", 30)
    first.when_saved_again()
    second = on_nodes(lab, ("b", "a"), "resume", "run")
    until(lambda: second.process.poll() is not None or first.process.poll() is not None)
    assert second.process.poll() == 2 and "in use by a run that is still going on" in second.log
    first.when_saved_again()


@needs_mpi
def test_replaced_nodes_take_no_step_back(lab, monkeypatch):
    """The job's folder is the only one that the nodes share."""
    monkeypatch.setenv("SLURM_SUBMIT_DIR", str(lab.path))

    def job(nodes, *words):
        return on_nodes(lab, nodes, *words, "--threads", 1)

    assert job("abcd", "run", MODEL, "--out", "run", "--duration", 50).end() == 0
    assert job("abef", "resume", "run", "--duration", 90).end() == 0
    for node in "ab":
        shutil.rmtree(lab.path / node / "run")
    expect_kept_steps([job("abcd", "resume", "run", "--duration", 120)], 900)
    assert job("efcd", "resume", "run", "--duration", 120).end() == 0
    assert lab.report("e/run")["first_step"] == 900
    lab.check("e/run")


@needs_mpi
def test_a_signal_under_mpirun(lab):
    run, pids = start_endless(lab)
    assert "in use" in lab.call("resume", "run", expect=2).stderr
    send(pids[2:], signal.SIGTERM)
    assert run.end() == 3
    assert run.status()["state"] == "stopped"
    finish(lab, pids)


@needs_mpi
def test_a_killed_rank_under_mpirun(lab):
    run, pids = start_endless(lab)
    send(pids[1:2], signal.SIGKILL)
    assert run.end() != 0
    finish(lab, pids)


@needs_mpi
def test_a_paused_rank_under_mpirun(lab):
    run, pids = start_endless(lab, "--timeout", 5)
    send(pids[:1], signal.SIGSTOP)
    run.when_waiting_for([0])
    send(pids[:1], signal.SIGCONT)
    run.when_saved_again()
    send(pids[1:2], signal.SIGSTOP)
    assert run.end() != 0
    assert "waiting for rank 1" in run.log and "mpirun -n 3" in run.log
    assert ("mpirun -n 3 --bind-to none " in run.log) == is_open_mpi()
    finish(lab, pids)


@needs_mpi
def test_a_rank_that_is_stuck_in_setup_under_mpirun(lab):
    (lab.path / "locked").mkdir()
    fcntl.lockf(lab.enter_context((lab.path / "locked/lock").open("w")), fcntl.LOCK_EX)
    words = ("run", MODEL, "--timeout", 2, "--out")
    run = mpirun(lab, 2, *words, "run", ":", "-n", 1, PROGRAM, *words, "locked")
    assert run.end() == 3 and "which holds the lock of locked" in run.log


# The proxy loses the status of a task whose output closes before it has ended.
CLOSES_EARLY = (
    "sh",
    "-c",
    'trap : USR1 TERM; said=$("$@" 2>&1); status=$?; exec >&- 2>&-; sleep 0.5; exit $status',
    "sh",
)


@needs_mpich
@pytest.mark.parametrize("wrapper", [(), CLOSES_EARLY], ids=["plain", "script"])
@pytest.mark.parametrize("ranks, number", [(1, signal.SIGTERM), (3, signal.SIGUSR1)])
def test_the_mpirun_of_mpich_reports_a_stop_that_it_has_passed_on(lab, wrapper, ranks, number):
    through = (MPICH, *HERE, "-n", ranks, *wrapper)
    words = ("run", MODEL, "--out", "run", "--resume", "--threads", 1, "--transport", "tcp")
    job = lab.start(*words, *ENDLESS, through=through)
    job.when_running(ranks)
    job.stop(number)
    assert lab.start(*words, *lab.soon(), through=through).end() == 0
    lab.check()


@needs_mpich
@pytest.mark.parametrize("ranks", [1, 3])
def test_the_mpirun_of_mpich_reports_the_stop_of_a_contained_task(lab, ranks):
    through = (MPICH, *HERE, "-n", ranks, *CLOSES_EARLY, "env", "--block-signal=USR1", *container())
    job = lab.start(
        "run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, "--transport", "tcp", through=through
    )
    job.when_running(0)
    job.process.send_signal(signal.SIGUSR1)
    assert job.end() == 3
    assert lab.status()["state"] == "stopped"


@needs_mpich
def test_a_script_goes_on_after_a_contained_task_of_mpich_has_failed(lab):
    through = (MPICH, *HERE, "-n", 1, "sh", "-c", '"$@"; exit $((40 + $?))', "sh", *container())
    assert lab.start("resume", "run", "--transport", "tcp", through=through).end() == 42


def test_status_names_no_process_ids_of_a_container(lab):
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, through=container())
    assert run.when_running(0)["pids"] == []


def test_status_names_no_process_id_of_a_dead_rank(lab):
    run = lab.start_endless(2)
    living, dead = run.status()["pids"]
    send([run.pid], signal.SIGSTOP)  # or it would start another
    send([dead], signal.SIGKILL)
    until(lambda: run.status()["pids"] == [living], "the dead rank to go from the list")


def test_a_stop_aborts_no_job_of_a_starter_in_the_tasks_own_container(lab):
    """Intel MPI's proxy sets MPICH's variables, but has another command line."""
    proxy, theirs = map(lab.enter_context, socket.socketpair())
    names = {"MPI_LOCALNRANKS": 1, "PMI_SIZE": 1, "PMI_RANK": 0, "PMI_FD": theirs.fileno()}
    variables = os.environ | {name: str(value) for name, value in names.items()}
    words = ("run", MODEL, "--out", "run", *ENDLESS, "--threads", 1, "--transport", "tcp")
    task = lab.start(*words, env=variables, pass_fds=[theirs.fileno()])
    theirs.close()
    task.when_running()
    task.stop()
    assert proxy.recv(100) == b""


def test_ranks_with_the_variables_of_srun_and_no_mpi(lab):
    def srun(tasks, *words):
        step = {"SLURM_STEP_NUM_TASKS": str(tasks), "SLURM_STEP_NUM_NODES": "1", "SLURM_CPUS_PER_TASK": "3"}
        ranks = [
            lab.start(*words, env=os.environ | step | {"SLURM_PROCID": str(task)}) for task in range(tasks)
        ]
        assert [rank.end() for rank in ranks] == [0] * tasks

    command = ("run", MODEL, "--out", "run", "--audit", "--resume")
    srun(4, *command, "--duration", 100)
    assert (lab.report()["layout"]["processes"], lab.report()["layout"]["threads"]) == (4, 3)
    assert (lab.path / "run/rendezvous").stat().st_mode & 0o077 == 0
    srun(3, *command, "--duration", 200)
    assert lab.report()["first_step"] == 1000
    lab.check()
