"""Gives a script's command again with the same --out, and lets faults strike at places in the script."""

import json
import os
from pathlib import Path
from unittest import mock

import spikemux
from script_commands import run_text
from spikemux.program import program_path

# `at(place)` runs the code that the job has for that place.
PRELUDE = """
import glob, json, os, pathlib, signal, sys, time
import nest
import numpy as np
from spikemux.nest import live
from spikemux.nest.server import Server
live.RETRY_PAUSE_S = 0
def at(place):
    exec(json.loads(os.environ.get("FAULTS", "{}")).get(str(place), ""), globals())
def kill(*commands):
    found = []
    for entry in glob.glob("/proc/[0-9]*"):
        try:
            command = pathlib.Path(entry, "cmdline").read_bytes().split(b"\\0")[1].decode(errors="replace")
            if command in commands and os.readlink(entry + "/cwd") == os.getcwd():
                found.append(int(entry[6:]))
        except (OSError, IndexError):
            pass
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in found:
            try:
                os.kill(pid, number)
            except OSError:
                pass
    return found
def kill_program():
    return kill("serve", "resume")
def kill_job():
    sys.stdout.flush()
    kill_program()
    os.kill(os.getpid(), signal.SIGKILL)
def time_limit():
    sys.stdout.flush()
    os.kill(os.getpid(), signal.SIGTERM)
def when_started(action, real=Server.start):
    def start(server):
        real(server)
        Server.start = real
        action(server)
    Server.start = start
def kill_next_program():
    when_started(lambda server: os.killpg(server._group, signal.SIGKILL))
def until(condition):
    deadline = time.monotonic() + 200
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)
"""
SWEEP = (
    PRELUDE
    + """
for trial in range(3):
    nest.ResetKernel()
    neurons = nest.Create("iaf_psc_exp", 10, {"I_e": 400.0 + trial + np.arange(10)})
    nest.Connect(neurons, neurons, syn_spec={"synapse_model": "stdp_synapse", "weight": 5.0})
    synapses, recorder = nest.GetConnections(), nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    for turn in range(4):
        at(f"{trial} {turn}")
        nest.Simulate(50.3)
        weights = np.array(synapses.weight)
        print(trial, turn, recorder.n_events, weights.sum(), neurons[0].V_m, flush=True)
        at(f"{trial} {turn} read")
        synapses.weight = weights * 0.9
"""
)
GATES = Path(program_path()).parents[1] / "tests/cli/mocks/libgates.so"


def faults(places):
    return mock.patch.dict(os.environ, {"FAULTS": json.dumps(places)})


def gates_in(folder):
    return mock.patch.dict(os.environ, {"LD_PRELOAD": str(GATES), "MOCK_GATES": str(folder)})


def job(text, folder, places=None, *options):
    folder.mkdir(exist_ok=True)
    with faults(places or {}):
        return run_text(text, "--out", "kept", "--threads", "1", *options, folder=folder)


def undisturbed(text, folder, *options):
    """What it prints. Its runs are in `folder`/good/kept."""
    done = job(text, folder / "good", {}, *options)
    assert done.returncode == 0, done.stderr
    return done.stdout


def saved(run):
    return spikemux.Run(run).status().last_saved_step


def first_step(run):
    return json.loads((run / "report.json").read_text())["first_step"]


def assert_equal_runs(kept, good):
    names = sorted(each.name for each in kept.glob("run-*"))
    assert names == sorted(each.name for each in good.glob("run-*"))
    for name in names:
        assert spikemux.Run(kept / name).status().state == "finished"
        assert spikemux.compare(kept / name, good / name)
