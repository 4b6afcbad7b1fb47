"""A script starts a run, or starts anew, while machines are lost."""

import signal

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import AGAIN, AT_THE_START, LONG, SAVING
from script_machines import EVICTING, FAILED, KILLED, NETWORK, SERVED, Machines, alone, wait_until

FIRST_RUN = NETWORK + "trial()\nnest.ResetKernel()\n"


@pytest.mark.parametrize("moment", ["rest()\n", AT_THE_START], ids=["between two runs", "as a run starts"])
def test_a_lost_machine_is_evicted_beside_a_shorter_timeout(moment, tmp_path):
    text = FIRST_RUN + moment + AGAIN
    with Machines(tmp_path, text, 3, *EVICTING, late=[0]) as machines:
        wait_until(lambda: machines.processes(1, "crew") and machines.processes(2, "crew"))
        machines.start(0, "--timeout", "0.5")
        with machines.resting():
            machines.lose(2)
        assert machines.ends() == [alone(text, tmp_path), SERVED, KILLED]


def test_a_second_machine_may_follow_the_first_as_the_next_run_starts(tmp_path):
    text = FIRST_RUN + "rest()\n" + AT_THE_START + AGAIN
    with Machines(tmp_path, text, 5, *EVICTING) as machines:
        for index in (1, 2):
            with machines.resting():
                machines.lose(index)
        assert machines.ends() == [alone(text, tmp_path), KILLED, KILLED, SERVED, SERVED]
        assert not any(map(machines.runs, (0, 3, 4)))


@pytest.mark.parametrize("victims", [(3, 4), (2, 4)], ids=str)
def test_the_past_is_repeated_with_the_spikes_that_a_longer_tau_plus_needs(victims, tmp_path):
    text = NETWORK + 'trial()\ntrial()\nnest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 30.0})\n'
    text += "trial()\nrest()\ntrial()\n"
    with Machines(tmp_path, text, 5, *EVICTING, *SAVING) as machines:
        with machines.resting():
            for index in victims:
                machines.lose(index)
        first, *others = machines.ends()
        assert (first, sorted(others)) == (alone(text, tmp_path), [KILLED, KILLED, SERVED, SERVED])


def test_a_machine_that_dies_in_a_shared_folder_is_no_bad_input_without_evictions(tmp_path):
    text = FIRST_RUN + AT_THE_START + AGAIN
    with Machines(tmp_path, text, 3, "--timeout", "30", "--out", "../kept") as machines:
        with machines.resting():
            wait_until(lambda: machines.processes(2, "resume"))
            machines.lose(2)
        (status, _), *others = machines.ends()
        assert (status, others) == (3, [FAILED, KILLED])
        assert machines.hosts[2] in machines.errors(0)


def test_a_machine_that_froze_in_a_simulate_does_not_hold_up_the_next_run_in_a_shared_folder(tmp_path):
    (tmp_path / "sync").symlink_to("checkpoints/step0000@(1[5-9]|2)")  # The run awaits its fault.
    text, options = LONG + AGAIN, ("--checkpoint-every", "100", "--out", "../kept")
    with Machines(tmp_path, text, 3, *EVICTING, *options) as machines:
        wait_until(lambda: spikemux.Run(tmp_path / "kept/run-1").status().done_step > 1000)
        machines.signal(2, signal.SIGSTOP)
        (tmp_path / "sync").unlink()
        assert [machines.end(0), machines.end(1)] == [alone(text, tmp_path), SERVED]


def test_a_machine_that_is_lost_before_the_first_interval_is_evicted(tmp_path):
    (tmp_path / "sync").symlink_to("machine-2/*/checkpoints")
    text = NETWORK + "trial()\ntrial()\n"
    with Machines(tmp_path, text, 3, *EVICTING, "--out", "kept") as machines:
        wait_until((tmp_path / "sync.reached").is_symlink)
        machines.lose(2)
        assert machines.ends() == [alone(text, tmp_path), SERVED, KILLED]
    assert_equals_reference(max((machines.folders[0] / "kept").iterdir()))
