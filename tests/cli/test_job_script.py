"""When examples/slurm/job.sh requeues its job, with stand-ins for Slurm's commands."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from lab import ENDLESS, MODEL, PATIENCE_S, PROGRAM, ROOT, Lab, send, until

COMMANDS = {
    "srun": 'while [ "$1" != spikemux ]; do shift; done; echo $$ > step; exec "$@"',
    "squeue": '[ "$*" = "--noheader --all --array --states=all --jobs=7 --format=%A %i %T %r" ] && '
    '! rm fault 2>/dev/null && [ -z "$SQUEUE_PARTITION" ] && sed "s/$/ $(cat state)/" queue',
    "scontrol": 'echo "$@" >> requeued',
}


class Job:
    def __init__(self, lab: Lab, every: object = 30, queue: str = "7 7\n", **variables: str) -> None:
        self.lab = lab
        for name, text in COMMANDS.items():
            (lab.path / name).write_text(f"#!/bin/sh\n{text}\n")
            (lab.path / name).chmod(0o755)
        (lab.path / "queue").write_text(queue)  # each job's number and name
        self.set_state("RUNNING None")
        path = f"{lab.path}:{Path(PROGRAM).parent}:{os.environ['PATH']}"
        words = ("bash", ROOT / "examples/slurm/job.sh", MODEL, "run", *ENDLESS, "--checkpoint-every", every)
        self.script = subprocess.Popen(
            [*map(str, words), "--threads", "1"],
            cwd=lab.path,
            env=os.environ | {"PATH": path, "SLURM_JOB_ID": "7", "SLURM_MPI_TYPE": "none"} | variables,
        )
        lab.enter_context(self.script)
        lab.callback(self.script.kill)
        until(lambda: (lab.status() or {}).get("done_step" if every == "never" else "last_saved_step"))
        self.step = int((lab.path / "step").read_text())
        lab.callback(lambda: self.script.returncode in (None, -signal.SIGTERM) and self.signal_step(9))

    def set_state(self, state: str) -> None:
        """As squeue gives it: the state and its reason."""
        (self.lab.path / "state").write_text(state + "\n")

    def signal_step(self, number: int) -> None:
        send([self.step], number)

    def requeues(self) -> list[str]:
        file = self.lab.path / "requeued"
        return file.read_text().splitlines() if file.exists() else []

    def end(self) -> int:
        return self.script.wait(PATIENCE_S)


@pytest.mark.parametrize(
    "array, queue, name",
    [(None, "7 7\n", "7"), ("7", "78 7_2\n7 7_3\n", "7_3"), ("5", "7 7\n", "7")],
    ids=["plain", "last element", "submitted by an element"],
)
def test_a_warned_job_requeues_only_itself(lab: Lab, array: str | None, queue: str, name: str) -> None:
    job = Job(
        lab, queue=queue, **({"SLURM_ARRAY_JOB_ID": array, "SLURM_ARRAY_TASK_ID": "3"} if array else {})
    )
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == [f"requeue {name}"]


@pytest.mark.parametrize("trouble", ["filter", "fault"])
def test_a_requeue_depends_neither_on_the_users_squeue_nor_on_one_answer(lab: Lab, trouble: str) -> None:
    job = Job(lab, SQUEUE_PARTITION="gpu" if trouble == "filter" else "")
    (lab.path / trouble).touch()
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == ["requeue 7"]


@pytest.mark.parametrize("state", ["SIGNALING", "RESIZING", "SUSPENDED", "STOPPED"])
def test_a_warned_job_is_requeued_whatever_else_slurm_is_doing_with_it(lab: Lab, state: str) -> None:
    job = Job(lab)
    job.set_state(f"{state} None")
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == ["requeue 7"]


def test_a_job_whose_script_is_told_to_end_saves_and_ends(lab: Lab) -> None:
    job = Job(lab)
    job.script.terminate()
    until(lambda: job.requeues() or job.script.poll() is not None)
    assert job.requeues() == [] and job.end() == 3 and lab.status()["state"] == "stopped"


def test_a_job_that_hangs_at_its_limit_is_requeued(lab: Lab) -> None:
    job = Job(lab)
    job.signal_step(signal.SIGSTOP)
    job.set_state("COMPLETING TimeLimit")
    job.script.terminate()
    until(lambda: job.requeues() or job.script.poll() is not None)
    assert job.requeues() == ["requeue 7"]


@pytest.mark.parametrize("is_told", [False, True])
def test_a_cancelled_job_stays_cancelled(lab: Lab, is_told: bool) -> None:
    job = Job(lab)
    job.set_state("COMPLETING None")
    if is_told:
        job.script.terminate()
    job.signal_step(signal.SIGTERM)
    assert job.end() == 3 and job.requeues() == []


def test_a_job_that_saved_nothing_is_not_requeued(lab: Lab) -> None:
    job = Job(lab, every="never")
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and job.requeues() == []
