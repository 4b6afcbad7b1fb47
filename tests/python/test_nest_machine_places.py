"""A place among a script's machines belongs to whoever answers at its address, with whatever disk."""

import shutil
import signal
from pathlib import Path

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import AGAIN, RESTING, SAVING
from script_machines import FAILED, NETWORK, SERVED, Machines, alone, wait_until
from spikemux.program import program_path


def further_machines(tmp_path, hosts, text=""):
    """They have the same secret, and folders of their own. None is started."""
    (tmp_path / "further").mkdir()
    further = Machines(tmp_path / "further", text, len(hosts), late=range(len(hosts)))
    further.hosts = [given or own for given, own in zip(hosts, further.hosts, strict=True)]
    return further


def test_a_machine_of_another_list_waits_for_its_own_script(tmp_path):
    text = NETWORK + "trial()"
    with (
        Machines(tmp_path, RESTING + AGAIN, 2) as machines,
        further_machines(tmp_path, [machines.hosts[0], None], text) as next_job,
    ):
        with machines.resting():
            next_job.start(1)
            wait_until(lambda: next_job.processes(1, "resume") or "another machine" in next_job.errors(1))
            assert "has another machine in this one's place" in next_job.errors(1)
        assert machines.ends() == [alone(RESTING + AGAIN, tmp_path), SERVED]
        next_job.start(0)
        assert next_job.ends() == [alone(text, tmp_path), SERVED]


def test_a_replaced_machine_that_wakes_leaves_and_its_successor_stays(tmp_path, monkeypatch):
    text = NETWORK + "nest.Simulate(5)\nrest()\ntrial()\n" + AGAIN + "rest()\n" + AGAIN
    mock = Path(program_path()).parents[1] / "tests/cli/mocks/libother_address.so"
    with Machines(tmp_path, text, 2, late=[1]) as machines, further_machines(tmp_path, machines.hosts) as old:
        with monkeypatch.context() as elsewhere:  # It leaves its address free for the successor.
            elsewhere.setenv("LD_PRELOAD", str(mock))
            old.start(1)
        with machines.resting():
            old.signal(1, signal.SIGSTOP)
            machines.start(1)
        with machines.resting():
            old.signal(1, signal.SIGCONT)
            wait_until(lambda: old.commands[1].poll() or [*old.folders[1].glob("spikemux-*/run-2")])
            assert old.commands[1].poll() and old.ends() == [FAILED]
        assert "another machine has taken over" in old.errors(1)
        assert machines.ends() == [alone(text, tmp_path), SERVED]


@pytest.mark.parametrize(("count", "fate"), [(2, "rebooted"), (2, "new"), (3, "rebooted")])
def test_the_same_run_goes_on_when_all_other_machines_have_forgotten_it(count, fate, tmp_path):
    with Machines(tmp_path, RESTING, count, *SAVING, "--out", "kept", "--progress") as machines:
        runs = [spikemux.Run(own / "kept/run-1") for own in machines.folders]
        with machines.resting():
            wait_until(lambda: all(run.status().last_saved_step >= 500 for run in runs))
            for index in range(1, count):
                machines.lose(index)
            for index in range(1, count):
                if fate == "new":
                    shutil.rmtree(machines.folders[index] / "kept")
                machines.start(index)
        assert machines.ends() == [alone(RESTING, tmp_path), *[SERVED] * (count - 1)]
    assert [each.name for each in (machines.folders[0] / "kept").iterdir()] == ["run-1"]
    assert "recomputing" not in machines.errors(0)
    assert_equals_reference(runs[0].folder)
