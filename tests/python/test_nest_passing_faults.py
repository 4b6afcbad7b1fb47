"""A script on several machines outlasts a fault that lasts for a while, or that follows another."""

import errno
import mmap
import os
import signal
import time
from pathlib import Path

import pytest
from machine_trials import AGAIN
from script_commands import run_text
from script_machines import NETWORK, SERVED, Machines, alone, wait_until
from spikemux.program import program_path

SPELL_CALLS = 1 << 30


def prepare_read_errors(index, tmp_path, monkeypatch):
    """Setting the first of the two counts begins the errors, and the second ends them."""
    (fault := tmp_path / "fault").mkdir()
    links = {"under": tmp_path / f"machine-{index}/kept", "site": "none", "nth": 1, "error": errno.EIO}
    for name, value in (links | {"spell": SPELL_CALLS, "spell-of": "open *"}).items():
        (fault / name).symlink_to(str(value))
    with (fault / "counts").open("w+b") as file:
        file.truncate(8)
        counts = memoryview(mmap.mmap(file.fileno(), 8)).cast("i")
    mocks = Path(program_path()).parents[1] / "tests/cli/mocks"
    monkeypatch.setenv("LD_PRELOAD", str(mocks / "libfailing_calls.so"))
    monkeypatch.setenv("MOCK_FAILING_CALLS", str(fault))
    return counts


@pytest.mark.parametrize("index, spell_s", [(0, 5), (1, 5), (1, 20)])
def test_some_seconds_of_read_errors_on_one_machine_cost_only_time(index, spell_s, tmp_path, monkeypatch):
    text = NETWORK + "trial()\nrest()\ntrial()\ntrial()"
    expected = alone(text, tmp_path)
    counts = prepare_read_errors(index, tmp_path, monkeypatch)
    with Machines(tmp_path, text, 2, "--out", "kept", "--checkpoint-every", "10") as machines:
        with machines.resting():
            counts[0] = 1
        wait_until((tmp_path / "fault/failed").exists)
        time.sleep(spell_s)
        counts[1] = SPELL_CALLS
        assert machines.ends() == [expected, SERVED]


RAISES_AND_GOES_ON = """
from spikemux.nest import live
live.RETRY_PAUSE_S = 0
rest()
try:
    nest.Simulate(10)
except Exception as error:
    print(type(error).__name__)
rest()
nest.Simulate(10)
"""


def test_a_disk_that_has_come_back_is_waited_for_again(tmp_path, monkeypatch):
    counts = prepare_read_errors(1, tmp_path, monkeypatch)
    with Machines(tmp_path, NETWORK + RAISES_AND_GOES_ON, 2, "--out", "kept", "--timeout", "8") as machines:
        with machines.resting():
            counts[0] = 1
        with machines.resting():
            counts[1] = SPELL_CALLS
            wait_until(lambda: "can be read again" in machines.errors(1))
            counts[1] = 0
        wait_until(
            lambda: machines.errors(1).count("waiting for the disk") == 2 or machines.commands[0].poll()
        )
        counts[1] = SPELL_CALLS
        assert machines.ends() == [(0, "RunStopped\n"), SERVED]


def test_a_chief_that_is_killed_with_its_shell_is_replaced_too(tmp_path):
    text = NETWORK + "trial()\nrest()\n" + AGAIN + "nest.ResetKernel()\nrest()\n"
    with Machines(tmp_path, text, 2) as machines:
        for _ in range(2):
            with machines.resting():
                [chief] = machines.processes(0, "crew")
                os.killpg(os.getpgid(chief), signal.SIGKILL)
                wait_until(lambda: not machines.processes(0, "crew"))
        assert machines.ends() == [alone(text, tmp_path), SERVED]


RESTS_AROUND_ITS_LAST_WORD = """
from spikemux.nest.crew import Crew
send = Crew._send
def send_and_rest(crew, packet):
    assert "end" in packet
    Crew._send = send
    rest()
    send(crew, packet)
    rest()
trial()
nest.ResetKernel()
if "RESTING" in os.environ:
    Crew._send = send_and_rest
"""


def test_the_end_is_told_though_chief_and_shell_are_killed_before_they_read_it(tmp_path):
    text = NETWORK + RESTS_AROUND_ITS_LAST_WORD
    with Machines(tmp_path, text, 2) as machines:
        with machines.resting():
            [chief] = machines.processes(0, "crew")
            os.killpg(os.getpgid(chief), signal.SIGSTOP)
        with machines.resting():
            os.killpg(os.getpgid(chief), signal.SIGKILL)
        assert machines.ends() == [alone(text, tmp_path), SERVED]


def with_failing_restarts(call, count):
    """The program is killed after one trial, and `call` then fails so often. Pauses are only told."""
    return f"""{NETWORK}
import errno, tempfile, types
from spikemux.nest import live, model_files
live.time = types.SimpleNamespace(sleep=lambda seconds: print("pause of", seconds, file=sys.stderr))
trial()
faults, working = [OSError(errno.EIO, "the disk fails") for _ in range({count})], {call}
def failing(*arguments, **keywords):
    if faults:
        raise faults.pop()
    return working(*arguments, **keywords)
{call} = failing
rest()
trial()
"""


@pytest.mark.parametrize("call", ["tempfile.mkdtemp", "model_files.save_temporary"])
@pytest.mark.parametrize("count", [1, 2])
def test_a_write_error_in_a_restart_counts_as_a_failed_try(call, count, tmp_path):
    with Machines(tmp_path, with_failing_restarts(call, count), 2) as machines:
        with machines.resting():
            machines.signal(0, signal.SIGKILL, "serve")
        ends, errors = machines.ends(), machines.errors(0)
    assert errors.count("pause of 10\n") == 1
    if count == 1:
        assert ends == [alone(NETWORK + "trial()\ntrial()", tmp_path), SERVED]
    else:
        assert ends[0][0] != 0 and "RunStopped" in errors and "the disk fails" in errors.splitlines()[-1]


FAILING_SPELL = """
import errno, os, tempfile, time, types
from spikemux.nest import live, patience
def pause(seconds):
    del faults[:{cured_by_a_pause}]
live.time = patience.time = types.SimpleNamespace(sleep=pause)
faults, working = [OSError(errno.{error}, "the disk fails")] * 1000, {call}
def failing(*arguments, **keywords):
    if faults:
        raise faults[0]
    return working(*arguments, **keywords)
{call} = failing
"""


@pytest.mark.parametrize(
    "before, call", [("trial()", "os.pwrite"), ("", "tempfile.TemporaryFile"), ("", "tempfile.mkdtemp")]
)
def test_a_spell_of_errors_in_the_scripts_own_files_costs_only_time(before, call, tmp_path):
    spell = FAILING_SPELL.format(call=call, error="EIO", cured_by_a_pause=1000)
    assert alone(NETWORK + before + spell + "trial()", tmp_path) == alone(
        NETWORK + before + "\ntrial()", tmp_path
    )


@pytest.mark.parametrize("call", ["os.pwrite", "tempfile.mkdtemp"])
@pytest.mark.parametrize("error, raised", [("EIO", "RunStopped"), ("ENOSPC", "OSError")])
def test_errors_that_last_end_the_call(call, error, raised, tmp_path):
    spell = FAILING_SPELL.format(call=call, error=error, cured_by_a_pause=0)
    last = run_text(NETWORK + spell + "trial()", folder=tmp_path).stderr.splitlines()[-1]
    assert raised in last and "the disk fails" in last


@pytest.mark.parametrize(
    "reading",
    [
        "nest.GetConnections(few, few).target",
        "nest.Connect(few, few, {'rule': 'pairwise_bernoulli', 'p': 0.5}), nest.num_connections",
        "nest.GetPosition(nest.Create('iaf_psc_exp', 3, positions="
        "nest.spatial.free(nest.random.uniform(), extent=[2, 2])))",
    ],
    ids=["connections", "count", "positions"],
)
def test_a_spell_of_errors_costs_a_reading_only_time(reading, tmp_path):
    before = 'import nest\nfew = nest.Create("iaf_psc_exp", 5)\n'
    before += 'nest.Connect(few, few, {"rule": "fixed_indegree", "indegree": 2})\n'
    spell = FAILING_SPELL.format(call="tempfile.mkdtemp", error="EIO", cured_by_a_pause=1000)
    after = f"print({reading})\n"
    got = alone(before + spell + after + "assert not faults", tmp_path)
    assert got == alone(before + after, tmp_path)


def test_a_disk_error_that_the_program_meets_in_a_reading_costs_only_time(tmp_path):
    before = "import nest, os\nfrom spikemux import RunStopped\nfrom spikemux.nest import drawn_values\n"
    spell = FAILING_SPELL.format(call="drawn_values.reference", error="EIO", cured_by_a_pause=1000)
    spell += 'faults[0] = RunStopped(f"cannot write a file: {os.strerror(errno.EIO)}")\n'
    after = "print(nest.Create('iaf_psc_exp', 3000, {'V_m': nest.random.normal(-70, 2)}).V_m)\n"
    assert alone(before + spell + after + "assert not faults", tmp_path) == alone(before + after, tmp_path)


def test_the_programs_answers_need_no_disk(tmp_path):
    text = """
import os, tempfile, nest
def on_disk():
    links = (os.path.realpath(f"/proc/self/fd/{each}") for each in os.listdir("/proc/self/fd"))
    return sorted(each for each in links if each.startswith(os.path.realpath(tempfile.gettempdir())))
before = on_disk()
nest.GetPosition(nest.Create("iaf_psc_exp", 3, positions=nest.spatial.free(nest.random.uniform(), [2, 2])))
print(on_disk() == before)
"""
    assert alone(text, tmp_path) == (0, "True\n")


def test_a_chief_that_is_killed_after_it_has_told_the_end_does_not_delay_the_script(tmp_path):
    """The script loses the answer, and asks a successor once the other machine has left."""
    text = f"""{NETWORK}
from spikemux.nest.crew import Crew
def ask_once(crew, question, real=Crew._ask_once):
    answer = real(crew, question)
    if "end" in question:
        Crew._ask_once = real
        rest()
        crew._replace_chief()
        return real(crew, question)
    return answer
Crew._ask_once = ask_once
trial()
"""
    with Machines(tmp_path, text, 2) as machines:
        with machines.resting():
            assert machines.end(1) == SERVED
        assert machines.end(0)[0] == 0 and "waiting to tell" not in machines.errors(0)
