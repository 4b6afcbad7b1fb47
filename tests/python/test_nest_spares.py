"""A script's spares take the places of lost machines, and those may come back. No result changes."""

import shutil
import signal

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import AGAIN, LONG, RESTING, SAVING
from script_machines import (
    EVICTING,
    FAILED,
    KILLED,
    NETWORK,
    SERVED,
    Machines,
    alone,
    held_in_a_long_simulate,
    wait_until,
)

SPARE = (*EVICTING, "--spares", "1")


def working(machines, out, run=1):
    """The number of machines that have finished a kept run, which must be right."""
    folder = machines.folders[0] / out / f"run-{run}"
    assert_equals_reference(folder)
    return spikemux.Run(folder).report()["layout"]["hosts"]


def when_waiting(machines, index, *options):
    """Only with --progress does it say that it waits for a place in a run."""
    before = len(machines.errors(index))
    machines.start(index, *options)
    wait_until(lambda: "which waits for" in machines.errors(index)[before:])


def test_a_spare_takes_the_place_of_a_machine_that_is_lost_in_a_simulate(tmp_path):
    """Without it, only one disk would be left."""
    with held_in_a_long_simulate(tmp_path, LONG + AGAIN, 3, *SPARE) as (machines, release):
        machines.lose(1)
        release()
        assert machines.ends() == [alone(LONG + AGAIN, tmp_path), KILLED, SERVED]
        assert "starts anew" not in machines.errors(0)


@pytest.mark.parametrize("out", ["kept", "../kept"], ids=["own", "shared"])
def test_a_spare_gets_the_scripts_changes_and_the_lost_machine_becomes_the_next(out, tmp_path):
    text = RESTING + "rest()\ntrial()\n"
    with Machines(tmp_path, text, 3, *SPARE, *SAVING, "--out", out, "--progress") as machines:
        with machines.resting():
            machines.lose(1)
            shutil.rmtree(machines.folders[1] / "kept", ignore_errors=True)
        with machines.resting():
            when_waiting(machines, 1)
            machines.lose(2)
        assert machines.ends() == [alone(text, tmp_path), SERVED, KILLED]
    assert working(machines, out) == 2 and "starts anew" not in machines.errors(0)


def test_a_spare_that_was_not_needed_serves_the_next_run(tmp_path):
    out = "../kept"
    text = NETWORK + "trial()\n" + AGAIN + "rest()\ntrial()\n" + AGAIN
    with Machines(tmp_path, text, 4, *SPARE, *SAVING, "--out", out) as machines:
        with machines.resting():
            assert "has lost" not in machines.errors(0)
            machines.lose(1)
        assert machines.ends() == [alone(text, tmp_path), KILLED, SERVED, SERVED]
    assert [working(machines, out, run) for run in (1, 2, 3)] == [3, 3, 3]


def test_the_script_does_without_a_spare_that_never_comes(tmp_path):
    text = NETWORK + "trial()\n" + AGAIN
    options = ("--timeout", "8", "--racks", "a,b,c", "--out", "kept")
    with Machines(tmp_path, text, 3, *SPARE, *options, late=[2]) as machines:
        assert machines.ends() == [alone(text, tmp_path), SERVED]
        assert f"the script has lost {machines.hosts[2]}" in machines.errors(0)
    assert [working(machines, "kept", run) for run in (1, 2)] == [2, 2]


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_the_loss_of_a_waiting_spare_disturbs_nobody(number, tmp_path):
    with Machines(tmp_path, RESTING + AGAIN, 3, *SPARE, "--out", "kept") as machines:
        with machines.resting():
            machines.commands[2].send_signal(number)
            machines.end(2)
        assert machines.ends()[:2] == [alone(RESTING + AGAIN, tmp_path), SERVED]
    assert [working(machines, "kept", run) for run in (1, 2)] == [2, 2]


def test_an_evicted_machine_is_taken_back_into_the_same_run(tmp_path):
    out = "kept"
    text = RESTING + "rest()\n" + "time.sleep(0.5)\ntrial()\n" * 3 + "rest()\ntrial()\n"
    with Machines(tmp_path, text, 3, *EVICTING, *SAVING, "--out", out, "--progress") as machines:
        with machines.resting():
            machines.signal(1, signal.SIGSTOP)
        with machines.resting():
            machines.signal(1, signal.SIGCONT)
            assert machines.end(1) == FAILED and "give its command again" in machines.errors(1)
            when_waiting(machines, 1)
        with machines.resting():
            wait_until(lambda: "taking in" in machines.errors(1))
        assert machines.ends() == [alone(text, tmp_path), SERVED, SERVED]
    assert working(machines, out) == 3 and "starts anew" not in machines.errors(0)


@pytest.mark.parametrize("ending", [AGAIN, ""], ids=["another run", "no other"])
def test_a_machine_that_a_run_has_begun_without_waits_for_the_next(ending, tmp_path):
    text = RESTING + AGAIN + "rest()\n" + ending
    with Machines(tmp_path, text, 3, *EVICTING, "--racks", "a,b,c", "--out", "kept") as machines:
        with machines.resting():
            machines.lose(1)
        with machines.resting():
            when_waiting(machines, 1)
        assert machines.ends() == [alone(text, tmp_path), SERVED, SERVED]
    assert working(machines, "kept", 2) == 2 and (not ending or working(machines, "kept", 3) == 3)


@pytest.mark.parametrize("first", [SPARE, EVICTING], ids=["same spares", "more spares"])
def test_a_script_that_goes_on_in_a_later_job_has_its_spare(first, tmp_path):
    text = RESTING + "rest()\ntrial()\nrest()\ntrial()\n"
    with Machines(tmp_path, text, 3, *first, *SAVING, "--out", "kept") as machines:
        with machines.resting():
            machines.commands[0].terminate()
            machines.ends()
        for index in range(3):
            machines.start(index, *SPARE)
        for lost in ([], [], [1]):
            with machines.resting():
                for index in lost:
                    machines.lose(index)
        assert machines.ends() == [alone(text, tmp_path), KILLED, SERVED]
    assert working(machines, "kept") == 2 and "starts anew" not in machines.errors(0)


def test_more_spares_in_a_later_job_keep_no_checkpoint_that_the_script_takes_back(tmp_path):
    first = NETWORK + "trial()\ntrial()\n"
    text = first + "trial(5)\nrest()\ntrial()\n"
    with Machines(tmp_path, first, 3, *EVICTING, "--checkpoint-every", "50", "--out", "kept") as machines:
        machines.ends()
        machines.start_again(text, "--spares", "1")
        with machines.resting():
            machines.lose(1)
        assert machines.ends() == [alone(text, tmp_path), KILLED, SERVED]
    assert working(machines, "kept") == 2 and "starts anew" not in machines.errors(0)


def test_a_later_job_without_spares_has_none(tmp_path):
    first = NETWORK + "trial()\n"
    with Machines(tmp_path, first, 3, "--out", "kept", late=range(3)) as machines:
        machines.start_again(first, *SPARE)
        machines.ends()
        del machines.hosts[2], machines.commands[2]
        machines.start_again(first + "trial()\n")
        assert machines.ends() == [alone(first + "trial()\n", tmp_path), SERVED]


def test_a_machine_that_comes_back_with_a_wrong_command_does_not_end_the_script(tmp_path):
    text = RESTING + AGAIN + "rest()\n" + AGAIN
    with Machines(tmp_path, text, 3, *EVICTING) as machines:
        with machines.resting():
            machines.lose(1)
        with machines.resting():
            when_waiting(machines, 1, "--out", "kept")
        assert machines.ends() == [alone(text, tmp_path), FAILED, SERVED]
        assert all("give --out on all machines" in machines.errors(index) for index in (0, 1))


def test_useless_spares_are_refused(tmp_path):
    with Machines(tmp_path, NETWORK + "trial()", 3, "--spares", "1") as machines:
        assert machines.ends() == [(2, ""), FAILED, FAILED] and "needs --evict-after" in machines.errors(0)
