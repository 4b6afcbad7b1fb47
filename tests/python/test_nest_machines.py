"""A PyNEST script runs on the first of several machines, and the others serve it."""

import shutil
import signal
from contextlib import ExitStack

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import resume
from ports import reserve_ports
from script_commands import run_text
from script_machines import FAILED, NETWORK, SERVED, Machines, alone, wait_until
from spikemux.program import attempt

TRIALS = NETWORK + "trial()\ntrial()\ntrial()\n"


def test_the_script_runs_once_and_reads_and_changes_all_machines_neurons(tmp_path):
    text = TRIALS + 'nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 30.0})\ntrial()\n'
    text += "nest.ResetKernel()\nbuild()\ntrial()\ntrial()\n"
    with Machines(tmp_path, text, 3) as machines:
        assert machines.ends() == [alone(text, tmp_path), SERVED, SERVED]
        assert not list(tmp_path.glob("*/spikemux-*"))


def test_a_change_starts_no_process_on_any_machine(tmp_path):
    with Machines(tmp_path, NETWORK + "trial()\nrest()\ntrial()\ntrial()\nrest()", 2) as machines:
        with machines.resting():
            before = machines.processes(0, "serve"), machines.processes(1, "resume")
        with machines.resting():
            assert (machines.processes(0, "serve"), machines.processes(1, "resume")) == before
        assert list(map(len, before)) == [4, 3]  # A launcher, the process that answers for it, and the ranks.


@pytest.mark.parametrize("out", ["kept", "../kept"])
def test_each_kept_run_is_finished_and_equals_the_reference(out, tmp_path):
    text = TRIALS + "nest.ResetKernel()\nbuild()\ntrial()\ntrial()"
    with Machines(tmp_path, text, 3, "--out", out) as machines:
        assert machines.ends() == [alone(text, tmp_path), SERVED, SERVED]
    for name in ("run-1", "run-2"):
        assert {spikemux.Run(own / out / name).status().state for own in machines.folders} == {"finished"}
        assert_equals_reference(machines.folders[0] / out / name)


def test_a_kept_run_outlives_the_disk_of_its_scripts_machine(tmp_path):
    with Machines(tmp_path, TRIALS, 3, "--out", "kept") as machines:
        machines.ends()
        shutil.rmtree(machines.folders[0] / "kept")
        assert [each.returncode for each in resume(machines, [0, 1, 2], 150)] == [0] * 3
    assert_equals_reference(machines.folders[0] / "kept/run-1", "--duration", "150")


def test_a_log_that_the_run_has_gone_on_without_is_refused(tmp_path):
    text = TRIALS + "nest.Simulate(20)\nneurons.I_e = 0.0\nnest.Simulate(5)\nrest()"
    with Machines(tmp_path, text, 3, "--out", "kept", "--checkpoint-every", "100") as machines:
        runs = [spikemux.Run(own / "kept/run-1") for own in machines.folders]
        with machines.resting():
            wait_until(lambda: all(run.status().last_saved_step == 1000 for run in runs))
            for index in (2, 1, 0):
                machines.lose(index)
        assert [each.returncode for each in resume(machines, [1, 2], 150)] == [0] * 2
        refusals = resume(machines, [0, 1, 2], 200)
        assert [each.returncode for each in refusals] == [2] * 3
        assert all(f"{machines.hosts[0]} rests on the difference" in each.stderr for each in refusals)
        for log in runs[0].folder.glob("model/changes.log*"):
            log.unlink()
        assert [each.returncode for each in resume(machines, [0, 1, 2], 200)] == [0] * 3
    assert_equals_reference(runs[0].folder, "--duration", "200")


def test_the_others_wait_beyond_the_timeout_for_a_script_that_lives(tmp_path):
    text = NETWORK + "time.sleep(10)\ntrial()\ntime.sleep(10)\ntrial()"
    with Machines(tmp_path, text, 2, late=[1]) as machines:
        wait_until(lambda: machines.processes(0, "crew"))
        machines.start(1, "--timeout", "9")
        assert machines.ends() == [alone(text.replace("sleep(10)", "sleep(0)"), tmp_path), SERVED]


@pytest.mark.parametrize("late", [0, 1])
@pytest.mark.parametrize("text", ["import nest", TRIALS], ids=["idle", "simulating"])
def test_the_machines_may_start_in_any_order(text, late, tmp_path):
    with Machines(tmp_path, text, 2, late=[late]) as machines:
        wait_until(lambda: "waiting" in machines.errors(1 - late))
        machines.start(late)
        assert machines.ends() == [alone(text, tmp_path), SERVED]


def test_a_machine_with_another_secret_neither_drives_nor_serves(tmp_path):
    (tmp_path / "other").touch(0o600)
    (tmp_path / "other").write_text("the secret of another script")
    with Machines(tmp_path, TRIALS, 2, late=[0]) as machines:
        machines.start(0, "--secret-file", "../other")
        wait_until(lambda: all("waiting for" in machines.errors(index) for index in (0, 1)))
        wait_until(lambda: "secret" in machines.errors(0) + machines.errors(1))
        assert not machines.runs(0) + machines.runs(1) + machines.processes(1, "resume")
        machines.lose(0)
        machines.start(0)
        assert machines.ends() == [alone(TRIALS, tmp_path), SERVED]


@pytest.mark.parametrize("out", [(), ("--out", "kept"), ("--out", "../kept")], ids=["none", "own", "shared"])
def test_the_script_goes_on_after_a_refused_model(out, tmp_path):
    text = f"""{NETWORK}
neurons.V_reset = np.nan
try:
    nest.Simulate(5)
except ValueError as error:
    assert "V_reset" in str(error)
neurons.V_reset = -70.0
trial()
"""
    with Machines(tmp_path, text, 3, *out) as machines:
        assert machines.ends() == [(2, alone(NETWORK + "trial()", tmp_path)[1]), FAILED, FAILED]
    assert not list(tmp_path.glob("**/run-1"))


@pytest.mark.parametrize("taken", ["machine-0/kept", "machine-2/kept", "kept"])
def test_another_scripts_run_is_refused_and_stays_as_it_is(taken, tmp_path):
    other = TRIALS.replace("400.0", "401.0")
    assert run_text(other, "--threads", "1", "--out", taken, folder=tmp_path).returncode == 0

    def files():
        return {each: each.read_bytes() for each in (tmp_path / taken).rglob("*") if each.is_file()}

    before, out = files(), "../kept" if taken == "kept" else "kept"
    with Machines(tmp_path, TRIALS, 3, "--evict-after", "60", "--out", out) as machines:
        assert machines.ends() == [(2, ""), FAILED, FAILED]
        assert "already holds a run" in machines.errors(0)
    assert files() == before


def test_a_run_is_kept_on_all_machines_or_on_none(tmp_path):
    with Machines(tmp_path, TRIALS, 2, late=[0]) as machines:
        machines.start(0, "--out", "kept")
        assert machines.ends() == [(2, ""), FAILED]
        assert f"on {machines.hosts[1]}: give --out on all machines" in machines.errors(0)


def test_the_script_goes_on_after_a_ctrl_c(tmp_path):
    text = f"""{TRIALS}
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    nest.Simulate(1e8)
except KeyboardInterrupt:
    trial()
"""
    with Machines(tmp_path, text, 2) as machines:
        wait_until(lambda: any(run.status().done_step > 2000 for run in machines.runs(0)))
        machines.commands[0].send_signal(signal.SIGINT)
        assert machines.ends() == [alone(TRIALS + "trial()", tmp_path), SERVED]


def test_a_forked_worker_cannot_take_the_machines_from_its_script(tmp_path):
    text = f"""{TRIALS}
if os.fork() == 0:
    try:
        neurons.V_m
    finally:
        os._exit(0)
os.wait()
trial()
"""
    with Machines(tmp_path, text, 2) as machines:
        assert machines.ends() == [(2, alone(TRIALS + "trial()", tmp_path)[1]), FAILED]
        assert "in a worker on several machines" in machines.errors(0)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ("--host-index 0", "needs --secret-file"),
        ("--secret-file secret", "needs --host-index"),
        ("--secret-file secret --host-index 2", "less than 2"),
        ("--secret-file secret --host-index 0 --processes 1", "without one"),
        ("--secret-file secret --host-index 0", "needs ports"),
    ],
)
def test_bad_options_are_refused_before_the_script_begins(options, words, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("the secret of this test")
    with ExitStack() as ports:
        first = reserve_ports(3, ports)
        hosts = f"127.0.0.1:{first},127.0.0.1:{first + 2}"
        result = run_text("print('begun')", "--hosts", hosts, *options.split(), folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert words in result.stderr


LAST_SETS = "nest.Simulate(10)\nfor i in range({}): neurons.I_e = float(i)\n"
KILLED_AFTER_A_LONG_LOOP = NETWORK + LAST_SETS.format(101) + "os.kill(os.getpid(), 9)"


def assert_lack_changes(results):
    assert all(each.returncode == 2 and "lacks changes" in each.stderr for each in results), results


@pytest.mark.parametrize("indices", [[1, 2, 0], [1, 2], [0, 1, 2]], ids=["moved", "left out", "emptied"])
def test_a_run_lacks_its_last_changes_whatever_becomes_of_the_first_machine(indices, tmp_path):
    with Machines(tmp_path, KILLED_AFTER_A_LONG_LOOP, 3, "--out", "kept") as machines:
        machines.ends()
        if indices[0] == 0:
            shutil.rmtree(machines.folders[0] / "kept")
        assert_lack_changes(resume(machines, indices, 50))
        for note in tmp_path.glob("*/kept/run-1/unsent-changes-100"):
            note.unlink()
        assert not any(each.returncode for each in resume(machines, indices, 50))


def test_a_run_lacks_its_last_changes_whichever_of_two_machines_is_the_first(tmp_path):
    with Machines(tmp_path, KILLED_AFTER_A_LONG_LOOP, 2, "--out", "kept") as machines:
        machines.ends()
        for indices in [0, 1], [1, 0]:
            assert_lack_changes(resume(machines, indices, 50))


@pytest.mark.parametrize("is_gathered", [False, True])
@pytest.mark.parametrize("count", [3, 101])
def test_the_last_changes_of_a_killed_job_are_found_on_any_disk(count, is_gathered, tmp_path):
    with Machines(tmp_path, NETWORK + LAST_SETS.format(count) + "rest()", 2, "--out", "kept") as machines:
        with machines.resting():
            for index in (0, 1):
                machines.signal(index, signal.SIGSTOP)
            for index in (0, 1):
                machines.lose(index)
        first, run = (own / "kept/run-1" for own in machines.folders)
        if is_gathered:
            assert attempt("gather", run, first).returncode == 0
            done = [attempt("resume", run, "--hosts", "localhost", "--duration", "50")]
        else:
            done = resume(machines, [1, 0], 50)
    if count > 100:
        assert_lack_changes(done)
    else:
        assert not any(each.returncode for each in done), done
        assert len(spikemux.Run(run).spikes().steps) == 0
