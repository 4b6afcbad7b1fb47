"""The tasks of a step of Slurm's are a script's machines. Their "nodes" share a private network."""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import spikemux
from test_nest_scripts import run_text

PRIVATE = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-ec")
SCONTROL = """#!/bin/sh
case "$*" in
  "show hostnames cn[1-2]") echo $NAMES;;
  *"show node cn[1-2]") for n in 2 1; do echo "NodeName=cn$n OS=Linux NodeAddr=127.0.0.$n"; done;;
esac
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


def in_private_network(folder, commands, names="127.0.0.1 127.0.0.2"):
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
        env=os.environ | variables | {"NAMES": names, "TMPDIR": str(folder)},
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert done.returncode == 0, done.stderr
    return done


def test_a_nodes_name_need_not_be_a_host_name(tmp_path):
    assert in_private_network(tmp_path, "task 7 1 & task 7 0; wait $!", "cn1 cn2").stdout == "done\n"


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
