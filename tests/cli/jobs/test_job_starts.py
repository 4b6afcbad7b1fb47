"""The start and the end of a job: no wait is silent or endless, and a busy rank is not missing."""

import fcntl
import os
import re
import signal
import time
from pathlib import Path

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import ENDLESS, MOCKS, MODEL, is_gone, send, until
from mpi import HERE, MPICH, MPIEXEC, OPEN_MPI, container, needs_mpi, needs_mpich
from slurm import RUN, start_task

STEP = {"SLURM_JOB_ID": 7, "SLURM_STEP_ID": 0}
OWN_RANK = "${OMPI_COMM_WORLD_RANK:-$PMI_RANK}"


def mpirun_with(lab, rank, prelude, *words):
    """Three ranks, of which one first runs `prelude` in its shell. Each leaves its pid in a file."""
    script = f'echo $$ > pid{OWN_RANK}; [ {OWN_RANK} != {rank} ] || {{ {prelude}; }}; exec "$@"'
    through = (MPIEXEC, "-n", 3, "sh", "-c", script, "sh")
    job = lab.start(*words, through=through, env=os.environ | OPEN_MPI)
    files = [lab.path / f"pid{each}" for each in range(3)]
    until(lambda: all(file.exists() and file.read_text() for file in files), "the ranks")
    pids = [int(file.read_text()) for file in files]
    for file in files:
        file.unlink()
    lab.callback(lambda: job.process.poll() is None and send(pids, signal.SIGKILL))
    return job, pids


@needs_mpi
def test_a_rank_that_never_starts_mpi_ends_the_job(lab):
    job, _ = mpirun_with(lab, 0, "kill -STOP $$", *RUN, "--timeout", 1)
    assert job.end() != 0
    assert "waiting for all 3 ranks to start MPI" in job.log and "waited" in job.log


@needs_mpi
@open_bug(94, "a rank that is missing inside MPI's own calls is not named")
def test_a_rank_that_never_starts_mpi_is_named(lab):
    job, _ = mpirun_with(lab, 2, "kill -STOP $$", *RUN, "--timeout", 1)
    assert job.end() != 0
    said = re.findall("^spikemux.*", job.log, re.MULTILINE)
    assert any("waited" in line for line in said)
    demand(any(re.search(r"\b(rank|process) 2\b", line) for line in said), job.log)


@needs_mpi
def test_a_signal_is_heard_while_mpi_starts(lab):
    job, pids = mpirun_with(lab, 2, "kill -STOP $$", *RUN)
    job.when_logged("waiting for all 3 ranks to start MPI")
    job.when_logged("3 ranks, over MPI")
    send(pids[1:2], signal.SIGTERM)
    assert job.end() != 0 and "stopped on request" in job.log


@needs_mpi
@needs_gates
def test_a_rank_that_never_leaves_mpi_ends_the_job(lab):
    hang = f"export MOCK_MPI_PAUSE=1 LD_PRELOAD={MOCKS}/libmpi_end.so"
    job, _ = mpirun_with(lab, 2, hang, *RUN, "--timeout", 10)
    assert job.end() != 0 and re.search(r"waited .* for all 3 ranks to leave MPI", job.log)
    lab.check()


def gate_for_one_rank(lab, monkeypatch):
    """Returns the gates, and the prelude of the rank that they act on."""
    gates = Gates(lab, monkeypatch)
    monkeypatch.delenv("LD_PRELOAD")
    return gates, f"export LD_PRELOAD={MOCKS}/libgates.so"


@needs_mpi
@needs_gates
@pytest.mark.parametrize("slow", [0, 2])
def test_a_rank_that_checks_the_model_for_longer_than_the_timeout_is_waited_for(lab, monkeypatch, slow):
    gates, prelude = gate_for_one_rank(lab, monkeypatch)
    with gates.closed("read", "edges") as reached:
        job, _ = mpirun_with(lab, slow, prelude, *RUN, "--timeout", 3)
        reached()
        time.sleep(5)
        job.when(lambda status: status["state"] == "building", "the word that nobody is missing")
    assert job.end() == 0
    lab.check()


@needs_mpi
@needs_gates
@pytest.mark.parametrize("paused", [0, 2])
def test_a_rank_that_is_paused_while_it_checks_the_model_is_named(lab, monkeypatch, paused):
    gates, prelude = gate_for_one_rank(lab, monkeypatch)
    with gates.closed("read", "edges") as reached:
        job, pids = mpirun_with(lab, paused, prelude, *RUN, "--timeout", 10)
        reached()
        until(lambda: len((lab.status() or {"pids": []})["pids"]) == 2, "the other ranks")
        send([pids[paused]], signal.SIGSTOP)
        job.when_waiting_for([paused])
        assert job.end() == 3 and re.search(f"waited .* for rank {paused} ", job.log)


@needs_mpi
@needs_gates
@pytest.mark.parametrize("stuck", [0, 2])
def test_a_rank_that_never_finishes_loading_ends_the_job(lab, monkeypatch, stuck):
    gates, prelude = gate_for_one_rank(lab, monkeypatch)
    monkeypatch.setenv("SPIKEMUX_FACTS", "1")
    prelude += "; export SLURM_PROCID=7"  # It signs its facts with that, and the others with 0.
    with gates.closed("read", "edges"):
        job, _ = mpirun_with(lab, stuck, prelude, *RUN, "--progress-timeout", 3)
        assert job.end() == 3
    # The job script blames a rank that another waits for, unless it waits too.
    facts = job.log.partition("ended timed-out")[0]
    assert f"fact 0 waits {stuck}\n" in facts and f"fact 7 waits {stuck}\n" not in facts
    for verb in ("waiting", "waited .*"):
        assert re.search(f"{verb} for rank.*{stuck}.* to load the model", job.log)


@needs_mpi
@needs_gates
def test_mpi_ends_with_no_request_open_after_a_pause_at_the_start(lab, monkeypatch):
    lab.call(*RUN)
    gates, prelude = gate_for_one_rank(lab, monkeypatch)
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libmpi_end.so"))
    with gates.closed("read", "model/edges") as reached:
        job, pids = mpirun_with(lab, 0, prelude + ":$LD_PRELOAD", "resume", "run", "--duration", 100)
        reached()
        job.when(lambda status: len(status["pids"]) >= 2, "the other ranks")
        time.sleep(2)  # for the others to say that they are ready
        send(pids[2:], signal.SIGSTOP)
    time.sleep(7)
    send(pids[2:], signal.SIGCONT)
    assert job.end() == 0 and job.log.count("0 communicators are left") == 3
    lab.check()


@needs_gates
@pytest.mark.parametrize("is_paused", [False, True])
def test_the_rank_that_fills_the_folder_is_waited_for_unless_it_is_paused(lab, monkeypatch, is_paused):
    with Gates(lab, monkeypatch).closed("sync", "run/model.1.tmp") as reached:
        first = start_task(lab, 1, 2, *RUN, "--timeout", 300)
        reached()
        if is_paused:
            send([first.pid], signal.SIGSTOP)
        second = start_task(lab, 0, 2, *RUN, "--timeout", 3)
        if is_paused:
            assert second.end() == 3 and "for rank 1, which holds the lock" in second.log
            assert lab.status()["waiting_for"] == [1]
            return
        time.sleep(5)
        first.when(lambda status: status["state"] == "building", "the word that nobody is missing")
    assert [first.end(), second.end()] == [0, 0]
    lab.check()


@needs_gates
@pytest.mark.parametrize("phase", ["checks", "copies", "resumes"])
def test_a_signal_is_heard_while_a_lone_command_reads_the_model(lab, monkeypatch, phase):
    if phase == "resumes":
        lab.call(*RUN)
    gate = ("sync", "run/model.0.tmp") if phase == "copies" else ("read", "edges")
    with Gates(lab, monkeypatch).closed(*gate) as reached:
        run = lab.start(*(("resume", "run") if phase == "resumes" else RUN))
        reached()
        run.stop(signal.SIGTERM)
    assert "stopped on request" in run.log
    lab.call(*RUN, "--resume")
    lab.check()


@pytest.mark.parametrize("late, signalled", [(2, 1), (2, 0), (0, 1)])
def test_a_signal_at_the_rendezvous_stops_all_ranks_of_that_command(lab, late, signalled):
    runs = {task: start_task(lab, task, 3, *RUN, **STEP) for task in range(3) if task != late}
    until(lambda: len((lab.status() or {"pids": []})["pids"]) == 2)
    runs[signalled].stop(signal.SIGTERM)
    assert [run.end() for run in runs.values()] == [3, 3]
    assert start_task(lab, late, 3, *RUN, "--resume", **STEP).end() == 3
    assert lab.status()["state"] == "stopped"

    runs = [start_task(lab, task, 3, *RUN, "--resume", **STEP) for task in range(3)]
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


def start_below_proxy(lab, option, rank, port):
    below_proxy = ("sh", "-c", 'shift; "$@"; exit', option, f"first:{port}")
    told = {"PMI_RANK": str(rank), "PMI_SIZE": "3", "MPI_LOCALNRANKS": "3"}
    words = (*RUN, "--resume", "--transport", "tcp", "--timeout", 60)
    return lab.start(*words, through=below_proxy, env=os.environ | told)


@needs_gates
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_signal_at_the_rendezvous_stops_ranks_that_know_no_name_of_their_job(lab, monkeypatch, is_killed):
    """A word that a killed rank never took must not stop the next job."""
    runs = [start_below_proxy(lab, "hidden", rank, 0) for rank in (0, 2)]
    until(lambda: len((lab.status() or {"pids": []})["pids"]) == 2)
    with Gates(lab, monkeypatch).closed("read", "edges") as reached:
        slow = start_below_proxy(lab, "hidden", 1, 0)
        reached()
        send(slow.children() * is_killed, signal.SIGKILL)
        send(lab.status()["pids"][:1], signal.SIGTERM)
        assert all(run.end() == 3 and "stopped on request" in run.log for run in runs)
        assert slow.end() == (137 if is_killed else 3)
    runs = [start_below_proxy(lab, "hidden", rank, 0) for rank in range(3)]
    assert [run.end() for run in runs] == [0, 0, 0]


@needs_mpich
def test_a_signal_at_the_rendezvous_stops_a_contained_rank_that_has_yet_to_start(lab):
    """Rank 1 starts once rank 2, which gets the signal, has ended."""
    script = """echo $$ > pid$PMI_RANK
        while [ $PMI_RANK = 1 ] && [ ! -e ended2 ]; do sleep 0.1; done
        "$@"; status=$?; touch ended$PMI_RANK; exit $status"""
    through = (MPICH, *HERE, "-n", 3, "sh", "-c", script, "sh", *container())
    words = (*RUN, "--resume", "--transport", "tcp", "--timeout", 30)
    job = lab.start(*words, through=through)
    until(lambda: all((lab.path / f"run/rendezvous/notes/{rank}").exists() for rank in (0, 2)))
    pid = int((lab.path / "pid2").read_text())
    for _ in ("unshare", "spikemux"):
        pid = int(Path(f"/proc/{pid}/task/{pid}/children").read_text())
    send([pid], signal.SIGTERM)
    assert job.end() == 3 and "stopped on request" in job.log
    assert "waited" not in job.log
    (lab.path / "ended2").touch()
    assert lab.start(*words, through=through).end() == 0
    lab.check()


def test_a_signal_at_the_rendezvous_stops_the_ranks_of_one_mpirun_of_mpich(lab):
    def start(rank, port):
        return start_below_proxy(lab, "--control-port", rank, port)

    runs = [start(rank, 40001) for rank in (0, 2)]
    until(lambda: len((lab.status() or {"pids": []})["pids"]) == 2 or runs[0].process.poll())
    send(lab.status()["pids"][:1], signal.SIGTERM)
    assert all(run.end() == 3 and "stopped on request" in run.log for run in runs)
    late = start(1, 40001)
    assert late.end() == 3 and "stopped on request" in late.log

    runs = [start(rank, 40002) for rank in range(3)]
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


@needs_gates
def test_a_rank_that_is_stopped_before_it_has_a_folder_stops_the_others(lab, monkeypatch):
    with Gates(lab, monkeypatch).closed("read", "edges") as reached:
        first = start_task(lab, 0, 2, *RUN, **STEP)
        reached()
        first.stop(signal.SIGTERM)
        assert start_task(lab, 1, 2, *RUN, **STEP).end() == 3


@pytest.mark.parametrize("late", [0, 2])
def test_status_names_the_rank_that_is_late_for_the_rendezvous(lab, late):
    runs = [start_task(lab, task, 3, *RUN) for task in range(3) if task != late]
    time.sleep(3)
    runs[0].when_waiting_for([late])
    runs.append(start_task(lab, late, 3, *RUN))
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


def test_a_resume_waits_for_the_last_rank_of_a_killed_job(lab):
    old = [start_task(lab, task, 2, "run", MODEL, "--out", "run", "--audit", *ENDLESS) for task in range(2)]
    old[0].when_running(2)
    send([old[0].pid], signal.SIGSTOP)
    old[1].process.kill()
    until(lambda: is_gone(old[1].pid))
    early = start_task(lab, 1, 2, "resume", "run", "--timeout", 20)
    assert early.end() == 2 and "in use" in early.log

    old[0].process.kill()
    end = lab.soon()
    runs = [start_task(lab, task, 2, "resume", "run", *end) for task in range(2)]
    assert [run.end() for run in runs] == [0, 0]
    lab.check()


def test_ranks_of_two_steps_never_meet(lab):
    first = start_task(lab, 0, 2, *RUN, **STEP)
    until(Path(lab.path, "run/rendezvous/notes/0").exists)
    stranger = start_task(lab, 1, 2, *RUN, **STEP | {"SLURM_STEP_ID": 1})
    assert stranger.end() == 2 and "in use" in stranger.log
    assert [start_task(lab, 1, 2, *RUN, **STEP).end(), first.end()] == [0, 0]
    lab.check()


@needs_mpi
def test_status_shows_a_resume_that_waits_for_mpi_to_start(lab):
    first = lab.start("run", MODEL, "--out", "run", *ENDLESS)
    first.when(lambda status: status["done_step"] > 0, "a step")
    first.stop(signal.SIGTERM)
    stopped = lab.status()
    assert stopped["state"] == "stopped"

    job, pids = mpirun_with(lab, 2, "kill -STOP $$", "resume", "run")
    job.when_logged("waiting for all 3 ranks to start MPI")
    until(lambda: lab.status() == stopped | {"state": "waiting"}, "the wait to show")
    send(pids, signal.SIGKILL)
    job.end()
    until(lambda: lab.status() == stopped, "the wait to end")


@needs_mpi
def test_status_shows_a_job_that_waits_for_mpi_to_start(lab):
    job, _ = mpirun_with(lab, 2, "kill -STOP $$", *RUN)
    job.when_logged("waiting for all 3 ranks to start MPI")
    until(lambda: (lab.status() or {}).get("state") == "waiting", "the wait to show")
    assert not (lab.path / "run").exists() and lab.status("other") is None


@needs_mpi
def test_status_does_not_call_an_extension_finished_while_mpi_starts(lab):
    lab.call(*RUN)
    job, pids = mpirun_with(lab, 2, "kill -STOP $$", "resume", "run", "--duration", 100)
    job.when_logged("waiting for all 3 ranks to start MPI")
    assert lab.status()["state"] in ("building", "waiting")

    # Like a lost node, the job keeps its locks while a later command finishes the run.
    send(pids, signal.SIGSTOP)
    lab.call("resume", "run", "--duration", 100)
    assert lab.status()["state"] == "finished"


@pytest.mark.parametrize("tasks", [1, 2])
def test_status_does_not_call_an_extension_finished_before_it_has_entered_the_folder(lab, tasks):
    lab.call(*RUN)
    with (lab.path / "run/lock").open("w") as door:
        fcntl.lockf(door, fcntl.LOCK_EX, 1)
        runs = [start_task(lab, task, tasks, "resume", "run", "--duration", 100) for task in range(tasks)]
        runs[0].when_logged("holds the lock")
        assert lab.status()["state"] == "building"
    assert [run.end() for run in runs] == [0] * tasks
    lab.check()


def test_the_timeout_at_the_rendezvous_bounds_the_gaps_between_ranks(lab):
    runs = []
    for task in range(6):
        time.sleep(2 if task > 1 else 0)
        runs.append(start_task(lab, task, 6, *RUN, "--timeout", 6))
    assert [run.end() for run in runs] == [0] * 6


@needs_gates
@pytest.mark.parametrize("fate", ["goes on", "hangs", "is paused"])
def test_a_tcp_rank_that_checks_the_model_is_waited_for_while_it_lives(lab, monkeypatch, fate):
    limit = ("--progress-timeout", 3) * (fate == "hangs")
    with Gates(lab, monkeypatch).closed("read", "edges") as reached:
        slow = start_task(lab, 1, 2, *RUN)
        reached()
        monkeypatch.delenv("LD_PRELOAD")
        timeout = 1 if fate == "goes on" else 4  # which lasts until `status` has named a paused rank
        first = start_task(lab, 0, 2, *RUN, "--timeout", timeout, *limit)
        first.when_logged("waiting for rank 1 to load the model")
        if fate == "is paused":
            send([slow.pid], signal.SIGSTOP)
            first.when_waiting_for([1])
        if fate != "goes on":
            assert first.end() == 3
            assert re.search(f"waited .* for rank 1 to {'load' if limit else 'start'}", first.log)
            return
        time.sleep(4)
        first.when(lambda status: status["state"] == "building", "the word that nobody is missing")
    assert [first.end(), slow.end()] == [0, 0]
    lab.check()


@needs_gates
def test_a_signal_to_a_launcher_that_checks_the_model_stops_the_other_hosts(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    first = cluster.run(0, "--timeout", 5)
    with Gates(lab, monkeypatch).closed("read", "edges") as reached:
        second = cluster.run(1)
        reached()
        second.stop(signal.SIGTERM)
    assert first.end() == 3 and "stopped on request" in first.log


def test_a_requeued_job_waits_for_a_task_of_its_last_attempt(lab):
    words = (*RUN[:-2], *ENDLESS, "--checkpoint-every", 30, "--resume")
    old = [start_task(lab, task, 2, *words, **STEP) for task in range(2)]
    old[0].when_saved_again()
    old[1].process.send_signal(signal.SIGSTOP)
    old[0].process.kill()
    old[0].end()
    again = STEP | {"SLURM_RESTART_COUNT": 1}
    impatient = start_task(lab, 0, 1, *words, "--timeout", 1, **again)
    assert impatient.end() == 3 and "an earlier command to leave run" in impatient.log
    new = [start_task(lab, task, 2, *words, **again) for task in range(2)]
    until(lambda: "waiting for an earlier command" in new[0].log or new[0].process.poll() is not None)
    old[1].process.kill()
    new[0].when_saved_again()
    new[0].stop()
    assert new[1].end() == 3
    lab.finish()
