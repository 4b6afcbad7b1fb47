"""A script's run stores its learned weights in slices, and gives the bits of one that stores them whole."""

import json
import random
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import spikemux
from live_scripts import SEEDS, assert_equals_reference
from script_commands import run_text
from script_machines import EVICTING, KILLED, SERVED, Machines, alone, wait_until
from sliced_scripts import HARMFUL, LASTING
from spikemux.program import call, program_path

HEAD = f"""
import os, random, signal, sys, time
import nest
sys.path.insert(0, {str(Path(__file__).parent)!r})
from sliced_scripts import Script
def between(turn):
    fault = dict(each.split("=") for each in os.environ.get("FAULTS", "").split()).get(str(turn))
    if fault in ("rank", "all") and sys.modules["spikemux.nest.kernel"].current()._live._server.has_started:
        from live_scripts import group, kill_a_rank
        kill_a_rank(random.Random(turn)) if fault == "rank" else os.killpg(group(), signal.SIGKILL)
    if fault in ("script", "all"):
        os.kill(os.getpid(), signal.SIGKILL)
    if fault == "exit":
        sys.exit(0)
    if fault == "rest":
        open(os.environ["RESTING"], "x").close()
        while os.path.exists(os.environ["RESTING"]):
            time.sleep(0.01)
"""
TURNS = 16
SAVING = ("--checkpoint-every", "8", "--weights-every", "5checkpoints")
WHOLE = ("--checkpoint-every", "8", "--weights-every", "checkpoint")


def script(seed, changes, turns=TURNS, rules=None):
    return HEAD + f"print(Script(nest, {seed}, {rules}).play({turns}, {changes}, between))"


@pytest.fixture
def start(tmp_path, monkeypatch):
    def run(text, name, *options, faults="", status=0):
        monkeypatch.setenv("FAULTS", faults)
        result = run_text(text, "--out", name, "--threads", "1", *options, folder=tmp_path)
        assert result.returncode == status, result.stderr
        assert [each.name for each in (tmp_path / name).iterdir()] == ["run-1"]
        return result.stdout, tmp_path / name / "run-1"

    return run


def report(run):
    return json.loads((run / "report.json").read_text())


def digests(run):
    return [report(run)[key] for key in ("record_digest", "sample_digest", "weights_digest")]


def learned(run):
    texts = "".join((run / "model" / name).read_text("latin-1") for name in ("model.toml", "changes.log"))
    types = sorted(set(re.findall(r'name = "(learning_.*)"', texts)))
    assert types
    return [call("weights", run, "--synapse-type", each) for each in types]


def assert_equal_futures(run, whole):
    """Each of these commands replays the last checkpoint."""
    assert learned(run) == learned(whole)
    later = ("--duration", str(round(report(run)["last_step"] / 10 + 30)), "--threads", "1")
    for each in (run, whole):
        call("branch", each, "--out", each.with_name("branch"), "--processes", "2", *later)
        call("resume", each, *later)
    assert digests(run) == digests(whole)
    assert digests(run.with_name("branch")) == digests(whole.with_name("branch"))


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
def test_faults_and_further_starts_change_no_bit(seed, start):
    draw = random.Random(seed)
    changes = {turn: draw.choice(HARMFUL) for turn in draw.sample(range(TURNS), draw.choice([0, 2, 3]))}
    text = script(seed, changes)
    expected, whole = start(text, "whole", *WHOLE)
    for turn in sorted(draw.sample(range(2, TURNS - 2), 2)):
        end = draw.choice(["script", "all", "exit"])
        layout = ("--processes", str(draw.randint(1, 3)))
        status = 0 if end == "exit" else -signal.SIGKILL
        start(text, "sliced", *SAVING, *layout, faults=f"{turn - 1}=rank {turn}={end}", status=status)
    printed, run = start(text, "sliced", *SAVING, "--processes", "2", faults=f"{TURNS - 1}=rank")
    assert printed == expected
    assert digests(run) == digests(whole)
    assert report(run)["saving"]["brief_checkpoints"] > 0 == report(whole)["saving"]["brief_checkpoints"]
    assert_equals_reference(run)
    assert_equal_futures(run, whole)


@pytest.mark.parametrize("change", [None, *HARMFUL])
def test_only_a_change_of_the_learning_costs_a_whole_checkpoint(change, start):
    """The rank is killed while the chain would still reach back beyond the change."""
    text = script(3, {4: change}, turns=7, rules=["stdp_synapse", "stdp_dopamine_synapse"])
    saving = ("--checkpoint-every", "8", "--weights-every", "16checkpoints")
    expected, run = start(text, "calm", *saving)
    assert report(run)["saving"]["whole_checkpoints"] == (change is not None)
    printed, run = start(text, "killed", *saving, faults="6=rank")
    assert printed == expected and report(run)["saving"]["replayed_steps"] > 0


@pytest.mark.parametrize("change", LASTING)
def test_own_values_and_new_neurons_end_the_slices(change, start):
    text = script(3, {2: change}, turns=7, rules=["stdp_synapse"])
    expected, whole = start(text, "whole", *WHOLE)
    printed, run = start(text, "sliced", *SAVING, faults="6=rank")
    assert printed == expected and report(run)["saving"]["replayed_steps"] == 0
    assert_equal_futures(run, whole)


def test_slices_begin_with_the_first_learning_synapses(start):
    text = script(3, {2: "connect"}, turns=7, rules=[])
    expected, whole = start(text, "whole", *WHOLE)
    start(text, "sliced", *SAVING, faults="6=all", status=-signal.SIGKILL)
    printed, run = start(text, "sliced", *SAVING)
    assert printed == expected and report(run)["saving"]["replayed_steps"] > 0
    assert_equal_futures(run, whole)


UNCHANGED = """
Script(nest, 3, ["stdp_synapse", "stdp_dopamine_synapse"])
nest.Simulate({})
"""
CHANGED = """
nest.GetConnections(synapse_model="learning_0").alpha = 2.0
nest.SetDefaults("learning_1", {"tau_c": 10.0})
nest.Simulate(10.0)
"""


def test_weights_go_by_the_rules_of_their_checkpoint(start):
    """A run that recomputes lost steps has a record beyond its checkpoint, and beyond the change."""
    _, run = start(HEAD + UNCHANGED.format(20_100) + CHANGED, "longer", *SAVING[2:])
    shutil.rmtree(run / "checkpoints")
    status = spikemux.Run(run).status
    with subprocess.Popen([program_path(), "resume", run, "--duration", "20120", *SAVING[:2]]) as command:
        wait_until(lambda: 1000 < status().last_saved_step < 200_000)
        command.terminate()
    _, shorter = start(HEAD + UNCHANGED.format(status().last_saved_step / 10), "shorter")
    assert learned(run) == learned(shorter)


@pytest.mark.parametrize("seed", SEEDS[:2])
def test_a_lost_machines_weights_are_replayed_from_their_copies(seed, tmp_path, monkeypatch):
    text = script(seed, {3: "set_weights"}, turns=12)
    expected = alone(text, tmp_path)
    monkeypatch.setenv("FAULTS", "9=rest")
    with Machines(tmp_path, text, 3, "--out", "kept", *SAVING, *EVICTING) as machines:
        with machines.resting():
            machines.lose(1)
        assert machines.ends() == [expected, KILLED, SERVED]
    run = machines.folders[0] / "kept/run-1"
    assert report(run)["saving"]["replayed_steps"] > 0
    assert_equals_reference(run)


def test_weights_of_a_finished_run_need_no_temporary_folder(start, tmp_path, monkeypatch):
    _, run = start(script(3, {1: "set_rule"}, turns=3), "sliced", *SAVING)
    expected = learned(run)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "script.py" / "none"))
    assert learned(run) == expected


DENSE = """
import nest
neurons = nest.Create("iaf_psc_exp", 1000)
learning = {"synapse_model": "stdp_pl_synapse_hom", "delay": 1.5}
nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 2000}, learning)
for trial in range(21):
    nest.Simulate(15.0)
    if trial in SETTING:
        nest.GetConnections(neurons[:2], neurons).weight = 0.5
"""


def test_forced_checkpoints_fit_the_planned_room(tmp_path):
    """Two in a row lie beside a chain that has almost replaced the one before."""
    written = run_text("SETTING = ()" + DENSE, "--write-model", "model.toml", folder=tmp_path)
    assert written.returncode == 0, written.stderr
    options = ("--checkpoint-every", "15", "--weights-every", "16checkpoints", "--processes", "2")
    plan = json.loads(call("plan", tmp_path / "model.toml", *options, "--disks", "2", "--script", "--json"))
    budget = ("--disk-budget", str(plan["disk_bytes"]))
    text = "SETTING = (1, 17, 18)" + DENSE
    with Machines(tmp_path, text, 2, "--out", "kept", *options, *budget) as machines:
        assert machines.ends() == [(0, ""), SERVED]
    assert [each.name for each in (machines.folders[0] / "kept").glob("run-*")] == ["run-1"]
