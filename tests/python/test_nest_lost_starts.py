"""Hosts of a script that are lost as a run starts, with what they have saved."""

import time

import pytest
from test_nest_host_faults import FIRST, OTHER, REST, START
from test_nest_hosts import NETWORK, PATIENCE_S, Hosts, alone

QUICK = ("--evict-after", "2", "--timeout", "7")
DEAD = (9, "")
HOOK = """
def before(host, command, act):
    def hook(event, given):
        if event == "subprocess.Popen" and command in given[1]:
            act(given[1])
    if int(sys.argv[1]) == host:
        sys.addaudithook(hook)
def die(_):
    os._exit(9)
"""


def test_the_third_host_gets_the_record_if_the_first_follows_the_second_as_a_reading_starts(tmp_path):
    fault = f"{HOOK}before(0, '--hosts', die)\nif sys.argv[1] == '1':\n    os._exit(9)\n"
    rest = "print(sum(synapses.weight))\nprint(recorder.n_events)\n"
    expected = alone(NETWORK + rest, tmp_path)
    other = (0, expected.split()[0] + "\n0\n")
    with Hosts(tmp_path, NETWORK + fault + rest, 5, *QUICK) as hosts:
        assert hosts.ends() == [DEAD, DEAD, (0, expected), other, other]
        assert not any(map(hosts.runs_left, (2, 3, 4)))


def test_a_host_that_gives_up_a_timeout_later_is_not_evicted_with_a_dead_one(tmp_path):
    fault = f"""{HOOK}
def wait_longer(command, timeouts=["11"]):
    if timeouts:
        command[command.index("--timeout") + 1] = timeouts.pop()
delays = [4]
before(4, "status", lambda _: delays and time.sleep(delays.pop()))  # Once its run has stopped.
before(2, "branch", die)
before(4, "branch", wait_longer)
"""
    with Hosts(tmp_path, START + fault + REST, 5, *QUICK) as hosts:
        assert hosts.ends() == [FIRST, OTHER, DEAD, OTHER, OTHER]


def test_a_majority_waits_for_its_host_that_gives_up_a_timeout_later(tmp_path):
    fault = f"""{HOOK}
delays = [8]
before(1, "status", lambda _: delays and time.sleep(delays.pop()))  # Once its run has stopped.
before(2, "branch", die)
"""
    with Hosts(tmp_path, START + fault + REST, 3, "--evict-after", "1", "--timeout", "6") as hosts:
        assert hosts.ends() == [FIRST, OTHER, DEAD]


def test_a_reading_is_begun_anew_if_its_origins_last_copy_goes_while_its_run_starts(tmp_path):
    """The host is there when the run starts, and neither it nor its disk when the run has been refused."""
    text = f"""{START}{HOOK}
neuron.I_e = 600.0
if HOST == 1:
    os._exit(9)
nest.Simulate(50)
import shutil
before(2, "branch", lambda command: shutil.rmtree(command[2]))
before(2, "status", die)
print(neuron.V_m)
"""
    reading = (0, alone(text, tmp_path))
    with Hosts(tmp_path, text, 5, "--evict-after", "3") as hosts:
        assert hosts.ends() == [reading, DEAD, DEAD, reading, reading]


def test_the_others_go_on_if_a_host_dies_that_alone_has_set_up_a_shared_folder(tmp_path):
    fault = f"""{HOOK}
def die_in_the_folder():
    wait("../shared/run-2/run.json")
    time.sleep(1)  # Its program has then done all that it can do alone.
    die(None)
if HOST == 2:
    threading.Thread(target=die_in_the_folder, daemon=True).start()
for host in (0, 1):
    before(host, "branch", lambda _: wait("../dead"))
"""
    options = ("--evict-after", "4", "--timeout", "12", "--out", "../shared")
    with Hosts(tmp_path, START + fault + REST, 3, *options) as hosts:
        hosts.processes[2].wait(PATIENCE_S)
        time.sleep(1)  # Its program dies too. If it is still there, the others only take longer.
        (tmp_path / "dead").touch()
        assert hosts.ends() == [FIRST, OTHER, DEAD]


@pytest.mark.parametrize("earlier_hosts", [1, 4])
def test_an_earlier_scripts_runs_are_refused_though_hosts_may_be_lost(earlier_hosts, tmp_path):
    (earlier := tmp_path / "earlier").mkdir()
    options = ("--evict-after", "60", "--out", str(tmp_path / "shared"))
    with Hosts(earlier, START, earlier_hosts, *options) as hosts:
        assert hosts.ends() == [(0, "")] * earlier_hosts
    with Hosts(tmp_path, START, 3, *options) as hosts:
        assert hosts.ends() == [(2, "")] * 3
        assert all("already holds a run" in errors for errors in hosts.errors)


@pytest.mark.xfail(reason="bug 468: the refusal of the folder is passed on as it is")
def test_a_host_that_dies_in_a_shared_folder_is_no_bad_input_without_evictions(tmp_path):
    fault = f"""{HOOK}
def die_in_the_folder():
    wait("../shared/run-2/run.json")
    time.sleep(1)
    die(None)
if HOST == 2:
    threading.Thread(target=die_in_the_folder, daemon=True).start()
for host in (0, 1):
    before(host, "branch", lambda _: wait("../dead"))
"""
    options = ("--evict-after", "never", "--timeout", "12", "--out", "../shared")
    with Hosts(tmp_path, START + fault + REST, 3, *options) as hosts:
        hosts.processes[2].wait(PATIENCE_S)
        time.sleep(3)
        (tmp_path / "dead").touch()
        assert [status for status, _ in hosts.ends(2)] == [3, 3]
