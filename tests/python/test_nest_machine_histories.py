"""Machines that have taken a kept run on in different ways are never joined."""

import contextlib
import shutil

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import resume
from script_machines import EVICTING, NETWORK, Machines, wait_until
from spikemux.program import attempt, call

TEXT = NETWORK + "nest.Simulate(25)\nrest()\nneurons.I_e = 900.0\nnest.Simulate(75)\nrest()"
REFUSAL = "gone on in two ways"
LOST_STEPS = "--accept-lost-steps"


def stored_files(runs):
    files = (file for run in runs for part in ("record", "checkpoints") for file in (run / part).rglob("*"))
    return {file: file.read_bytes() for file in files if file.is_file()}


def evict_the_last(machines, is_script_killed):
    """Gives all three folders."""
    runs = [own / "kept/run-1" for own in machines.folders]
    with machines.resting():
        wait_until(lambda: spikemux.Run(runs[2]).status().last_saved_step == 200)
        machines.lose(2)
    with machines.resting():
        wait_until(lambda: all(spikemux.Run(run).status().last_saved_step >= 800 for run in runs[:2]))
        for index in [1, 0] * is_script_killed:
            machines.lose(index)
    machines.ends()
    return runs


def part(machines, duration, is_script_killed):
    """The evicted machine goes on alone."""
    runs = evict_the_last(machines, is_script_killed)
    spikemux.resume(runs[2], hosts="localhost", processes=1, duration=duration, accept_lost_steps=True)
    return runs


@pytest.mark.parametrize(
    ("duration", "is_script_killed", "given_up"), [(120, False, [2]), (60, False, [2]), (120, True, [0, 1])]
)
def test_two_histories_stay_apart_even_if_one_loses_its_log(duration, is_script_killed, given_up, tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        runs = part(machines, duration, is_script_killed)
        before = stored_files(runs)
        for logs in ([], [log for index in given_up for log in runs[index].glob("model/changes.log*")]):
            for log in logs:
                log.unlink()
            refusals = resume(machines, [0, 1, 2], 140)
            assert [each.returncode for each in refusals] == [2] * 3
        assert all(REFUSAL in each.stderr and machines.hosts[2] in each.stderr for each in refusals)
        assert stored_files(runs) == before
        for index in given_up:
            shutil.rmtree(runs[index])
        word = [LOST_STEPS] * (2 in given_up)  # The witness names the history that has gone on last.
        assert [each.returncode for each in resume(machines, [0, 1, 2], 140, *word)] == [0] * 3
    assert_equals_reference(runs[0], "--duration", "140")


def test_a_copied_folder_of_the_other_history_is_not_taken_in(tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        first, _, other = part(machines, 120, False)
    before = stored_files([first])
    done = attempt("gather", first, other)
    assert done.returncode == 2 and REFUSAL in done.stderr
    assert stored_files([first]) == before


@pytest.mark.parametrize("command", ["resume", "branch"])
def test_an_evicted_machine_takes_the_changes_from_the_folders_that_it_gathers(command, tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        *others, last = evict_the_last(machines, False)
    with pytest.raises(spikemux.InputError, match="--accept-lost-steps"):
        spikemux.resume(last, hosts="localhost", duration=140)
    call("gather", last, *others)
    if command == "branch":
        spikemux.branch(last, tmp_path / "branch", hosts="localhost", duration=140)
    else:
        spikemux.resume(last, hosts="localhost", duration=140)
        assert_equals_reference(last, "--duration", "140")
    assert (last / "model/changes.log").read_bytes() == (others[0] / "model/changes.log").read_bytes()


def test_a_refused_resume_does_not_end_the_log(tmp_path):
    text = NETWORK + "nest.Simulate(25)\nrest()\nneurons.I_e = 900.0\nnest.Simulate(5)\nrest()"
    with Machines(tmp_path, text, 3, "--out", "kept", "--checkpoint-every", "20") as machines:
        runs = [own / "kept/run-1" for own in machines.folders]
        with machines.resting():
            wait_until(lambda: all(spikemux.Run(run).status().last_saved_step == 200 for run in runs))
        with machines.resting():
            for index in (2, 1, 0):
                machines.lose(index)
        with pytest.raises(spikemux.InputError, match="needs machines that have left"):
            spikemux.resume(runs[1], hosts="localhost", duration=60)
        assert [each.returncode for each in resume(machines, [0, 1, 2], 60)] == [0] * 3
    assert_equals_reference(runs[0], "--duration", "60")


def test_the_witness_tells_two_histories_of_the_same_steps_apart(tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        runs = part(machines, 60, False)
        assert spikemux.Run(runs[0]).status().witness == str(tmp_path)
        before = stored_files(runs)
        for refusal in resume(machines, [0, 1], 140):
            assert refusal.returncode == 2 and "up to step 600 with other changes" in refusal.stderr
        assert stored_files(runs) == before
        assert [each.returncode for each in resume(machines, [0, 1], 140, LOST_STEPS)] == [0, 0]
    assert_equals_reference(runs[0], "--duration", "140")


@contextlib.contextmanager
def other_history_in_the_middle(machines, folder):
    """For a while, the second machine has a folder that has gone on in another way. The last is behind."""
    runs = evict_the_last(machines, False)
    other = shutil.copytree(runs[2], folder / "other")
    spikemux.resume(other, hosts="localhost", processes=1, duration=60, accept_lost_steps=True)
    assert [each.returncode for each in resume(machines, [0, 1], 120, LOST_STEPS)] == [0, 0]
    aside = runs[1].rename(folder / "aside")
    other.rename(runs[1])
    yield
    shutil.rmtree(runs[1])
    aside.rename(runs[1])


def test_a_refused_start_leaves_no_changes_of_the_other_history(tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        with other_history_in_the_middle(machines, tmp_path):
            for refusal in resume(machines, [1, 2], 140):
                assert refusal.returncode == 2 and LOST_STEPS in refusal.stderr
        assert [each.returncode for each in resume(machines, [0, 1, 2], 140)] == [0] * 3


def test_nor_does_a_start_that_fails_before_the_witness_has_answered(tmp_path):
    with Machines(tmp_path, TEXT, 3, *EVICTING, "--out", "kept", "--checkpoint-every", "20") as machines:
        with other_history_in_the_middle(machines, tmp_path):
            (head,) = tmp_path.glob("spikemux-witness-*/*")
            hidden = head.rename(head.with_name("hidden"))
            failures = resume(machines, [1, 2], 140, "--progress-timeout", "8")
            assert [each.returncode for each in failures] == [3, 3]
            hidden.rename(head)
        ends = resume(machines, [0, 1, 2], 140)
        assert [each.returncode for each in ends] == [0] * 3


@pytest.mark.parametrize("options", [(), ("--out", "kept")])
def test_only_a_kept_run_leaves_a_record_with_its_witness(options, tmp_path):
    (tmp_path / "given").mkdir()
    text = NETWORK + "nest.Simulate(25)"
    with Machines(tmp_path, text, 3, *EVICTING, "--witness", "../given", *options) as machines:
        assert machines.ends() == [(0, "")] * 3
    records = [each for each in tmp_path.rglob("*spikemux-witness*") if ".spikemux-user-" not in str(each)]
    assert records == [*tmp_path.glob("given/spikemux-*")] and len(records) == bool(options)
    assert len([*tmp_path.glob("given/*")]) == 2 * bool(options)  # with its pointer
