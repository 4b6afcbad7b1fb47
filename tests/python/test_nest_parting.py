"""A kept run has all changes of a script that a signal has ended, each of them once."""

import errno
import itertools
import multiprocessing
import os
import random
import signal
from contextlib import contextmanager

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from cut_scripts import kept_run
from interruptions import (
    ctrl_c_raises,  # noqa: F401
    interrupted,
)
from live_scripts import (
    SEEDS,
    group,
    no_program_is_left,  # noqa: F401
    start,
)
from random_scripts import Script
from spikemux.nest import kernel, live, parting_edit
from spikemux.nest.messages import ADVANCE
from spikemux.nest.server import Server
from spikemux.program import attempt, call

FORK = multiprocessing.get_context("fork")


def die(*_):
    signal.raise_signal(signal.SIGKILL)


def log_in(out):
    return (max(out.glob("run-*")) / "model/changes.log").read_bytes()


def run_killed(script, out):
    start(out)
    (child := FORK.Process(target=script)).start()
    child.join()
    assert child.exitcode < 0
    kernel.current().options.await_kept_runs()
    return max(out.glob("run-*"))


@pytest.mark.parametrize("seed", SEEDS[:6])
def test_the_run_of_a_killed_script_goes_on_as_the_script_would_have(seed, tmp_path):
    actions, passed = random.Random(seed).randrange(1, 16, 2), itertools.count()

    def script():
        own = Script(nest, seed, noisy=True)
        nest.Connect(own.neurons, own.recorder, syn_spec=own.slow)
        own.play(between=lambda: next(passed) == actions and die())

    run = run_killed(script, tmp_path / "killed")
    longer, time_ms = kept_run(tmp_path / "longer", seed, actions, 40)
    options = {"duration": round(time_ms + 40, 1), "threads": 1, "progress": False}
    assert spikemux.compare(spikemux.resume(run, **options), longer)


CHANGES = [
    "nest.GetConnections(neurons, neurons).weight = 5.0",
    "neurons[0].V_m = -60.0; neurons.I_e = 1.0",
    "noise.rate = 5.0; noise.rate = 6.0",
    "nest.rng_seed = 7",
    "nest.Connect(nest.Create('dc_generator'), neurons)",
    "nest.SetDefaults('stdp_synapse_hom', {'tau_plus': 50.0})",
]


def simulate_and_change(change):
    neurons, noise = nest.Create("iaf_psc_exp", 2), nest.Create("poisson_generator", params={"rate": 10.0})
    nest.Connect(noise, neurons)
    for model in ("static_synapse", "stdp_synapse_hom"):
        nest.Connect(neurons, neurons, syn_spec=model)
    nest.Simulate(10)
    exec(change, {"nest": nest, "neurons": neurons, "noise": noise})


def assert_log_as_after_a_plain_end(change, end, folder):
    run_killed(lambda: (simulate_and_change(change), end()), folder / "killed")
    for name, each in (("unchanged", ""), ("plain", change)):
        start(folder / name)
        simulate_and_change(each)
        nest.ResetKernel()
    assert log_in(folder / "killed") == log_in(folder / "plain") != log_in(folder / "unchanged")


@pytest.mark.parametrize("change", CHANGES)
def test_a_kill_right_after_a_change_does_not_lose_it(change, tmp_path):
    assert_log_as_after_a_plain_end(change, die, tmp_path)


def cancel_the_job():
    os.killpg(group(), signal.SIGTERM)
    signal.raise_signal(signal.SIGTERM)


def die_once_the_changes_are_sent():
    Server.finish = die
    nest.ResetKernel()


@pytest.mark.parametrize("end", [cancel_the_job, die_once_the_changes_are_sent])
def test_the_last_changes_are_logged_once(end, tmp_path):
    assert_log_as_after_a_plain_end("; ".join(CHANGES[:-1]), end, tmp_path)


@pytest.mark.parametrize("end", [die, lambda: (nest.ResetKernel(), die())], ids=["killed", "ended"])
def test_a_change_after_an_undone_simulate_is_kept(end, tmp_path):
    def script(fails):
        neurons = nest.Create("iaf_psc_exp", 2)
        nest.Simulate(10)
        if fails:
            with interrupted():
                nest.Simulate(50)
        neurons.I_e = 5.0

    run_killed(lambda: (script(fails=True), end()), tmp_path / "undone")
    run_killed(lambda: (script(fails=False), end()), tmp_path / "plain")
    assert log_in(tmp_path / "undone") == log_in(tmp_path / "plain")


LOOPS = [
    "for i in range(33): neurons.set(I_e=[float(i), 1.0], V_m=-60.0 - i)",
    "for i in range(33): neurons.set(I_e=nest.random.uniform(), V_m=nest.random.normal(-60))",
    "for i in range(33): noise.rate = 1.0 + i; neurons.set([{'I_e': 1.0}, {'I_e': float(i)}])",
]


@pytest.mark.parametrize("loop", LOOPS)
def test_a_longer_loop_of_sets_works_out_no_more_edits(loop, tmp_path, monkeypatch):
    def edits_in(turns):
        start(tmp_path / turns)
        edits.clear()
        simulate_and_change(loop.replace("33", turns))
        return len(edits)

    edits, real = [], live.edit_between
    monkeypatch.setattr(live, "edit_between", lambda *given, **keys: edits.append(1) or real(*given, **keys))
    assert 0 < edits_in("200") == edits_in("1000")


@pytest.mark.parametrize("end", [die, cancel_the_job, die_once_the_changes_are_sent])
@pytest.mark.parametrize("loop", [*LOOPS, "\n".join([LOOPS[0], CHANGES[0], LOOPS[2]])])
def test_a_kill_right_after_a_loop_of_sets_loses_none(loop, end, tmp_path):
    assert_log_as_after_a_plain_end(loop, end, tmp_path)


SETS_OF_SOME = [
    "neurons[i % 5].set(I_e=float(i), V_m=-60.0 - i % 9)",
    "neurons[i % 2].set(I_e=nest.random.uniform(), V_m=nest.random.normal(-60))",
    "neurons[1:3].set(E_L=[-70.0 + i % 3, -69.0], tau_m=5.0 + i)",
    "neurons[0].V_m = -70.0",  # Its initial value.
    "neurons[i % 3].C_m = 100.0 + i; i == 50 and neurons.set(C_m=200.0, V_m=-61.0)",
    "neurons[4].I_e = 9.0 * i; i == 50 and noise.set(rate=900.0); neurons[i % 2].V_th = -69.9 + i / 50",
    "drawn[i].I_e = 300.0",
]


def record_after(calls, end, out):
    """Up to 30 ms after the script's end, with all potentials."""

    def script():
        neurons = nest.Create("iaf_psc_exp", 6, {"I_e": 100.0, "tau_m": np.arange(8.0, 14.0)})
        drawn = nest.Create(
            "iaf_psc_exp", 20_001 if "drawn" in calls else 200, {"I_e": nest.random.uniform(0, 50)}
        )
        nest.Connect(noise := nest.Create("poisson_generator", params={"rate": 500.0}), neurons)
        nest.Connect(nest.Create("voltmeter"), neurons + drawn[:200])
        nest.Simulate(10)
        exec(calls, {"nest": nest, "neurons": neurons, "drawn": drawn, "noise": noise})
        end()

    return spikemux.resume(run_killed(script, out), duration=40, threads=1, progress=False)


@pytest.mark.parametrize("call", SETS_OF_SOME)
def test_a_kill_loses_no_set_of_some_neurons_in_a_loop_of_any_length(call, tmp_path):
    loop = f"for i in range(150): {call}"
    plain = record_after(loop, lambda: (nest.ResetKernel(), die()), tmp_path / "plain")
    assert not spikemux.compare(plain, record_after(f"# {call}", die, tmp_path / "unchanged"))
    for end in (die, kill_the_job, die_once_the_edit_is_sent):
        assert spikemux.compare(plain, record_after(loop, end, tmp_path / end.__name__))


def die_once_the_edit_is_sent():
    real = Server.ask
    Server.ask = lambda self, request: die() if request.verb == ADVANCE else real(self, request)
    nest.Simulate(1)


def test_sets_of_some_neurons_work_out_no_edit(tmp_path, monkeypatch):
    start(tmp_path)
    simulate_and_change("")
    with monkeypatch.context() as patch:
        patch.setattr(live, "edit_between", lambda *_, **__: pytest.fail("it did"))
        nest.NodeCollection([1]).set(I_e=5.0, V_m=-60.0)


@pytest.mark.parametrize("cut", [lambda text: text[:-2], lambda text: text.replace("[3.0]", "[8.0]")])
def test_a_damaged_set_of_some_neurons_is_not_taken_in(cut, tmp_path):
    def script():
        for at, neuron in enumerate(silence_neurons(5)):
            neuron.I_e = float(at)
        kill_the_job()

    file = (run := run_killed(script, tmp_path)) / "unsent-changes-100"
    file.write_text(cut(file.read_text()))
    assert_says_that_it_lacks_changes(run)


def test_generators_can_be_created_in_a_loop(tmp_path):
    loop = "for each in [nest.Create('dc_generator', params={'amplitude': 1.0 + i}) for i in range(40)]:"
    assert_log_as_after_a_plain_end(f"{loop} nest.Connect(each, neurons)", die, tmp_path)


def test_a_loop_of_sets_does_not_fork_the_script(tmp_path, monkeypatch):
    start(tmp_path)
    monkeypatch.setattr(os, "fork", lambda: pytest.fail("it forked"))
    simulate_and_change(LOOPS[0].replace("33", "200"))


def silence_neurons(count):
    neurons = nest.Create("iaf_psc_exp", count, {"I_e": 500.0})
    nest.Connect(neurons, nest.Create("spike_recorder"))
    nest.Simulate(10)
    for left in range(count)[::-1]:  # Each of these needs the whole edit.
        neurons.I_e = [500.0] * left + [0.0] * (count - left)
    return neurons


def kill_the_job():
    os.killpg(group(), signal.SIGKILL)
    die()


def assert_stays_silent(run):
    call("branch", run, "--out", run.with_name("branch"), "--duration", "100")
    call("resume", run, "--duration", "100")
    for each in (run, run.with_name("branch")):
        assert len(spikemux.Run(each).spikes().steps) == 0


def assert_says_that_it_lacks_changes(run):
    call("resume", run)  # Up to the script's clock, nothing is missing.
    for command in (["branch", run, "--out", run.with_name("branch")], ["resume", run]):
        done = attempt(*command, "--duration", "100")
        assert done.returncode == 2 and "lacks changes" in done.stderr
        assert str(run / "unsent-changes-100") in done.stderr
    with pytest.warns(UserWarning, match="lacks changes"):
        assert len(spikemux.Run(run).spikes().steps) == 0
    (run / "unsent-changes-100").unlink()
    call("resume", run, "--duration", "100")
    assert len(spikemux.Run(run).spikes().steps) > 0


def test_a_kill_of_the_whole_job_loses_no_change(tmp_path):
    run = run_killed(lambda: (silence_neurons(3), kill_the_job()), tmp_path)
    call("resume", run)
    assert_stays_silent(run)


@pytest.mark.parametrize("end", [die, cancel_the_job, kill_the_job])
def test_a_run_that_is_killed_after_a_long_loop_says_that_it_lacks_changes(end, tmp_path):
    assert_says_that_it_lacks_changes(run_killed(lambda: (silence_neurons(101), end()), tmp_path))


@pytest.mark.parametrize("send", [nest.ResetKernel, lambda: nest.Simulate(1), die_once_the_changes_are_sent])
def test_a_long_loop_is_kept_once_it_is_sent(send, tmp_path):
    assert_stays_silent(run_killed(lambda: (silence_neurons(150), send(), die()), tmp_path))


def test_a_run_that_refuses_a_killed_scripts_changes_says_that_it_lacks_them(tmp_path):
    def script():
        nest.Connect(own := nest.Create("iaf_psc_exp"), own, syn_spec="stdp_pl_synapse_hom")
        silence_neurons(3)
        nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": float("inf")})
        die()

    assert_says_that_it_lacks_changes(run_killed(script, tmp_path))


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_change_without_room_on_the_disk_does_not_end_the_script(is_killed, tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    def script():
        monkeypatch.setattr(parting_edit, "open", full, raising=False)
        silence_neurons(3)
        if not is_killed:
            nest.ResetKernel()
        die()

    (assert_says_that_it_lacks_changes if is_killed else assert_stays_silent)(run_killed(script, tmp_path))


def test_a_long_loop_over_learned_weights_lacks_nothing(tmp_path):
    def script():
        nest.Connect(own := nest.Create("iaf_psc_exp"), own, syn_spec="stdp_synapse_hom")
        silence_neurons(3)
        synapse = nest.GetConnections(own, own)
        for nth in range(110):
            synapse.weight = nth / 10
        die()

    assert_stays_silent(run_killed(script, tmp_path))


@contextmanager
def interrupted_while_it_runs():
    def ask(*_):
        raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Server, "ask", ask)
        yield


@pytest.mark.parametrize("undone", [interrupted, interrupted_while_it_runs])
@pytest.mark.parametrize("later_ms", [0, 10])
def test_a_value_can_be_put_back_after_an_undone_simulate(undone, later_ms, tmp_path):
    start(tmp_path)
    neurons = silence_neurons(2)
    nest.Simulate(10)
    neurons.I_e = 500.0
    with undone():
        nest.Simulate(50)
    neurons.I_e = 0.0
    nest.Simulate(later_ms)
    nest.ResetKernel()
    assert_stays_silent(max(tmp_path.glob("run-*")))


def cut_synapses(count):
    neurons = nest.Create("iaf_psc_exp", count)
    for model in ("static_synapse", "stdp_synapse"):
        nest.Connect(neurons, neurons, "one_to_one", model)
    nest.Simulate(10)
    for synapse in nest.GetConnections(synapse_model="static_synapse"):
        synapse.weight = [0.0]  # A number would be stored at once.


@pytest.mark.parametrize("end", [die, kill_the_job])
def test_weights_gives_no_static_weights_that_lost_changes_may_have_replaced(end, tmp_path):
    call("resume", run := run_killed(lambda: (cut_synapses(101), end()), tmp_path))
    static = attempt("weights", run, "--synapse-type", "static_synapse")
    assert (static.returncode, static.stdout) == (2, "") and "lacks changes" in static.stderr
    for reader in (["weights", "--synapse-type", "stdp_synapse"], ["spikes"], ["stats"], ["compare", run]):
        done = attempt(*reader, run)
        assert done.returncode == 0 and "lacks changes" in done.stderr
    (run / "unsent-changes-100").unlink()
    assert set(spikemux.Run(run).weights("static_synapse")["weight"]) == {1}


def test_weights_tells_of_lost_changes_in_a_run_that_has_not_been_resumed(tmp_path):
    def script():
        nest.Connect(neurons := nest.Create("iaf_psc_exp", 101), neurons, "one_to_one")
        nest.Simulate(10)
        for synapse in nest.GetConnections():
            synapse.weight = [0.0]
        die()

    done = attempt("weights", run_killed(script, tmp_path), "--synapse-type", "static_synapse")
    assert (done.returncode, done.stdout) == (2, "") and "lacks changes" in done.stderr


def test_weights_says_that_a_killed_job_has_not_come_to_its_last_changes(tmp_path):
    run = run_killed(lambda: (cut_synapses(3), kill_the_job()), tmp_path)
    assert "has not finished" in attempt("weights", run, "--synapse-type", "static_synapse").stderr
    call("resume", run)
    assert attempt("weights", run, "--synapse-type", "static_synapse").stderr == ""
    assert set(spikemux.Run(run).weights("static_synapse")["weight"]) == {0}


DAMAGES = {
    "digit": lambda text: text.replace("V_m = -70.0", "V_m = -50.0"),
    "end": lambda text: text[: text.index("[order]")],
    "first line": lambda text: text[:10],
}


@pytest.mark.parametrize("damage", DAMAGES.values(), ids=list(DAMAGES))
def test_damaged_last_changes_are_not_taken_in(damage, tmp_path):
    run = run_killed(lambda: (silence_neurons(3), kill_the_job()), tmp_path)
    file = run / "unsent-changes-100"
    file.write_text(damage(file.read_text()))
    assert_says_that_it_lacks_changes(run)


def test_last_changes_without_a_checksum_are_those_of_an_earlier_release(tmp_path):
    run = run_killed(lambda: (silence_neurons(3), kill_the_job()), tmp_path)
    file = run / "unsent-changes-100"
    file.write_text(file.read_text().partition("\n")[2])
    call("resume", run)
    assert_stays_silent(run)


def test_the_reference_does_not_go_on_without_lost_changes(tmp_path):
    copy = run_killed(lambda: (silence_neurons(101), die()), tmp_path) / "model"
    command = ["reference", copy / "model.toml", "--changes", copy / "changes.log", "--out", tmp_path / "ref"]
    done = attempt(*command, "--duration", "100")
    assert done.returncode == 2 and "lacks changes" in done.stderr
    call(*command)


IDLE_CALLS = [
    "recorder.n_events = 0",
    "recorder.set(start=float(i), stop=500.0)",
    "nest.SetStatus(meter + recorder, [{'n_events': 0}] * 2)",
    "meter.stop = 50.0",
    "neurons[i % 2].set(I_e=0, tau_m=10.0)",
    "noise.rate = 10.0",
    "times.spike_times = [5.0, 20.0]",
    "nest.data_prefix = str(i)",
    "nest.SetDefaults('iaf_psc_exp', {'I_e': float(i)})",
    "nest.SetDefaults('poisson_generator', {'rate': float(i)})",
    "nest.SetDefaults('stdp_synapse_hom', {'tau_plus': 20.0})",
]
SMALL_CHANGES = [
    "neurons.V_m = -70.0",  # Their initial value.
    "neurons.set([{'I_e': 0.0}, {'I_e': 1.0}])",
    "noise[0].rate = 10.0",  # It gets noise of its own.
    "times.spike_times = [5.0, 21.0]",
    "meter.set(n_events=0, origin=1.0)",
    "nest.rng_seed = nest.rng_seed",
    "nest.SetDefaults('stdp_synapse_hom', {'alpha': 2.0})",
]


def simulate_with_devices(then):
    own = {"neurons": (neurons := nest.Create("iaf_psc_exp", 2))}
    own["noise"] = nest.Create("poisson_generator", 2, {"rate": 10.0})
    own["times"] = nest.Create("spike_generator", params={"spike_times": [5.0, 20.0]})
    own["meter"] = nest.Create("voltmeter", params={"stop": 50.0})
    for each in own.values():
        nest.Connect(each, neurons, "one_to_one" if len(each) == 2 else "all_to_all")
    nest.Connect(neurons, neurons, syn_spec="stdp_synapse_hom")
    nest.Connect(neurons, recorder := nest.Create("spike_recorder"))
    nest.Simulate(10)
    exec(then, own | {"nest": nest, "recorder": recorder})


def log_after_a_plain_end(calls, out):
    start(out)
    simulate_with_devices(calls)
    nest.ResetKernel()
    return log_in(out)


def log_after_a_kill(calls, out):
    call("resume", run_killed(lambda: (simulate_with_devices(calls), die()), out), "--duration", "20")
    return log_in(out)


@pytest.mark.parametrize("idle", IDLE_CALLS)
def test_a_long_loop_that_leaves_the_model_alone_lacks_nothing(idle, tmp_path):
    changes, loop = "for i in range(100): neurons.C_m = 100.0 + i\n", f"for i in range(101): {idle}"
    plain = log_after_a_plain_end(changes, tmp_path / "plain")
    assert log_after_a_kill(changes + loop, tmp_path / "killed") == plain
    assert log_after_a_plain_end(loop, tmp_path / "idle") == log_after_a_plain_end("", tmp_path / "none")


def test_a_loop_that_clears_many_recorders_lacks_nothing(tmp_path):
    def script():
        recorders = nest.Create("spike_recorder", 101)
        nest.Connect(nest.Create("iaf_psc_exp"), recorders)
        nest.Simulate(10)
        for recorder in recorders:
            recorder.n_events = 0
        die()

    done = attempt("resume", run_killed(script, tmp_path), "--duration", "100")
    assert done.returncode == 0 and "lacks changes" not in done.stderr


@pytest.mark.parametrize("change", SMALL_CHANGES)
def test_a_small_change_after_a_loop_that_clears_recorders_is_kept(change, tmp_path):
    calls = f"for i in range(101): recorder.n_events = 0\n{change}"
    plain, unchanged = (log_after_a_plain_end(each, tmp_path / str(len(each))) for each in (calls, ""))
    assert log_after_a_kill(calls, tmp_path / "killed") == plain != unchanged
