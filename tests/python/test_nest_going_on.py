"""A script that is started again with the same --out prints what an undisturbed one prints."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
import spikemux
from script_machines import NETWORK, SERVED, Machines, alone
from test_nest_scripts import run_text

KEPT = ("--out", "kept", "--checkpoint-every", "10")
# ENDS has the turn before which the script ends, and how. `all` takes the program along.
LOOP = (
    NETWORK
    + """
import glob, signal, threading
noise = nest.Create("poisson_generator", params={"rate": 3000.0})
nest.Connect(noise, neurons, syn_spec={"weight": 5.0})
weights = nest.Create("weight_recorder")
nest.CopyModel("stdp_synapse", "watched", {"weight_recorder": weights})
nest.Connect(neurons[:3], neurons[:3], syn_spec={"synapse_model": "watched"})
synapses = nest.GetConnections(synapse_model="stdp_pl_synapse_hom")
def signal_program(number):
    for entry in glob.glob("/proc/[0-9]*"):
        try:
            is_ours = os.readlink(entry + "/cwd") == os.getcwd() and int(entry[6:]) != os.getpid()
            if is_ours and "spikemux" in os.readlink(entry + "/exe").rpartition("/")[2]:
                os.kill(int(entry[6:]), number)
        except OSError:
            pass
def end(how):
    if how == "exit":
        sys.exit(0)
    if how.startswith("all"):
        signal_program(signal.SIGSTOP if how == "all-kill" else signal.SIGTERM)
        signal_program(signal.SIGKILL if how == "all-kill" else 0)
    os.kill(os.getpid(), signal.SIGKILL if how.endswith("kill") else signal.SIGTERM)
    time.sleep(100)
for turn in range(8):
    noise.rate = 3000.0 + 100 * (recorder.n_events % 7)
    if os.environ.get("ENDS", "").startswith(f"{turn} "):
        end(os.environ["ENDS"][2:])
    neurons[1].V_m = -55.5
    trial(30.3 + turn)
    print(neurons.t_spike, neurons.Ca, weights.events["weights"].sum(), flush=True)
"""
)


@pytest.fixture(scope="module")
def whole(tmp_path_factory):
    folder = tmp_path_factory.mktemp("whole")
    result = run_text(LOOP, *KEPT, "--threads", "1", folder=folder)
    assert result.returncode == 0, result.stderr
    return result.stdout, folder / "kept"


def start(folder, monkeypatch, ends="", *options, text=LOOP):
    monkeypatch.setenv("ENDS", ends)
    return run_text(text, *KEPT, *(options or ("--threads", "1")), folder=folder)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def assert_equal_runs(run, other):
    assert (run / "model/changes.log").read_bytes() == (other / "model/changes.log").read_bytes()
    spikemux.program.call("compare", run, other)
    assert spikemux.Run(run).status().state == "finished"


@pytest.mark.parametrize("first, second", [("exit", "term"), ("kill", "all-term"), ("all-kill", "all-kill")])
def test_a_closed_loop_that_is_stopped_twice_goes_on(first, second, whole, tmp_path, monkeypatch):
    for ends in (f"3 {first}", f"6 {second}"):
        stopped = start(tmp_path, monkeypatch, ends, "--processes", ends[0], "--threads", "1")
        assert whole[0].startswith(stopped.stdout) and stopped.stdout.count("\n") == 3 * int(ends[0])
    last = start(tmp_path, monkeypatch, "", "--processes", "1", "--threads", "2")
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])
    assert [each.name for each in (tmp_path / "kept").iterdir()] == ["run-1"]
    assert_equal_runs(tmp_path / "kept/run-1", whole[1] / "run-1")
    assert json.loads((tmp_path / "kept/run-1/report.json").read_text())["first_step"] > 1000


def test_a_program_that_is_killed_as_it_goes_on_does_not_cost_the_run(whole, tmp_path, monkeypatch):
    start(tmp_path, monkeypatch, "5 exit")
    killing = """
from spikemux.nest.server import Server
def start_and_kill(server, real=Server.start):
    real(server)
    Server.start = real
    os.killpg(server._group, signal.SIGKILL)
Server.start = start_and_kill
for turn in"""
    last = start(tmp_path, monkeypatch, text=LOOP.replace("for turn in", killing))
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])
    assert [each.name for each in (tmp_path / "kept").iterdir()] == ["run-1"]


def test_the_last_checkpoint_of_an_earlier_start_is_never_loaded(whole, tmp_path, monkeypatch):
    """Its held spikes have passed their synapses. The second start saves none that would replace it."""
    start(tmp_path, monkeypatch, "3 exit")
    start(tmp_path, monkeypatch, "5 all-kill", "--threads", "1", "--checkpoint-every", "1000")
    last = start(tmp_path, monkeypatch)
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])


DRAWN = """
import itertools, os, sys
import nest
import numpy as np
sys.path.insert(0, {folder!r})
from {module} import Script
passed = itertools.count()
def between():
    if str(next(passed)) == os.environ["ENDS"]:
        os.kill(os.getpid(), 9)
np.set_printoptions(threshold=sys.maxsize, precision=17)
print(Script(nest, {seed}, noisy=True).play(between=between))
"""


@pytest.mark.parametrize("module", ["random_scripts", "rewiring_scripts"])
@pytest.mark.parametrize("seed", [1, 2])
def test_every_kind_of_call_goes_on(module, seed, tmp_path, monkeypatch):
    text = DRAWN.format(folder=str(Path(__file__).parent), module=module, seed=seed)
    for ends in ("4", "9"):
        assert start(tmp_path, monkeypatch, ends, text=text).returncode == -signal.SIGKILL
    last = start(tmp_path, monkeypatch, text=text)
    assert (last.returncode, last.stdout) == alone(text, tmp_path)


def test_a_finished_script_needs_no_program_and_may_have_moved_lines(whole, tmp_path, monkeypatch):
    shutil.copytree(whole[1], tmp_path / "kept")
    before = contents(tmp_path / "kept")
    again = start(tmp_path, monkeypatch, text="\n\n" + LOOP)
    assert (again.returncode, again.stdout) == (0, whole[0])
    assert start(tmp_path, monkeypatch, "2 exit").returncode == 0
    assert contents(tmp_path / "kept") == before


@pytest.mark.parametrize(
    "old, new, line, words",
    [
        ("30.3 + turn", "30.3 + turn + turn // 4", "nest.Simulate(duration)", "simulates for another time"),
        ("= -55.5", "= -55.5 - turn // 4", "nest.Simulate(duration)", "other changes"),
        ("0.9)", "0.8)", "synapses.weight = ", "other changes"),
        ("neurons.V_m, sum", "neurons[:2].V_m, sum", "neurons[:2].V_m", "reads something"),
        ('"indegree": 20', '"indegree": 19', '"indegree": 19', "builds another network"),
        ("\nbuild()", "\nnest.rng_seed = 5\nbuild()", "nest.Simulate(duration)", "another network or seed"),
    ],
)
def test_another_request_is_refused_with_its_line(old, new, line, words, whole, tmp_path, monkeypatch):
    shutil.copytree(whole[1], tmp_path / "kept")
    before, text = contents(tmp_path / "kept"), LOOP.replace(old, new)
    refused = start(tmp_path, monkeypatch, text=text)
    number = text[: text.index(line)].count("\n") + 1
    assert refused.returncode == 2 and words in refused.stderr and f"script.py:{number}" in refused.stderr
    assert contents(tmp_path / "kept") == before


@pytest.mark.parametrize(
    "spoil, words",
    [
        (lambda run: [file.unlink() for file in run.glob("answers.log*")], "lacks the answers"),
        (lambda run: [os.truncate(file, 9000) for file in run.glob("answers.log*")], "damaged"),
        (lambda run: spikemux.program.call("resume", run, "--duration", "300"), "without its script"),
    ],
)
def test_saved_steps_are_never_given_up_for_lack_of_answers(spoil, words, whole, tmp_path, monkeypatch):
    shutil.copytree(whole[1], tmp_path / "kept")
    spoil(tmp_path / "kept/run-1")
    before = contents(tmp_path / "kept")
    refused = start(tmp_path, monkeypatch)
    assert refused.returncode == 2 and words in refused.stderr
    assert contents(tmp_path / "kept") == before


@pytest.mark.parametrize(
    "names", [["answers.log", "answers.log.spare"], ["model/changes.log", "model/changes.log.spare"]]
)
def test_a_power_loss_may_take_the_unsaved_end_of_either_file(names, whole, tmp_path, monkeypatch):
    start(tmp_path, monkeypatch, "5 all-kill", "--threads", "1", "--checkpoint-every", "100")
    for file in (tmp_path / "kept/run-1" / name for name in names):
        file.write_bytes(file.read_bytes()[: file.stat().st_size * 9 // 10])
    assert start(tmp_path, monkeypatch).stdout == whole[0]
    assert_equal_runs(tmp_path / "kept/run-1", whole[1] / "run-1")


def test_it_goes_on_within_a_long_call_after_resets_and_new_starts(tmp_path, monkeypatch):
    text = (
        NETWORK
        + """
import signal, spikemux, threading
def end_once_saved():
    run = "kept/run-3"
    while not os.path.exists(run + "/record") or spikemux.Run(run).status().last_saved_step < 2000:
        time.sleep(0.01)
    os.kill(os.getpid(), int(os.environ["ENDS"]))
trial()
nest.ResetKernel()
build()
nest.Connect(neurons, nest.Create("spike_recorder", params={"record_to": "ascii"}))
nest.Prepare()
nest.Run(10)
nest.Cleanup()
nest.overwrite_files = True
nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 40.0})
if os.environ.get("ENDS"):
    threading.Thread(target=end_once_saved, daemon=True).start()
trial(20000)
print(len(open("spike_recorder-32-0.dat").read()))
"""
    )
    (tmp_path / "alone").mkdir()
    expected = alone(text, tmp_path / "alone")
    options = ("--threads", "1", "--checkpoint-every", "200")
    for number in (signal.SIGKILL, signal.SIGTERM):
        assert start(tmp_path, monkeypatch, str(int(number)), *options, text=text).returncode == -number
    last = start(tmp_path, monkeypatch, "", *options, text=text)
    assert (last.returncode, last.stdout) == expected
    assert json.loads((tmp_path / "kept/run-3/report.json").read_text())["first_step"] >= 2000


@pytest.mark.parametrize("out", ["kept", "../kept"], ids=["own disks", "shared folder"])
def test_a_closed_loop_on_several_machines_goes_on(out, whole, tmp_path, monkeypatch):
    options = ("--out", out, "--checkpoint-every", "10")
    monkeypatch.setenv("ENDS", "3 term")
    with Machines(tmp_path, LOOP, 3, *options) as machines:
        assert machines.ends()[0][0] == -signal.SIGTERM
    monkeypatch.delenv("ENDS")
    resting = LOOP.replace("    trial(", "    turn == 6 and rest()\n    trial(")
    with Machines(tmp_path, resting, 3, *options) as machines, machines.resting():
        for index in range(3):
            machines.signal(index, signal.SIGSTOP)
        for index in range(3):
            machines.lose(index)
    with Machines(tmp_path, LOOP, 3, *options) as machines:
        assert machines.ends() == [(0, whole[0]), SERVED, SERVED]
    run = machines.folders[0] / out / "run-1"
    assert_equal_runs(run, whole[1] / "run-1")
    assert json.loads((run / "report.json").read_text())["first_step"] > 1000


def test_a_script_may_go_on_with_other_machines(whole, tmp_path, monkeypatch):
    start(tmp_path, monkeypatch, "2 exit")
    monkeypatch.setenv("ENDS", "5 exit")
    with Machines(tmp_path, LOOP, 2, "--out", "../kept") as machines:
        assert [status for status, _ in machines.ends()] == [0, 0]
    last = start(tmp_path, monkeypatch)
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])
    assert_equal_runs(tmp_path / "kept/run-1", whole[1] / "run-1")


WRITING = """
import nest, os
neuron = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
nest.Connect(neuron, nest.Create("spike_recorder", params={"record_to": "ascii"}))
with nest.RunManager():
    for turn in range(4):
        os.environ["ENDS"] == str(turn) and os.kill(os.getpid(), 9)
        nest.Run(50)
"""


@pytest.mark.parametrize(
    "old, new", [("600.0", "700.0"), ("Run(50)", "Run(50 + turn // 2)"), ("with", "nest.Simulate(9)\nwith")]
)
def test_a_refused_script_leaves_the_earlier_ones_files(old, new, tmp_path, monkeypatch):
    def files():
        return {path: text for path, text in contents(tmp_path).items() if ".dat" in path.name}

    start(tmp_path, monkeypatch, text=WRITING)
    before = files()
    assert start(tmp_path, monkeypatch, text=WRITING.replace(old, new)).returncode == 2
    assert files() == before
    start(tmp_path, monkeypatch, "1", text=WRITING)
    assert start(tmp_path, monkeypatch, text=WRITING.replace("Run(50)", "Run(51)")).returncode == 2
    assert files() == before
    assert start(tmp_path, monkeypatch, text=WRITING).returncode == 0
    assert files() == before


def test_a_worker_that_outlives_its_script_does_not_keep_that_from_going_on(whole, tmp_path, monkeypatch):
    forking = """
    if turn == 1 and os.environ["ENDS"]:
        if (worker := os.fork()) == 0:
            time.sleep(100)
            os.kill(os.getpid(), 9)
        print(worker, file=sys.stderr, flush=True)
    trial("""
    text = LOOP.replace("\n    trial(", forking)
    quiet = "import os\nfor at in (1, 2): os.dup2(os.open(f'stream-{at}', os.O_WRONLY | os.O_CREAT), at)"
    start(tmp_path, monkeypatch, "3 kill", text=quiet + text)
    worker = int((tmp_path / "stream-2").read_text())
    try:
        last = start(tmp_path, monkeypatch, text=text)
    finally:
        os.kill(worker, signal.SIGKILL)
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])


def test_a_sigterm_during_the_earlier_answers_starts_no_simulation(tmp_path, monkeypatch):
    start(tmp_path, monkeypatch, "3 exit")
    before = contents(tmp_path / "kept")
    signalling = """
from spikemux.nest.recollection import Recollection
def close(earlier, real=Recollection.close):
    signal.raise_signal(signal.SIGTERM)
    real(earlier)
Recollection.close = close
for turn in"""
    assert (
        start(tmp_path, monkeypatch, text=LOOP.replace("for turn in", signalling)).returncode
        == -signal.SIGTERM
    )
    assert contents(tmp_path / "kept") == before


SAVING = (
    NETWORK
    + """
import signal
from spikemux.nest.server import Server
def ask(server, request, real=Server.ask):
    if request.verb == 1 and os.environ["ENDS"] == str(turn):
        os.environ["ENDS"] = ""
        signal.raise_signal(signal.SIGINT)
    return real(server, request)
Server.ask = ask
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    for turn in range(8):
        os.environ["ENDS"] == f"{turn} exit" and sys.exit()
        trial()
except KeyboardInterrupt:
    print(neurons.V_m)
    sys.exit(1)
nest.ResetKernel()
build()
trial(7)
"""
)


def test_a_read_after_a_ctrl_c_does_not_cost_the_earlier_starts_steps(tmp_path, monkeypatch):
    """It starts anew in run-1.2, which ends long before run-1."""
    monkeypatch.setenv("ENDS", "")
    expected = alone(SAVING, tmp_path)
    start(tmp_path, monkeypatch, "6 exit", text=SAVING)
    assert start(tmp_path, monkeypatch, "1", text=SAVING).returncode == 1
    repetition = contents(tmp_path / "kept/run-1.2")
    for _ in range(2):
        last = start(tmp_path, monkeypatch, text=SAVING)
        assert (last.returncode, last.stdout) == expected
        assert contents(tmp_path / "kept/run-1.2") == repetition != {}
    assert json.loads((tmp_path / "kept/run-1/report.json").read_text())["first_step"] > 1500
    assert spikemux.Run(tmp_path / "kept/run-2").status().last_saved_step == 70


def simulating_on(read, is_answered=True):
    """After the Ctrl-C, which comes before or after the program's answer, it reads and simulates on."""
    text = SAVING.replace(
        "    sys.exit(1)", "    for turn in range(turn, 6):\n        trial()\n    sys.exit(1)"
    ).replace("print(neurons.V_m)\n", f"{read}\n")
    if not is_answered:
        return text
    text = text.replace(
        "    if request.verb == 1 and", "    yield from real(server, request)\n    if request.verb == 1 and"
    )
    return text.replace("    return real(server, request)\n", "")


@pytest.mark.parametrize(
    "read, is_answered",
    [
        ("neurons.V_m", False),
        ("pass", True),
        ("neurons.V_m", True),
    ],
)
def test_a_plain_job_goes_on_from_what_was_simulated_after_a_ctrl_c(read, is_answered, tmp_path, monkeypatch):
    text = simulating_on(read, is_answered)
    monkeypatch.setenv("ENDS", "")
    expected = alone(text, tmp_path)
    assert start(tmp_path, monkeypatch, "1", text=text).returncode == 1
    last = start(tmp_path, monkeypatch, text=text)
    assert (last.returncode, last.stdout) == expected
    reports = [json.loads(file.read_text()) for file in tmp_path.glob("kept/run-1*/report.json")]
    furthest = max(reports, key=lambda report: report["last_step"])
    assert furthest["first_step"] > 1500, [(each["first_step"], each["last_step"]) for each in reports]


def test_a_plain_job_comes_home_from_a_detour_with_other_changes(tmp_path, monkeypatch):
    """run-1.2 answers it for a while, and run-1 must then store those answers too."""
    text = simulating_on("neurons.V_m").replace(
        "        trial()\n    sys.exit(1)", "        trial(30.3 if turn < 4 else 9.0)\n    sys.exit(1)"
    )
    monkeypatch.setenv("ENDS", "")
    expected = alone(text, tmp_path)
    assert start(tmp_path, monkeypatch, "1", text=text).returncode == 1
    detour = contents(tmp_path / "kept/run-1.2")
    for ends in "6 exit", "", "":
        last = start(tmp_path, monkeypatch, ends, text=text)
        assert last.returncode == 0 and expected[1].startswith(last.stdout), last.stderr
    assert last.stdout == expected[1] and contents(tmp_path / "kept/run-1.2") == detour
    assert sorted(each.name for each in (tmp_path / "kept").iterdir()) == ["run-1", "run-1.2", "run-2"]


@pytest.mark.parametrize("read, name", [("pass", "run-1"), ("neurons[:7].V_m", "run-1.2")])
def test_a_script_that_has_simulated_on_after_a_ctrl_c_goes_on_from_there(read, name, tmp_path, monkeypatch):
    """Only another request than the undone one takes a folder beside the run's."""
    text = simulating_on(read)
    monkeypatch.setenv("ENDS", "")
    expected = alone(text, tmp_path)
    first = start(tmp_path, monkeypatch, "1", text=text)
    assert first.returncode == 1 and expected[1].startswith(first.stdout) and first.stdout.count("\n") == 12
    assert max((tmp_path / "kept").glob("run-*")).name == name
    last = start(tmp_path, monkeypatch, "1", text=text.replace("range(turn, 6)", "range(turn, 8)"))
    assert (last.returncode, last.stdout.splitlines()) == (1, expected[1].splitlines()[:16])
    assert json.loads((tmp_path / "kept" / name / "report.json").read_text())["first_step"] > 1500


def test_a_script_that_dies_before_its_first_request_goes_on(whole, tmp_path, monkeypatch):
    dying = """
from spikemux.nest.server import Server
Server._send = lambda server, _: (server._connect(), os.kill(os.getpid(), 9))
for turn in"""
    assert start(tmp_path, monkeypatch, text=LOOP.replace("for turn in", dying)).returncode == -signal.SIGKILL
    last = start(tmp_path, monkeypatch)
    assert (last.returncode, last.stderr, last.stdout) == (0, "", whole[0])
    assert_equal_runs(tmp_path / "kept/run-1", whole[1] / "run-1")


def test_a_kept_run_ends_while_a_forked_worker_lives(tmp_path, monkeypatch):
    text = """
import multiprocessing, nest, time
nest.Create("iaf_psc_exp")
nest.Simulate(10)
(worker := multiprocessing.get_context("fork").Process(target=time.sleep, args=[100])).start()
nest.ResetKernel()
print(worker.is_alive())
worker.kill()
"""
    assert start(tmp_path, monkeypatch, text=text).stdout == "True\n"
