"""A script that is started again with the same --out prints what an undisturbed one prints."""

import json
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
        (lambda run: (run / "answers.log").unlink(), "lacks the answers"),
        (lambda run: (run / "answers.log").write_bytes((run / "answers.log").read_bytes()[:9000]), "damaged"),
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


@pytest.mark.parametrize("names", [["answers.log"], ["model/changes.log", "model/changes.log.spare"]])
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
