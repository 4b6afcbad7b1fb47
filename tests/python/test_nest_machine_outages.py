"""The end of an outage between two runs of a script evicts no healthy machine."""

import signal
import time

from script_machines import NETWORK, SERVED, Machines, alone, wait_until

BETWEEN_RUNS = NETWORK + "trial()\nnest.ResetKernel()\nrest()\nbuild()\ntrial()\n"


def pause_until_overdue(machines, indices):
    with machines.resting():
        said = machines.errors(0).count("waiting for")
        for index in indices:
            machines.signal(index, signal.SIGSTOP)
    wait_until(lambda: machines.errors(0).count("waiting for") > said)  # after 5 s


def test_after_an_outage_the_others_get_time_to_link_again(tmp_path):
    with Machines(tmp_path, BETWEEN_RUNS, 3, "--evict-after", "4") as machines:
        pause_until_overdue(machines, (1, 2))
        for index in (1, 2):
            machines.signal(index, signal.SIGCONT)
            time.sleep(0.6)
        assert machines.end(0) == alone(BETWEEN_RUNS, tmp_path)
        assert "has lost" not in machines.errors(0)
        assert machines.ends()[1:] == [SERVED] * 2


def test_a_machine_that_is_cut_off_again_makes_no_majority(tmp_path):
    with Machines(tmp_path, BETWEEN_RUNS, 3, "--evict-after", "3") as machines:
        pause_until_overdue(machines, (1, 2))
        machines.signal(1, signal.SIGCONT)
        time.sleep(0.5)
        machines.signal(1, signal.SIGSTOP)
        time.sleep(6)
        for index in (1, 2):
            machines.signal(index, signal.SIGCONT)
        assert machines.end(0) == alone(BETWEEN_RUNS, tmp_path)
        assert "has lost" not in machines.errors(0)
        assert machines.ends()[1:] == [SERVED] * 2
