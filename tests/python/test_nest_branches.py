"""A branch of a script's kept run has the changes that led to its first step, and no others."""

import itertools
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import (
    driven_neuron,
    no_program_is_left,  # noqa: F401
    start,
)
from machine_trials import resume
from script_machines import NETWORK, Machines, wait_until
from spikemux.program import attempt, call, program_path


def keep(out, current, rest_ms=10):
    """All such runs have the same first and the same last model."""
    shutil.rmtree(out, ignore_errors=True)
    neuron, _ = driven_neuron(out)
    for value, duration in ((600.0, rest_ms), (current, 20), (800.0, 10)):
        neuron.I_e = value
        nest.Simulate(duration)
    nest.ResetKernel()
    return out / "run-1"


def test_a_run_that_was_stopped_while_it_recomputed_branches_with_the_model_of_then(tmp_path):
    run = spikemux.Run(keep(tmp_path / "kept", 700.0, rest_ms=100_000))
    shutil.rmtree(run.folder / "checkpoints")
    with subprocess.Popen(
        [program_path(), "resume", run.folder, "--duration", "200000", "--checkpoint-every", "1"]
    ) as command:
        wait_until(lambda: 0 < run.status().last_saved_step < 1_000_000)
        command.terminate()
    last_step = run.status().last_saved_step + 1000
    branch = spikemux.branch(run, tmp_path / "branch", duration=last_step / 10, progress=False)
    steps = run.spikes().steps
    assert last_step < 1_000_000 < steps[-1]
    assert branch.spikes().steps.tolist() == steps[steps <= last_step].tolist()


def test_a_run_with_other_changes_is_not_the_origin(tmp_path):
    origin, branch = keep(tmp_path / "kept", 700.0), tmp_path / "branch"
    call("branch", origin, "--out", branch, "--duration", "60")
    call("branch", origin, "--out", tmp_path / "expected", "--duration", "90")
    for name in ("checkpoints", "record"):
        shutil.rmtree(branch / name)
    keep(tmp_path / "kept", 900.0)
    for command, words in (
        (["resume", branch], "before it was replaced"),
        (["branch", origin, "--out", branch, "--resume"], "no branch of"),
        (["run", origin / "model/model.toml", "--out", origin, "--resume"], "a script's run"),
    ):
        result = attempt(*command, "--duration", "90")
        assert (result.returncode, words in result.stderr) == (2, True), result.stderr
    keep(tmp_path / "kept", 700.0)
    call("resume", branch, "--duration", "90")
    assert spikemux.compare(branch, tmp_path / "expected")


def branch_on(own, asks_first):
    command = ["branch", own / "kept/run-1", "--out", own / "branch", "--duration", "150"]
    if asks_first:  # The other machine waits meanwhile.
        result = attempt(*command)
        assert (result.returncode, "--from-step 800" in result.stderr) == (2, True), result.stderr
    call(*command, "--from-step", "800")


@pytest.mark.parametrize("behind", [[1], [0, 1]], ids=str)
def test_a_save_that_some_disks_have_not_marked_has_its_own_model(behind, tmp_path):
    text = NETWORK + "trial(45)\nrest()\nnest.Simulate(40)\nrest()"
    with Machines(tmp_path, text, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        runs = [spikemux.Run(own / "kept/run-1") for own in machines.folders]
        records = [runs[index].folder / "record" for index in behind]
        marks = {}

        def read_marks():
            """It fails if the run replaces one meanwhile."""
            marks.update(
                {file: file.read_bytes() for each in records for file in each.glob("saved400-*.running")}
            )
            return marks

        with machines.resting():
            wait_until(lambda: all(run.status().last_saved_step == 400 for run in runs))
            wait_until(read_marks)
        with machines.resting():
            wait_until(lambda: all(run.status().last_saved_step == 800 for run in runs))
            for index in (1, 0):
                machines.lose(index)
        for file in [file for each in records for file in each.glob("saved*")]:
            file.unlink()
        for file, content in marks.items():
            file.write_bytes(content)
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(branch_on, machines.folders, [False, behind == [1]]))
        assert [each.returncode for each in resume(machines, [0, 1], 150)] == [0, 0]
    assert spikemux.compare(machines.folders[0] / "branch", runs[0])


@pytest.mark.parametrize(
    "first, later",
    [
        (20.0, [20.0 + at for at in range(9)]),
        (0.0, [25.0] * 9),
        (20.0, [25.0] * 9),
        (20.0, [0.0] * 8 + [7.0]),
    ],
)
def test_a_gain_and_a_lesion_act_on_the_weights_that_the_script_left(first, later, tmp_path):
    start(tmp_path)
    sources, targets = nest.Create("iaf_psc_exp", 3, {"I_e": 500.0}), nest.Create("iaf_psc_delta", 3)
    nest.Connect(sources, targets, syn_spec={"weight": first})
    nest.Simulate(20)
    synapses = nest.GetConnections()
    synapses.weight = [
        later[3 * (a - 1) + b - 4] for a, b in zip(synapses.source, synapses.target, strict=True)
    ]
    nest.Simulate(20)
    nest.ResetKernel()
    durations = itertools.count(50, 10)

    def weights(origin, name, *options):
        call(
            "branch",
            tmp_path / origin,
            "--out",
            tmp_path / name,
            "--duration",
            str(next(durations)),
            *options,
        )
        rows = attempt("weights", tmp_path / name, "--synapse-type", "static_synapse").stdout.splitlines()
        return [float(row.split(",")[2]) for row in sorted(rows[1:])]

    lesion, halves = "projection.0.gain.set=[{source=1,target=4,weight=0}]", [each / 2 for each in later]
    assert weights("run-1", "cut", "--set", lesion) == [0, *later[1:]]
    assert weights("run-1", "none", "--set", "projection.0.gain=0") == [0] * 9
    assert weights("cut", "half", "--set", "projection.0.gain=0.5") == [0, *halves[1:]]
    assert weights("half", "healed", "--set", "projection.0.gain.set=[]") == halves
    assert weights("healed", "same", "--model", tmp_path / "healed/model/model.toml") == halves
    assert weights("none", "back", "--set", "projection.0.gain=1") == later
