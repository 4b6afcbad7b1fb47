"""Faults of a script's machines cost time, and change no result."""

import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import AGAIN, AT_THE_START, LONG, RESTING, SAVING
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


def test_the_script_goes_on_without_a_machine_that_is_lost_in_a_simulate(tmp_path):
    with held_in_a_long_simulate(tmp_path, LONG + AGAIN, 3, *EVICTING) as (machines, release):
        machines.lose(2)
        release()
        assert machines.ends() == [alone(LONG + AGAIN, tmp_path), SERVED, KILLED]


def test_a_killed_chief_is_replaced_by_one_that_knows_what_it_knew(tmp_path):
    """It must not wait for the evicted machine, and must tell the other that the script has ended well."""
    text = NETWORK + "trial()\nrest()\ntrial()\n" + (AGAIN + "rest()\n") * 2
    with Machines(tmp_path, text, 3, *EVICTING) as machines:
        with machines.resting():
            machines.lose(2)
        for _ in range(2):
            with machines.resting():
                [chief] = machines.processes(0, "crew")
                os.kill(chief, signal.SIGKILL)
        assert machines.ends() == [alone(text, tmp_path), SERVED, KILLED]
        assert machines.errors(0).count("the script has lost") == 1


def test_a_question_that_a_killed_chief_had_taken_is_answered(tmp_path):
    text = NETWORK + "trial()"
    with Machines(tmp_path, text, 2, late=[1]) as machines:
        wait_until(lambda: "waiting for" in machines.errors(0))
        machines.signal(0, signal.SIGKILL, "crew")
        machines.start(1)
        assert machines.end(0) == alone(text, tmp_path)
        assert machines.ends()[1] == SERVED


def test_a_machine_whose_command_is_killed_in_a_simulate_leaves_nothing_behind(tmp_path):
    with held_in_a_long_simulate(tmp_path, LONG, 3, *EVICTING) as (machines, release):
        machines.commands[1].kill()
        release()
        assert machines.ends() == [alone(LONG, tmp_path), KILLED, SERVED]
        assert not list(tmp_path.glob("*/spikemux-*"))


@pytest.mark.parametrize("saving", ["10", "never"])
@pytest.mark.parametrize("out", ["kept", "../kept"])
def test_the_same_run_goes_on_without_a_machine_that_is_lost_between_two_calls(out, saving, tmp_path):
    with Machines(tmp_path, RESTING, 3, *EVICTING, "--out", out, "--checkpoint-every", saving) as machines:
        with machines.resting():
            machines.lose(1)
        assert machines.ends() == [alone(RESTING, tmp_path), KILLED, SERVED]
    [run] = (machines.folders[0] / out).iterdir()
    assert_equals_reference(run)


@pytest.mark.parametrize("victims", [[(1,), (2,)], [(1,), (3,)], [(1, 3)], [(2, 4)]], ids=str)
def test_the_script_goes_on_without_two_machines_of_five(victims, tmp_path):
    """At once, they may take both files of a part with them."""
    text = NETWORK + "trial()\n" + "trial()\nrest()\nprint(neurons.V_m)\n" * len(victims) + "trial()"
    with Machines(tmp_path, text, 5, *EVICTING, *SAVING) as machines:
        for together in victims:
            with machines.resting():
                for index in together:
                    machines.lose(index)
        first, *others = machines.ends()
        assert (first, sorted(others)) == (alone(text, tmp_path), [KILLED, KILLED, SERVED, SERVED])


@pytest.mark.parametrize("out", [(), ("--out", "../kept")], ids=["own", "shared"])
@pytest.mark.parametrize("moment", ["rest()\n", AT_THE_START], ids=["between two runs", "as a run starts"])
def test_the_script_goes_on_without_a_machine_that_is_lost_outside_a_run(moment, out, tmp_path):
    text = f"{NETWORK}trial()\nnest.ResetKernel()\n{moment}{AGAIN}"
    with Machines(tmp_path, text, 3, *EVICTING, *out) as machines:
        with machines.resting():
            wait_until(lambda: moment != AT_THE_START or machines.processes(2, "resume"))
            machines.lose(2)
        assert machines.ends() == [alone(text, tmp_path), SERVED, KILLED]


def test_the_script_goes_on_without_a_machine_that_can_start_no_run(tmp_path):
    text = NETWORK + "rest()\ntrial()"
    with Machines(tmp_path, text, 3, *EVICTING) as machines:
        with machines.resting():
            port = int(machines.hosts[1].partition(":")[2]) + 1
            machines.enter_context(socket.create_server(("127.0.0.1", port)))
        assert machines.ends() == [alone(text, tmp_path), FAILED, SERVED]
        assert "cannot listen" in machines.errors(0)


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("victim", ["rank", "all of the run"])
def test_killed_processes_are_started_again(victim, index, tmp_path):
    with Machines(tmp_path, RESTING, 2, *SAVING) as machines:
        with machines.resting():
            if victim == "rank":
                os.kill(machines.runs(index)[0].status().pids[0], signal.SIGKILL)
            else:
                machines.signal(index, signal.SIGKILL, ["serve", "resume"][index])
        assert machines.ends() == [alone(RESTING, tmp_path), SERVED]


@pytest.mark.parametrize("ending", [AGAIN, ""], ids=["ResetKernel", "end of the script"])
@pytest.mark.parametrize("fault", ["killed", "lost disk"])
def test_a_kept_run_that_cannot_be_finished_starts_anew(fault, ending, tmp_path):
    text = NETWORK + "trial()\ntrial()\nrest()\n" + ending
    with Machines(tmp_path, text, 2, *SAVING, "--out", "kept") as machines:
        with machines.resting():
            if fault == "killed":
                machines.signal(0, signal.SIGKILL, "serve")
            else:
                machines.lose(1)
                shutil.rmtree(machines.folders[1] / "kept")
                machines.start(1)
        assert machines.ends() == [alone(text, tmp_path), SERVED]
    run = sorted((machines.folders[0] / "kept").iterdir())[-2 if ending else -1]
    status = spikemux.Run(run).status()
    assert (status.state, status.last_saved_step) == ("finished", 606)
    assert_equals_reference(run)


def test_a_kept_run_may_be_killed_once_it_has_finished(tmp_path):
    text = NETWORK + "trial()\nrest()\n" + AGAIN
    with Machines(tmp_path, text, 2, "--out", "kept") as machines:
        run = spikemux.Run(machines.folders[0] / "kept/run-1")
        with machines.resting():
            rank = Path(f"/proc/{run.status().pids[0]}/stat").read_text()
            os.kill(int(rank.rpartition(")")[2].split()[1]), signal.SIGSTOP)  # Its launcher cannot exit.
        wait_until(lambda: run.status().state == "finished")
        machines.signal(0, signal.SIGKILL, "serve")
        assert machines.ends() == [alone(text, tmp_path), SERVED]
    assert {each.name for each in tmp_path.glob("*/kept/*")} == {"run-1", "run-2"}
    assert_equals_reference(run.folder)


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("out", [(), ("--out", "kept"), ("--out", "../kept")], ids=["new", "own", "shared"])
def test_a_lost_machine_rejoins_by_the_same_command(out, count, tmp_path):
    with Machines(tmp_path, RESTING, count, *SAVING, *out) as machines:
        with machines.resting():
            machines.lose(1)
        machines.start(1)
        assert machines.ends() == [alone(RESTING, tmp_path), *[SERVED] * (count - 1)]
    if out:
        [run] = (machines.folders[0] / out[1]).iterdir()
        assert_equals_reference(run)


@pytest.mark.parametrize(("index", "options"), [(0, EVICTING), (1, ())])
def test_a_pause_costs_only_time_and_never_evicts_the_scripts_machine(index, options, tmp_path):
    with Machines(tmp_path, RESTING, 3, "--out", "kept", *options) as machines:
        with machines.resting():
            machines.signal(index, signal.SIGSTOP)
        time.sleep(12)
        machines.signal(index, signal.SIGCONT)
        assert machines.ends() == [alone(RESTING, tmp_path), SERVED, SERVED]
    assert {each.name for each in tmp_path.glob("*/kept/*")} == {"run-1"}


def test_a_machine_that_is_silent_at_the_end_has_time_to_hear_of_the_success(tmp_path):
    text = NETWORK + "trial()\nnest.ResetKernel()\nrest()\n"
    with Machines(tmp_path, text, 2, *EVICTING) as machines:
        with machines.resting():
            machines.signal(1, signal.SIGSTOP)
            time.sleep(5)  # Longer than --evict-after.
        wait_until(lambda: machines.commands[0].poll() is not None or "waiting to tell" in machines.errors(0))
        machines.signal(1, signal.SIGCONT)
        assert "waiting to tell" in machines.errors(0)
        assert machines.ends() == [alone(text, tmp_path), SERVED]


def test_a_frozen_machine_is_evicted_from_a_shared_folder_and_disturbs_no_later_run(tmp_path):
    text = RESTING + AGAIN + "rest()\ntrial()"
    with Machines(tmp_path, text, 3, *EVICTING, *SAVING, "--out", "../kept") as machines:
        with machines.resting():
            machines.signal(1, signal.SIGSTOP)
        with machines.resting():
            machines.signal(1, signal.SIGCONT)
            assert machines.end(1) == FAILED and "evicted" in machines.errors(1)
        assert machines.ends() == [alone(text, tmp_path), FAILED, SERVED]
    for name in ("run-1", "run-2"):
        assert_equals_reference(tmp_path / "kept" / name)


@pytest.mark.parametrize(
    ("lost", "options"), [([2], ()), ([1, 2], EVICTING)], ids=["no evictions", "no majority"]
)
def test_machines_that_stay_away_are_named(lost, options, tmp_path):
    with Machines(tmp_path, RESTING, 3, "--timeout", "30", *options) as machines:
        with machines.resting():
            for index in lost:
                machines.lose(index)
        assert [status for status, _ in machines.ends()] == [-9 if index in lost else 3 for index in range(3)]
        assert "no word from " + ", ".join(machines.hosts[index] for index in lost) in machines.errors(0)


def test_the_others_give_up_after_the_loss_of_the_scripts_machine(tmp_path):
    with Machines(tmp_path, RESTING, 3, "--timeout", "30", *EVICTING) as machines:
        with machines.resting():
            machines.lose(0)
        assert machines.ends()[1:] == [FAILED, FAILED]
        assert f"no word from the script on {machines.hosts[0]}" in machines.errors(1)
        assert not machines.runs(1) + machines.runs(2)


@pytest.mark.parametrize(
    ("end", "status"), [("1 / 0", 1), ("os._exit(9)", 9), ("os.kill(os.getpid(), 9)", -9)]
)
def test_the_others_hear_at_once_that_the_script_has_failed(end, status, tmp_path):
    with Machines(tmp_path, f"{NETWORK}nest.Simulate(5)\n{end}", 3) as machines:
        assert machines.ends() == [(status, ""), FAILED, FAILED]
        assert f"the script on {machines.hosts[0]} has failed" in machines.errors(2)
        assert "echo" not in machines.errors(0)
        assert not list(tmp_path.glob("*/spikemux-*"))


@pytest.mark.parametrize("index", [0, 2])
def test_a_sigterm_of_one_command_in_a_simulate_makes_all_save_and_stop(index, tmp_path):
    with Machines(tmp_path, NETWORK + "trial(1e8)", 3, "--evict-after", "60", "--out", "kept") as machines:
        runs = [spikemux.Run(own / "kept/run-1") for own in machines.folders]
        wait_until(lambda: all(run.status().done_step > 1000 for run in runs))
        machines.commands[index].terminate()
        assert machines.ends() == [FAILED if index else (-signal.SIGTERM, ""), FAILED, FAILED]
        assert all(run.status().state == "stopped" and run.status().last_saved_step > 1000 for run in runs)


def test_a_sigterm_of_a_serving_machine_ends_the_run_of_a_resting_script(tmp_path):
    with Machines(tmp_path, RESTING, 2, "--out", "kept") as machines:
        with machines.resting():
            machines.commands[1].terminate()
            assert machines.end(1) == FAILED
        assert machines.ends()[0][0] == 3
    assert_equals_reference(machines.folders[0] / "kept/run-1")


def test_a_killed_rank_joins_others_whose_engines_were_built_for_new_weights(tmp_path):
    """A weight that is no float32 gives these engines other types of rows."""
    text = f"""{NETWORK}
nest.ResetKernel()
neurons, recorder = nest.Create("iaf_psc_delta", 40, {{"I_e": 400.0}}), nest.Create("spike_recorder")
values = dict(weight=nest.random.uniform(0.05, 0.2), delay=nest.random.uniform(1.0, 4.0))
nest.Connect(neurons, neurons, dict(rule="fixed_indegree", indegree=8), values)
nest.Connect(neurons, recorder)
nest.Simulate(50)
nest.GetConnections(neurons[:10], neurons).weight = 0.3
nest.Simulate(50)
rest()
nest.Simulate(50)
print(recorder.events["times"].tolist(), neurons.V_m)
"""
    with Machines(tmp_path, text, 2) as machines:
        with machines.resting():
            [run] = machines.runs(1)
            wait_until(lambda: run.status().pids)
            os.kill(run.status().pids[0], signal.SIGKILL)
        assert machines.ends() == [alone(text, tmp_path), SERVED]
