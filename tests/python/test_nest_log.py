"""Damage to a copy of a script's log is mended, and never gives other results."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import (
    assert_equals_reference,
    driven_neuron,
    no_program_is_left,  # noqa: F401
    ranks,
)
from machine_trials import resume
from script_machines import NETWORK, SERVED, Machines, alone, wait_until
from spikemux.program import attempt, call, program_path

SCRIPT = NETWORK + "trial()\ntrial()\ntrial()\nrest()\ntrial()\ntrial()\n"


def damage(log, text):
    """In place, like a disk."""
    with log.open("r+b") as file:
        file.seek(file.read().index(text) + 1)
        file.write(b"9")


def changed_neuron(out, current=700.0):
    neuron, recorder = driven_neuron(out, checkpoint_every=10_000)
    nest.Simulate(100)
    neuron.I_e = current
    nest.Simulate(100)
    return recorder


@pytest.mark.parametrize("every", ["40", "1000"], ids=["saved", "unsaved"])
def test_damage_to_the_first_machines_log_reaches_no_other_copy(tmp_path, every):
    with Machines(tmp_path, SCRIPT, 3, "--out", "kept", "--checkpoint-every", every) as machines:
        with machines.resting():
            damage(machines.folders[0] / "kept/run-1/model/changes.log", b"-56.0")
        assert machines.ends() == [alone(SCRIPT, tmp_path), SERVED, SERVED]
    logs = [log.read_bytes() for log in tmp_path.glob("*/kept/run-1/model/changes.log*")]
    assert logs == logs[:1] * 4
    assert_equals_reference(machines.folders[0] / "kept/run-1")


@pytest.mark.parametrize("fault", ["lost", "damaged"])
def test_another_machines_copy_is_restored_by_the_scripts_end(tmp_path, fault):
    with Machines(tmp_path, SCRIPT, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        first, second = (own / "kept/run-1" for own in machines.folders)
        with machines.resting():
            wait_until(lambda: spikemux.Run(second).status().last_saved_step == 800)
            log = second / "model/changes.log"
            log.unlink() if fault == "lost" else damage(log, b"-56.0")
        assert [status for status, _ in machines.ends()] == [0, 0]
        assert log.read_bytes() == (first / "model/changes.log").read_bytes()
        shutil.rmtree(first)
        assert [each.returncode for each in resume(machines, [0, 1], 200)] == [0, 0]
    assert_equals_reference(first, "--duration", "200")


@pytest.mark.parametrize("files", ["changes.log", "changes.log*"])
def test_a_rank_that_restarts_on_a_damaged_log_forgets_no_change(tmp_path, files):
    recorder = changed_neuron(None)
    nest.Simulate(100)
    expected = recorder.n_events
    recorder = changed_neuron(tmp_path)
    for log in tmp_path.glob(f"run-1/model/{files}"):
        damage(log, b"700.0")
    os.kill(ranks()[0], signal.SIGKILL)
    if files == "changes.log":
        nest.Simulate(100)
        assert recorder.n_events == expected
    else:
        with pytest.raises(spikemux.RunStopped, match="both damaged"):
            nest.Simulate(100)


def test_a_checkpoint_is_refused_with_the_log_of_another_script(tmp_path):
    for name, current in ("own", 700.0), ("other", 800.0):
        changed_neuron(tmp_path / name, current)
        nest.ResetKernel()
    for log in tmp_path.glob("other/run-1/model/changes.log*"):
        shutil.copy(log, tmp_path / "own/run-1/model")
    parts = sorted(tmp_path.glob("own/run-1/checkpoints/*/*"))
    done = attempt("resume", tmp_path / "own/run-1", "--duration", "300")
    assert done.returncode == 2 and "was saved with other changes" in done.stderr
    assert sorted(tmp_path.glob("own/run-1/checkpoints/*/*")) == parts
    done = attempt("branch", tmp_path / "own/run-1", "--out", tmp_path / "branch", "--duration", "300")
    assert done.returncode == 2 and "was saved with other changes" in done.stderr


def test_weights_are_not_read_with_the_log_of_another_script(tmp_path):
    for name, weight in ("own", 2.0), ("other", 3.0):
        neuron, _ = driven_neuron(tmp_path / name, processes=2)
        nest.Connect(neuron, neuron, syn_spec={"synapse_model": "stdp_synapse"})
        nest.Simulate(100)
        nest.GetConnections(synapse_model="stdp_synapse").weight = weight
        nest.Simulate(100)
        nest.ResetKernel()
    command = ("weights", tmp_path / "own/run-1", "--synapse-type", "stdp_synapse")
    call(*command)
    for log in tmp_path.glob("other/run-1/model/changes.log*"):
        shutil.copy(log, tmp_path / "own/run-1/model")
    done = attempt(*command)
    assert done.returncode == 2 and "was saved with other changes" in done.stderr


@pytest.mark.parametrize("held", ["changes.log", "run.json"])
def test_a_log_that_loses_its_unsynced_end_in_a_resume_ends_the_run_earlier(tmp_path, held):
    text = NETWORK + "nest.Simulate(110)\nrest()\nneurons.I_e = 900.0\nnest.Simulate(80)\nrest()"
    with Machines(tmp_path, text, 1, "--out", "kept", "--checkpoint-every", "100") as machines:
        run = spikemux.Run(machines.folders[0] / "kept/run-1")
        with machines.resting():
            wait_until(lambda: run.status().last_saved_step == 1000)
            synced = (run.folder / "model/changes.log").stat().st_size
        with machines.resting():
            machines.lose(0)
        wait_until(lambda: run.status().state == "failed")
        (gate := tmp_path / "sync").symlink_to(held)
        mock = Path(program_path()).parents[1] / "tests/cli/mocks/libgates.so"
        variables = os.environ | {"LD_PRELOAD": str(mock), "MOCK_GATES": str(tmp_path)}
        first = subprocess.Popen(
            [program_path(), "resume", run.folder], cwd=machines.folders[0], env=variables
        )
        wait_until((tmp_path / "sync.reached").is_symlink)
        if (
            held == "changes.log"
        ):  # The power fails. Otherwise, this resume finds the log shorter than before.
            machines.lose(0)
        for name in "changes.log", "changes.log.spare":
            os.truncate(run.folder / "model" / name, synced)
        gate.unlink()
        assert first.wait() == (-signal.SIGKILL if held == "changes.log" else 2)
        wait_until(lambda: run.status().state == "failed")
        call("resume", run.folder)
    assert run.status().last_saved_step == 1100


# Its edge file is read at each build, and takes several messages.
LISTED = SCRIPT.replace(
    "build()\n",
    "build()\npairs = np.random.default_rng(1).integers(1, 30, (2, 100_000))\n"
    "nest.Connect(*pairs, 'one_to_one', {'weight': np.linspace(0.001, 0.002, 100_000)})\n",
)


def model_files(run):
    files = (run / "model").iterdir()
    return {file.name: file.read_bytes() for file in files if file.suffix not in (".log", ".spare")}


def damage_model(run, suffix=""):
    """Returns its files as they were."""
    whole = model_files(run)
    for name, text in whole.items():
        if name.endswith(suffix):
            (run / "model" / name).write_bytes(text[:-3])
    return whole


@pytest.mark.parametrize(("suffix", "killed"), [(".toml", 1), ("", 0)], ids=["text", "all"])
def test_a_recovery_mends_the_model_of_the_scripts_own_machine(tmp_path, suffix, killed):
    with Machines(tmp_path, LISTED, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        first, second = runs = [own / "kept/run-1" for own in machines.folders]
        with machines.resting():
            wait_until(lambda: spikemux.Run(second).status().last_saved_step == 800)
            whole = damage_model(first, suffix)
            assert max(map(len, whole.values())) > 1 << 20
            os.kill(spikemux.Run(runs[killed]).status().pids[0], signal.SIGKILL)
        assert machines.ends() == [alone(LISTED, tmp_path), SERVED]
        assert model_files(first) == whole and not first.with_name("run-2").exists()
        shutil.rmtree(second)
        assert resume(machines, [0], 200)[0].returncode == 0
    assert_equals_reference(first, "--duration", "200")


@pytest.mark.parametrize("harmed", [0, 1])
def test_damaged_edges_are_no_reason_to_refuse_new_weights(tmp_path, harmed):
    change = "nest.GetConnections(synapse_model='static_synapse', target=neurons).set(weight=0.5)"
    text = LISTED.replace("100_000", "100").replace("rest()\ntrial()", f"rest()\n{change}\ntrial()")
    with Machines(tmp_path, text, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        runs = [own / "kept/run-1" for own in machines.folders]
        with machines.resting():
            wait_until(lambda: spikemux.Run(runs[1]).status().last_saved_step == 800)
            damage_model(runs[harmed])
        assert machines.ends() == [alone(text, tmp_path), SERVED]


@pytest.mark.parametrize("files", ["changes.log*", "*"], ids=["log", "all"])
def test_a_script_starts_anew_if_its_machine_loses_the_changes_since_the_last_save(tmp_path, files):
    with Machines(tmp_path, SCRIPT, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        first, second = (own / "kept/run-1" for own in machines.folders)
        with machines.resting():
            wait_until(lambda: spikemux.Run(second).status().last_saved_step == 800)
            rank = spikemux.Run(first).status().pids[0]
            for file in first.glob(f"model/{files}"):
                file.unlink()
            os.kill(rank, signal.SIGKILL)
        assert machines.ends() == [alone(SCRIPT, tmp_path), SERVED]


def lose_log_and_first_rank(runs):
    wait_until(lambda: spikemux.Run(runs[-1]).status().last_saved_step == 800)
    rank = spikemux.Run(runs[0]).status().pids[0]
    for run in runs:
        for file in run.glob("model/changes.log*"):
            file.unlink()
    os.kill(rank, signal.SIGKILL)


def test_a_script_starts_anew_if_all_machines_lose_the_log(tmp_path):
    with Machines(tmp_path, SCRIPT, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        with machines.resting():
            lose_log_and_first_rank([own / "kept/run-1" for own in machines.folders])
        assert machines.ends() == [alone(SCRIPT, tmp_path), SERVED]


def test_a_kept_run_ends_at_the_scripts_clock_if_the_log_is_lost_after_the_last_call(tmp_path):
    text = NETWORK + "trial()\ntrial()\ntrial()\nnest.Simulate(5)\nrest()\n"
    with Machines(tmp_path, text, 2, "--out", "kept", "--checkpoint-every", "40") as machines:
        first, second = (own / "kept/run-1" for own in machines.folders)
        with machines.resting():
            wait_until(lambda: spikemux.Run(second).status().last_saved_step == 800)
            lose_log_and_first_rank([first])
        assert machines.ends() == [alone(text, tmp_path), SERVED]
    status = spikemux.Run(first).status()
    assert (status.state, status.done_step) == ("finished", 959)
    assert [*first.parent.glob("run-*")] == [first]


@pytest.mark.parametrize("lost", ["steps", "weights"])
def test_a_kept_run_that_has_lost_its_last_changes_does_not_end_in_silence(tmp_path, lost):
    neuron, _ = driven_neuron(tmp_path, checkpoint_every=10_000)
    nest.Connect(neuron, neuron, syn_spec={"synapse_model": "stdp_synapse"})
    nest.Simulate(100)
    if lost == "steps":
        nest.Simulate(100)
    else:
        nest.GetConnections(synapse_model="stdp_synapse").weight = 3.0
    for log in tmp_path.glob("run-1/model/changes.log*"):
        os.truncate(log, log.stat().st_size - 5)
    os.kill(ranks()[0], signal.SIGKILL)
    with pytest.raises(spikemux.RunStopped, match="both damaged"):
        nest.ResetKernel()
