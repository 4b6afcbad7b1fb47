"""The tasks of a step of Slurm's are a script's machines. Their "nodes" share a private network."""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import spikemux
from script_commands import run_text
from spikemux.nest.slurm_step import names_in

PRIVATE = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec")
SCONTROL = """#!/bin/sh
echo "$SLURM_NODEID" >> asked
for n in 2 1; do echo "NodeName=cn$n OS=Linux NodeAddr=127.0.0.$n"; done
"""
SCRIPT = """
import os, pathlib, time, nest
nest.Create("iaf_psc_alpha", 10, {"I_e": 400.0})
nest.Simulate(10)
pathlib.Path("begun-" + os.environ["SLURM_JOB_ID"]).touch()
while os.path.exists("hold-" + os.environ["SLURM_JOB_ID"]):
    time.sleep(0.1)
nest.Simulate(10)
print("done")
"""
# Takes the job, the task and options.
TASK = f"""
ip link set lo up
task() {{
  SLURM_JOB_ID=$1 SLURM_PROCID=$2 SLURM_NODEID=$2 {shlex.quote(sys.executable)} -m spikemux.nest \\
    --secret-file secret --threads 1 --timeout 40 "${{@:3}}" script.py
}}
"""


@pytest.fixture(autouse=True)
def step(monkeypatch):
    step = {"STEP_NUM_NODES": 2, "STEP_NUM_TASKS": 2, "STEP_NODELIST": "cn[1-2]", "STEP_ID": 0, "PROCID": 1}
    for name, value in step.items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))


def in_private_network(folder, commands):
    if subprocess.run([*PRIVATE, "ip link set lo up"]).returncode != 0:
        pytest.skip("needs a private network")
    for name, text in {
        "scontrol": SCONTROL,
        "script.py": SCRIPT,
        "secret": "a" * 20,
        "other": "b" * 20,
    }.items():
        (folder / name).touch(0o700)
        (folder / name).write_text(text)
    variables = {
        "PATH": f"{folder}:{os.environ['PATH']}",
        "PYTHONPATH": str(Path(spikemux.__file__).parents[1]),
    }
    done = subprocess.run(
        [*PRIVATE, TASK + commands],
        cwd=folder,
        env=os.environ | variables | {"TMPDIR": str(folder)},
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert done.returncode == 0, done.stderr
    return done


def test_only_the_first_task_asks_slurm_and_a_nodes_name_need_not_be_a_host_name(tmp_path):
    assert in_private_network(tmp_path, "task 7 1 & task 7 0; wait $!").stdout == "done\n"
    assert (tmp_path / "asked").read_text() == "0\n" and not list(tmp_path.glob(".first-*"))


def test_without_scontrol_the_nodes_names_are_host_names(tmp_path):
    commands = """
    export PATH=$(dirname "$(command -v spikemux)") SLURM_STEP_NODELIST='127.0.0.[1-2]'
    task 7 1 & task 7 0; wait $!
    """
    assert in_private_network(tmp_path, commands).stdout == "done\n"


def test_a_task_may_be_later_than_an_eviction_would_allow(tmp_path):
    commands = """
    (until ss -ltn | grep -q ':10700 '; do sleep 0.1; done; sleep 3; task 7 1 --evict-after 1) &
    task 7 0 --evict-after 1; wait $!
    """
    assert in_private_network(tmp_path, commands).stdout == "done\n"


def test_the_tasks_must_share_the_folder_of_their_runs(tmp_path):
    commands = """
    mkdir -p below/out; cp script.py secret below
    (cd below; task 7 0 --out out --secret-file ../secret || echo $?) &
    task 7 1 --out out || echo $?; wait $!
    task 8 1 --out out & task 8 0 --out out; wait $!
    """
    done = in_private_network(tmp_path, commands)
    assert done.stdout == "2\n2\ndone\n" and done.stderr.count("another folder on cn1 than on cn2") == 2
    assert not list(tmp_path.glob("below/out/*")) and not list(tmp_path.glob("out/.step-*"))


@pytest.mark.parametrize(
    "node_list, names",
    [
        ("a", "a"),
        ("cn[08-10,12],gpu7", "cn08 cn09 cn10 cn12 gpu7"),
        ("a,n[9-10],r1n[1,3],r2-n[0-1]", "a n9 n10 r1n1 r1n3 r2-n0 r2-n1"),
    ],
)
def test_a_list_of_nodes_is_read_as_slurm_reads_it(node_list, names):
    assert names_in(node_list) == names.split()


def test_two_jobs_on_the_same_nodes_get_ports_of_their_own(tmp_path):
    commands = """
    touch hold-1
    task 1 1 & member=$!
    task 1 0 & first=$!
    until [ -e begun-1 ]; do kill -0 $first; sleep 0.1; done
    task 201 1 & task 201 0; wait $!
    rm hold-1; wait $first; wait $member
    """
    assert in_private_network(tmp_path, commands).stdout == "done\n" * 2


def test_a_task_with_another_secret_is_named(tmp_path):
    commands = """
    task 7 1 --timeout 3 --secret-file other & task 7 0 --timeout 3 || echo $?
    wait $! || echo $?
    """
    done = in_private_network(tmp_path, commands)
    assert done.stdout == "3\n3\n" and "no word from 127.0.0.2" in done.stderr


def test_a_step_needs_a_secret_and_one_task_on_each_node(tmp_path, monkeypatch):
    assert "needs --secret-file" in run_text("", folder=tmp_path).stderr
    monkeypatch.setenv("SLURM_STEP_NUM_TASKS", "4")
    assert "--ntasks-per-node=1" in run_text("", folder=tmp_path).stderr


LEARNING = """
import os, sys, time, nest
sys.path.insert(0, {folder!r})
from sliced_scripts import Script
def between(turn):
    if os.environ.get("SLURM_JOB_ID") == str(turn):
        open(f"due-{{turn}}", "x").close()
        while True:
            time.sleep(0.1)
print(Script(nest, 3).play(9, {{4: "set_weights"}}, between))
"""
# At its limit, Slurm signals all processes of a job. Here they are those that have its number.
JOBS = """
cp learning.py script.py
both() {
  for nth in 1 0; do task $1 $nth --out kept --checkpoint-every 8 --weights-every 5checkpoints & done
}
of_job() { grep -lsxz "SLURM_JOB_ID=$1" /proc/[0-9]*/environ | cut -d/ -f3; }
for job in 3 6; do
  both $job
  until [ -e due-$job ]; do kill -0 $!; sleep 0.1; done
  kill -ENDING $(of_job $job) || true
  while [ "$(of_job $job)" ]; do sleep 0.1; done
done
both 99; wait $!; wait
"""


@pytest.mark.parametrize("ending", ["TERM", "KILL"])
def test_a_script_goes_on_in_the_job_after_a_time_limit(ending, tmp_path, monkeypatch):
    text = LEARNING.format(folder=str(Path(__file__).parent))
    (tmp_path / "learning.py").write_text(text)
    printed = in_private_network(tmp_path, JOBS.replace("ENDING", ending)).stdout
    [run] = (tmp_path / "kept").glob("run-*")
    assert spikemux.Run(run).report()["first_step"] > 0
    monkeypatch.delenv("SLURM_STEP_NUM_TASKS")
    assert printed == run_text(text, "--threads", "1", folder=tmp_path).stdout
