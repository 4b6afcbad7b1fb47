"""One program lives through a script's Simulates, and its folder is a run like any other."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Thread

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from interruptions import ctrl_c_raises  # noqa: F401
from live_scripts import (
    SEEDS,
    assert_equals_reference,
    driven_neuron,
    group,
    kill_a_rank,
    no_program_is_left,  # noqa: F401
    ranks,
    start,
)
from random_scripts import LEARNING, Script
from script_commands import environment, run_text
from script_machines import wait_until
from spikemux.forks import handling
from spikemux.nest import listing, server
from spikemux.program import attempt, call


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_script_gives_what_nest_gives(seed):
    real = pytest.importorskip("nest")
    real.ResetKernel()
    start(processes=1 + seed % 2, threads=1 + seed % 3)
    for own, expected in zip(Script(nest, seed).play(), Script(real, seed).play(), strict=True):
        np.testing.assert_allclose(own, expected, rtol=1e-6, atol=1e-9)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_run_of_a_random_script_equals_the_reference(seed, tmp_path):
    start(
        tmp_path,
        processes=1 + seed % 2,
        threads=1 + seed % 3,
        sharing=["by-source", "by-target"][seed // 2 % 2],
    )
    Script(nest, seed, noisy=True).play()
    end = nest.biological_time + 30
    nest.ResetKernel()
    run = spikemux.Run(max(tmp_path.glob("run-*")))
    assert run.status().state == "finished"
    assert_equals_reference(run.folder)
    spikemux.resume(run, duration=round(end, 1), processes=3, progress=False)
    assert_equals_reference(run.folder, "--duration", f"{end:.1f}")


@pytest.mark.parametrize("seed", SEEDS)
def test_killed_ranks_change_no_result(seed, tmp_path, monkeypatch):
    start()
    expected = Script(nest, seed, noisy=seed % 4 > 0).play()
    draw, receive = random.Random(seed), server.Server._receive
    moments = set(draw.sample(range(2, 70), 5))  # Between two calls, and within replies.
    passed = iter(range(1 << 30))

    def may_kill():
        if next(passed) in moments:
            kill_a_rank(draw)

    monkeypatch.setattr(server.Server, "_receive", lambda *arguments: may_kill() or receive(*arguments))
    start(tmp_path, processes=1 + seed % 3, checkpoint_every=[5, "auto"][seed % 2])
    np.testing.assert_equal(Script(nest, seed, noisy=seed % 4 > 0).play(between=may_kill), expected)
    kill_a_rank(draw)
    nest.ResetKernel()
    folder = max(tmp_path.glob("run-*"))
    assert spikemux.Run(folder).status().state == "finished"
    assert_equals_reference(folder)


def test_a_rank_that_is_killed_in_a_long_simulate_loses_and_doubles_no_event(monkeypatch):
    def script():
        start(processes=2, checkpoint_every=20)
        neurons, recorder = nest.Create("iaf_psc_exp", 300, {"I_e": 900.0}), nest.Create("spike_recorder")
        meter = nest.Create("voltmeter", params={"interval": 0.1})
        nest.Connect(neurons, recorder)
        nest.Connect(meter, neurons)
        nest.Simulate(400)
        return recorder.events, meter.events, nest.local_spike_counter, neurons.t_spike, neurons.Ca

    expected, receive, sizes = script(), server.Server._receive, []

    def killing(self, stream, size):
        sizes.append(size)
        if len(sizes) in (4, 9, 16):
            os.kill(ranks()[len(sizes) % 2], signal.SIGKILL)
        return receive(self, stream, size)

    monkeypatch.setattr(server.Server, "_receive", killing)
    np.testing.assert_equal(script(), expected)
    assert len(sizes) > 16


def test_changes_and_readings_start_no_further_program_and_save_nothing(tmp_path):
    neuron, _ = driven_neuron(tmp_path, checkpoint_every=10_000)
    current = nest.Create("dc_generator")
    nest.Connect(current, neuron)
    nest.Connect(neuron, neuron, syn_spec=LEARNING)
    nest.Simulate(2)
    first = ranks()
    for call_number in range(50):
        current.amplitude = neuron.V_m + nest.GetConnections(neuron, neuron).weight
        neuron.set(V_m=-60.0, I_e=400.0 + call_number)
        nest.SetDefaults(LEARNING, {"lambda": 0.001 * call_number})
        nest.Simulate(2)
    assert ranks() == first
    assert not list(tmp_path.glob("*/checkpoints/step*"))


def test_a_recorders_short_delay_does_not_shorten_every_exchange(tmp_path):
    neuron, _ = driven_neuron(tmp_path, checkpoint_every=1)
    nest.Connect(neuron, neuron, syn_spec={"synapse_model": LEARNING, "delay": 1.5})
    nest.Simulate(50.5)
    run = spikemux.Run(tmp_path / "run-1")
    while run.status().last_saved_step < 480:
        continue
    assert run.status().last_saved_step == 480  # Three slices make two exchanges.
    os.kill(ranks()[0], signal.SIGKILL)
    nest.Simulate(50)
    nest.ResetKernel()
    assert_equals_reference(run.folder)


def test_the_program_outlives_the_thread_that_started_it():
    _, recorder = driven_neuron()
    thread = Thread(target=nest.Simulate, args=[50])
    thread.start()
    thread.join()
    first = ranks()
    nest.Simulate(50)
    assert (ranks(), recorder.n_events) == (first, 8)


def test_threads_that_read_at_once_get_their_own_values():
    start()
    neurons = nest.Create("iaf_psc_exp", 300, {"I_e": np.arange(300.0)})
    nest.Simulate(10)
    with ThreadPoolExecutor(4) as pool:
        assert tuple(pool.map(lambda neuron: neuron.V_m, neurons)) == neurons.V_m


def test_a_script_may_end_while_a_daemon_thread_simulates(tmp_path):
    text = """
import threading, nest, spikemux
nest.Create("iaf_psc_exp")
nest.Simulate(1)
threading.Thread(target=nest.Simulate, args=[1e8], daemon=True).start()
while spikemux.Run("kept/run-1").status().done_step <= 10:
    pass
"""
    result = run_text(text, "--threads", "1", "--out", "kept", folder=tmp_path)
    assert result.returncode == 0, result.stderr
    assert spikemux.Run(tmp_path / "kept/run-1").status().state == "stopped"


def test_a_script_may_rest_for_longer_than_the_ranks_wait():
    _, recorder = driven_neuron(processes=2, progress_timeout=2)
    nest.Simulate(50)
    time.sleep(3)
    nest.Simulate(50)
    assert recorder.n_events == 8


def test_a_refused_change_names_its_line_and_costs_nothing():
    neuron, recorder = driven_neuron()
    nest.Simulate(50)
    first = ranks()
    neuron.V_reset = np.nan
    with pytest.raises(spikemux.errors.UnsupportedError, match=r"test_nest_live.py:\d+: V_reset"):
        nest.Simulate(50)
    neuron.V_reset = -70.0
    nest.Simulate(50)
    assert (ranks(), recorder.n_events) == (first, 8)


@pytest.mark.parametrize(
    ("model", "key", "bad"), [("iaf_psc_exp", "V_reset", np.nan), ("poisson_generator", "rate", 1e11)]
)
def test_a_refused_value_of_one_node_among_many_names_its_line(model, key, bad):
    neuron, recorder = driven_neuron()
    nodes = nest.Create(model, 9)
    nest.Connect(nodes, neuron)
    nodes[3].set({key: (good := nodes[3].get(key))})
    nest.Simulate(50)
    first = ranks()
    nodes[3].set({key: bad})
    with pytest.raises(spikemux.errors.UnsupportedError, match=rf"test_nest_live.py:\d+: {key}"):
        nest.Simulate(50)
    nodes[3].set({key: good})
    nest.Simulate(50)
    assert (ranks(), recorder.n_events) == (first, 8)


def test_a_change_of_few_neurons_or_many_rates_is_brief_and_reaches_a_branch(tmp_path):
    start(tmp_path, processes=2)
    neurons, generators = nest.Create("iaf_psc_exp", 3000), nest.Create("poisson_generator", 100)
    nest.Connect(generators, neurons[:100], "one_to_one", {"weight": 500.0})
    nest.Connect(neurons[0], neurons[1])
    nest.Connect(neurons, recorder := nest.Create("spike_recorder"))
    sizes = []
    for turn in range(4):
        generators.rate = np.arange(100.0) * 10 + turn
        neurons[2000 + turn].set(V_m=-50.0, I_e=600.0)
        assert neurons[2000 + turn : 2002 + turn].V_m == (-50, -70)
        nest.GetConnections(neurons[0], neurons[1]).weight = 1.0 + turn // 3
        nest.Simulate(10)
        assert recorder.events["times"][recorder.events["senders"] == 2001 + turn][0] == turn * 10 + 0.1
        sizes.append((tmp_path / "run-1/model/changes.log").stat().st_size)
    assert max(np.diff(sizes)) < 7000
    nest.ResetKernel()
    branch = spikemux.branch(tmp_path / "run-1", tmp_path / "branch", duration=90, progress=False)
    assert spikemux.compare(branch, spikemux.resume(tmp_path / "run-1", duration=90, progress=False))
    assert_equals_reference(tmp_path / "run-1", "--duration", "90")


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGINT])
def test_a_signal_handler_runs_after_the_call_as_in_nest(number, monkeypatch):
    neuron, recorder = driven_neuron()
    seen, receive = [], server.Server._receive

    def signalling(*arguments):
        monkeypatch.undo()
        signal.raise_signal(number)
        return receive(*arguments)

    def handler(*_):
        seen.append((nest.biological_time, neuron.V_m, recorder.n_events))
        recorder.n_events = 0

    with handling(number, handler):
        for act in (lambda: nest.Simulate(100), lambda: neuron.V_m):
            monkeypatch.setattr(server.Server, "_receive", signalling)
            act()
    assert seen == [(100, neuron.V_m, 8), (100, neuron.V_m, 0)]


def test_setting_all_neurons_overrules_an_earlier_set_of_one():
    start()
    neurons = nest.Create("iaf_psc_exp", 3)
    for some, potential in ((neurons[1], -60.0), (neurons, -70.0)):
        nest.Simulate(1)
        some.V_m = potential
    nest.Simulate(1)
    assert neurons.V_m == (-70, -70, -70)


def test_a_recorder_of_one_neuron_may_get_all_others():
    start()
    neurons, recorder = nest.Create("iaf_psc_exp", 3, {"I_e": 600.0}), nest.Create("spike_recorder")
    for some in (neurons[0], neurons[1:]):
        nest.Connect(some, recorder)
        nest.Simulate(50)
    assert np.bincount(recorder.events["senders"]).tolist() == [0, 8, 4, 4]


def test_a_second_ctrl_c_does_not_wait_for_the_call(monkeypatch):
    driven_neuron()
    monkeypatch.setattr(
        server.Server, "_receive", lambda *_: list(map(signal.raise_signal, [signal.SIGINT] * 2))
    )
    with handling(signal.SIGINT, lambda *_: None), pytest.raises(KeyboardInterrupt):
        nest.Simulate(1e8)
    assert nest.biological_time == 0


@pytest.mark.parametrize(("bound", "weight"), [(-50.0, 0.0), (-50.0, 5.0), (50.0, -5.0)])
def test_a_learned_weight_needs_the_sign_of_its_own_wmax(bound, weight):
    neuron, _ = driven_neuron()
    nest.Connect(
        neuron, neuron, syn_spec={"synapse_model": "stdp_synapse", "Wmax": bound, "weight": bound / 5}
    )
    nest.Simulate(50)
    with pytest.raises(nest.NESTError, match="must have the same sign"):
        nest.GetConnections(neuron, neuron).weight = weight


@pytest.mark.parametrize("rate, calls, failure_ms", [(1e30, 12, 24.9), (1e60, 11, 22.8)])
def test_a_failure_comes_at_its_simulate_and_leaves_the_state_before_it(rate, calls, failure_ms):
    neuron, _ = driven_neuron()
    nest.CopyModel(LEARNING, "runaway", {"lambda": rate, "mu": 2.0, "alpha": 0.0})
    nest.Connect(neuron, neuron, syn_spec={"synapse_model": "runaway", "weight": 1.0})
    for _ in range(calls):
        nest.Simulate(2)
    potential = neuron.V_m
    with pytest.raises(spikemux.InputError, match=f"at {failure_ms} ms"):
        nest.Simulate(2)
    assert (nest.biological_time, neuron.V_m) == (2 * calls, potential)


@pytest.mark.usefixtures("ctrl_c_raises")
@pytest.mark.parametrize("keeps", [False, True])
def test_a_ctrl_c_ends_the_program_at_once(keeps, tmp_path, monkeypatch):
    driven_neuron(tmp_path if keeps else None)
    nest.Simulate(5)
    [rank] = ranks()

    def interrupt(*_):
        monkeypatch.undo()
        signal.raise_signal(signal.SIGINT)

    monkeypatch.setattr(server.Server, "_receive", interrupt)
    with pytest.raises(KeyboardInterrupt):
        nest.Simulate(1e8)
    with suppress(FileNotFoundError, ProcessLookupError):
        assert Path(f"/proc/{rank}/cmdline").read_bytes() == b""


def test_a_script_goes_on_after_its_whole_program_was_killed():
    _, recorder = driven_neuron()
    nest.Simulate(50)
    os.killpg(group(), signal.SIGKILL)
    nest.Simulate(50)
    assert recorder.n_events == 8


@pytest.mark.parametrize(
    "first", ["neuron.V_m", "nest.GetConnections(neuron, neuron).weight", "neuron.set(I_e=0.0)"]
)
def test_without_checkpoints_a_script_may_still_read_and_change(first):
    def script(**run_options):
        neuron, recorder = driven_neuron(**run_options)
        nest.Connect(neuron, neuron, syn_spec=LEARNING)
        nest.Simulate(40)
        read = eval(first, {"nest": nest, "neuron": neuron})
        nest.Simulate(40)
        return read, neuron.V_m, recorder.events["times"].tolist()

    assert script(checkpoint_every="never") == script()


def test_some_learned_weights_are_read_and_set_without_a_list_of_all(monkeypatch):
    start(processes=2, threads=2)
    neurons = nest.Create("iaf_psc_exp", 60, {"I_e": nest.random.uniform(400, 800)})
    delay = nest.random.uniform(1, 3)
    nest.Connect(
        neurons,
        neurons,
        {"rule": "fixed_indegree", "indegree": 40},
        {"synapse_model": LEARNING, "delay": delay},
    )
    nest.Simulate(100)
    with monkeypatch.context() as patch:
        patch.setattr(listing, "MOST_LISTED", 100)
        inputs, outputs = nest.GetConnections(target=neurons[7]), nest.GetConnections(neurons[3:5])
        inputs.weight = normalised = (np.divide(inputs.weight, sum(inputs.weight)) * 9e9).tolist()
        some = outputs.get(["source", "target", "weight", "delay"])
    every = nest.GetConnections()
    columns = {key: np.array(values) for key, values in every.get(list(some)).items()}
    assert columns["weight"][columns["target"] == 8].tolist() == normalised
    first, end = columns["source"].searchsorted([4, 6]).tolist()
    assert {key: values[first:end].tolist() for key, values in columns.items()} == some
    assert every[first:end] == outputs != every[first + 1 : end + 1]
    assert len(set(some["weight"])) > 20
    nest.Simulate(50)  # The sums have room for such weights.
    with pytest.raises(spikemux.errors.UnsupportedError, match="negative"):
        inputs.weight = -1.0


@pytest.fixture
def kept(tmp_path):
    """A run whose second half records more, and the script's own results."""
    start(tmp_path)
    neurons, recorder = nest.Create("iaf_psc_exp", 3, {"I_e": 600.0}), nest.Create("spike_recorder")
    nest.Connect([1, 2], [2, 3], "one_to_one", {"weight": [10.0, 20.0]})
    nest.Connect(neurons, neurons, syn_spec=LEARNING)
    nest.Connect(neurons[0], recorder)
    nest.Simulate(50)
    meter = nest.Create("voltmeter")
    nest.Connect(meter, neurons[2])
    nest.Connect(neurons[1:], recorder)
    neurons.I_e = 700.0
    fixed = nest.GetConnections(neurons, neurons, "static_synapse")
    fixed.weight = np.multiply(fixed.weight, 3)
    nest.Simulate(50.5)
    results = recorder.events, meter.events
    nest.ResetKernel()
    return spikemux.Run(tmp_path / "run-1"), *results


def test_a_kept_run_exports_what_the_script_saw(kept):
    run, spikes, samples = kept
    assert sorted(zip(run.spikes().ids, run.spikes().steps, strict=True)) == sorted(
        zip(spikes["senders"], np.rint(spikes["times"] * 10), strict=True)
    )
    assert run.traces("voltmeter_1")["V_m"].tolist() == samples["V_m"].tolist() != []
    assert run.weights("static_synapse")["weight"].tolist() == [30, 60]
    assert len(set(run.weights(LEARNING)["weight"]) - {1}) > 1
    assert json.loads((run.folder / "run.json").read_text())["needs"] == ["changes"]
    assert "reference --changes" in attempt("verify", run.folder).stderr
    assert f"but {run.folder} does" in attempt("stats", run.folder.parent).stderr


def test_a_branch_of_a_kept_run_has_its_last_model(kept, tmp_path):
    branch = spikemux.branch(kept[0], tmp_path / "branch", duration=200, progress=False)
    assert spikemux.compare(branch, spikemux.resume(kept[0], duration=200, progress=False))
    for run in (branch, kept[0]):
        call("spikes", run.folder, "--format", "binary", "--output", tmp_path / "spikes")
        assert b'"recorded_earlier":[{"last_step":500,"recorded":[1]}]' in (tmp_path / "spikes").read_bytes()


def test_a_damaged_log_is_mended_from_its_spare_or_refused(kept):
    folder = kept[0].folder
    log, spare = folder / "model/changes.log", folder / "model/changes.log.spare"
    whole = log.read_bytes()
    damaged = whole.replace(b"700.0", b"701.0")
    log.write_bytes(damaged)
    spare.write_bytes(damaged)
    for command in (["resume", folder, "--duration", "200"], ["spikes", folder]):
        result = attempt(*command)
        assert result.returncode == 2
        assert "changes before step 1005 are not known" in result.stderr
    assert log.read_bytes() == damaged != whole
    spare.write_bytes(whole)
    spikemux.resume(folder, duration=200, progress=False)
    assert_equals_reference(folder, "--duration", "200")


def test_a_run_without_checkpoints_is_computed_again_from_its_log(kept):
    shutil.rmtree(kept[0].folder / "checkpoints")
    spikemux.resume(kept[0], duration=200, progress=False)
    assert_equals_reference(kept[0].folder, "--duration", "200")


def test_a_killed_run_resumes_up_to_the_scripts_last_simulate(tmp_path):
    neuron, recorder = driven_neuron(tmp_path, checkpoint_every=30)
    for current in range(500, 900, 50):
        neuron.I_e = float(current)
        nest.Simulate(12.3)
    os.killpg(group(), signal.SIGKILL)
    times = recorder.events["times"]
    wait_until(lambda: spikemux.Run(tmp_path / "run-1").status().state == "failed")
    run = spikemux.Run(shutil.copytree(tmp_path / "run-1", tmp_path / "killed"))
    nest.ResetKernel()
    assert spikemux.Run(tmp_path / "run-1").status().state == "finished"
    assert "at least 98.4" in attempt("resume", run.folder, "--duration", "95").stderr
    spikemux.resume(run, progress=False)
    assert run.spikes().steps.tolist() == np.rint(times * 10).tolist()
    assert_equals_reference(run.folder)


@pytest.mark.parametrize("end, state", [("nest.Simulate(1e8)", "stopped"), ("input()", "finished")])
def test_the_run_of_a_killed_script_saves_and_ends(end, state, tmp_path):
    (tmp_path / "script.py").write_text(
        f"import nest\nnest.Create('iaf_psc_exp')\nnest.Simulate(5)\nprint(flush=True)\n{end}"
    )
    command = [sys.executable, "-m", "spikemux.nest", "--threads", "1", "--out", "kept", "script.py"]
    run = spikemux.Run(tmp_path / "kept/run-1")
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment(), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as script:
        script.stdout.readline()
        while state == "stopped" and run.status().done_step <= 50 and script.poll() is None:
            continue
        script.kill()
        script.stdout.read()  # It stays open for as long as the program lives.
    assert run.status().state == state


def test_only_a_script_can_start_serve(tmp_path):
    result = attempt("serve", "model.toml", "--out", tmp_path / "run", "--slice", "1")
    assert (result.returncode, list(tmp_path.iterdir())) == (2, [])
    assert "python -m spikemux.nest" in result.stderr
