"""The job script on a real Slurm of four nodes, which fail. Needs root, `ip` and slurm-wlm.

Run it with pytest, and name the program in SPIKEMUX.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from known_bugs import demand, open_bug
from processes import send, wait_until
from slurm import ask, execute, slurm_cluster

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("SPIKEMUX", ROOT / "build/bin/spikemux")).resolve()
MODEL = ROOT / "tests/cli/plastic.toml"


class Job:
    def __init__(self, nodes, folder, plugin):
        self.nodes, self.folder, self.run = nodes, folder, folder / "run"
        self.variables = os.environ | {
            "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}",
            "SLURM_MPI_TYPE": plugin,
            # Otherwise Open MPI would find the memory that these nodes share.
            "OMPI_MCA_pml": "ob1",
            "OMPI_MCA_btl": "tcp,self",
        }

    def submit(self, *options, spares=0, duration=1e8):
        words = ["sbatch", "--parsable", "--cpus-per-task=1", "--output=log", *options]
        words += [
            ROOT / "examples/slurm/job.sh",
            MODEL,
            self.run,
            "--duration",
            str(duration),
            "--checkpoint-every",
            "30",
        ]
        variables = self.variables | {"SPIKEMUX_SPARE_NODES": str(spares)}
        self.id = subprocess.check_output(words, cwd=self.folder, env=variables, text=True).strip()
        self.when_saved_again()

    @property
    def log(self):
        return (self.folder / "log").read_text()

    def status(self):
        return json.loads(ask(PROGRAM, "status", self.run, "--json") or "{}")

    def ranks(self):
        return [[pid for pid in node.processes("spikemux") if is_rank(pid)] for node in self.nodes]

    def when_saved_again(self):
        before = self.status().get("last_saved_step", 0)
        wait_until(lambda: self.status().get("last_saved_step", 0) > before, "a save")

    def when_gone_on(self, ranks, times=1):
        began = time.monotonic()
        wait_until(lambda: self.log.count("job.sh: going on") >= times, "another attempt")
        self.when_saved_again()
        print(f"saved again after {time.monotonic() - began:.1f} s")
        assert [len(each) for each in self.ranks()] == ranks
        assert "Restarts=0" in ask("scontrol", "show", "job", self.id)

    def warn_and_check(self):
        ask("scancel", "--signal=USR1", self.id)
        wait_until(lambda: "Restarts=1" in ask("scontrol", "show", "job", self.id), "the requeue")
        status = self.status()
        assert status["state"] == "stopped"
        reference = self.folder / "reference"
        execute(
            f"{PROGRAM} reference {MODEL} --out {reference} --duration {status['last_saved_step'] / 10}",
            f"{PROGRAM} compare {reference} {self.run}",
        )


def is_rank(pid):
    try:
        return b"--resume" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def take_away(node):
    node.lose_power()
    execute(f"scontrol update NodeName={node.name} State=DOWN Reason=test")  # as after SlurmdTimeout


@pytest.fixture(params=["none", "pmix"])
def job(request, tmp_path):
    with slurm_cluster(4) as nodes:
        job = Job(nodes, tmp_path, request.param)
        yield job
        print(job.log)


def test_a_spare_takes_the_place_of_a_dead_node(job):
    job.submit("--ntasks-per-node=2", spares=1)
    assert [len(each) for each in job.ranks()] == [2, 2, 2, 0]
    job.nodes[1].lose_power()
    job.when_gone_on([2, 0, 2, 2])
    job.warn_and_check()


def test_the_others_go_on_without_a_node_that_is_cut_off(job):
    job.submit()
    job.nodes[2].cut_off()
    job.when_gone_on([1, 1, 0, 1])
    job.warn_and_check()


def test_a_frozen_rank_on_the_scripts_own_node_is_left_out(job):
    job.submit()
    send(job.ranks()[0], signal.SIGSTOP)
    job.when_gone_on([0, 1, 1, 1])
    job.warn_and_check()


def test_a_node_that_slurm_takes_is_left_out_and_so_is_a_dead_spare(job):
    job.submit(spares=1)
    job.nodes[3].lose_power()
    execute("scontrol update NodeName=node2 State=DOWN Reason=test")
    job.when_gone_on([1, 0, 1, 0], times=2)
    job.warn_and_check()


@pytest.mark.parametrize("earlier", [False, True], ids=["alone", "after the second"])
def test_a_job_whose_first_node_dies_is_requeued(job, earlier):
    job.submit()
    if earlier:
        take_away(job.nodes[1])
        job.when_gone_on([1, 0, 1, 1])
    take_away(job.nodes[0])
    wait_until(lambda: "Restarts=1" in ask("scontrol", "show", "job", job.id), "the requeue")


def test_a_healthy_job_does_not_ask_the_controller(job):
    job.submit()
    execute("sdiag --reset")
    time.sleep(70)  # two rounds of a watcher
    assert len(ask("squeue", "--noheader", "--steps", "--name=watcher").splitlines()) >= 2
    requests = ask("sdiag")
    assert "REQUEST_JOB_STEP_INFO" in requests and "REQUEST_JOB_INFO" not in requests


@open_bug(1230, "the job ends before a watcher looks")
def test_a_job_whose_first_node_is_set_down_while_it_works_is_requeued(job):
    job.submit()
    execute("scontrol update NodeName=node1 State=DOWN Reason=test")
    wait_until(lambda: ask("squeue", "--noheader", "--states=RUNNING,COMPLETING") == "", "the job's end")
    demand("Restarts=1" in ask("scontrol", "show", "job", job.id))


def test_a_node_is_left_out_after_its_second_crash(job):
    job.submit()
    send(job.ranks()[3], signal.SIGKILL)
    job.when_gone_on([1, 1, 1, 1])
    send(job.ranks()[3], signal.SIGKILL)
    job.when_gone_on([1, 1, 1, 0], times=2)
    job.warn_and_check()


def test_two_frozen_nodes_are_left_out_at_once(job):
    job.submit()
    send(job.ranks()[1] + job.ranks()[3], signal.SIGSTOP)
    job.when_gone_on([1, 0, 1, 0])
    job.warn_and_check()


def test_a_fault_in_the_last_minutes_requeues_the_job(job):
    job.submit("--time=6", "--signal=USR1@10")
    send(job.ranks()[3], signal.SIGKILL)
    wait_until(lambda: "Restarts=1" in ask("scontrol", "show", "job", job.id), "the requeue")
    assert "job.sh: going on" not in job.log


def test_a_node_that_never_tells_srun_of_its_end_does_not_hold_up_the_job(job):
    job.submit(duration=3000)
    send(job.nodes[2].processes("slurmstepd"), signal.SIGSTOP)
    assert job.status()["state"] != "finished"
    wait_until(lambda: ask("squeue", "--noheader", "--states=RUNNING") == "", "the job's end")
    assert "ExitCode=0:0" in ask("scontrol", "show", "job", job.id)
    assert job.status()["state"] == "finished"
