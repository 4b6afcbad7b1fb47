"""A kept run has all changes of a script that a signal has ended, each of them once."""

import errno
import itertools
import multiprocessing
import os
import random
import signal
from contextlib import contextmanager

import pytest
import spikemux
import spikemux.nest as nest
from known_bugs import demand, open_bug
from random_scripts import Script
from spikemux.nest import kernel, live, parting_edit
from spikemux.nest.server import Server
from spikemux.program import attempt, call
from test_nest_failed_calls import interrupted
from test_nest_history import kept_run
from test_nest_interrupts import ctrl_c_raises  # noqa: F401
from test_nest_live import SEEDS, group, no_program_is_left, start  # noqa: F401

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
    "for i in range(33): neurons[i % 2].set(I_e=float(i), V_m=-60.0 - i)",
    "for i in range(33): neurons[i % 2].set(I_e=nest.random.uniform(), V_m=nest.random.normal(-60))",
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
    for neuron in neurons:
        neuron.I_e = 0.0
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
    assert_stays_silent(tmp_path / "run-2")


@open_bug(851, "weights does not say that the run lacks the script's last weights")
def test_weights_tells_of_lost_last_changes(tmp_path):
    def script():
        nest.Connect(neurons := nest.Create("iaf_psc_exp", 101), neurons, "one_to_one")
        nest.Simulate(10)
        for synapse in nest.GetConnections():
            synapse.weight = 0.0
        die()

    done = attempt("weights", run_killed(script, tmp_path), "--synapse-type", "static_synapse")
    demand("1,1,1,1" not in done.stdout or "lacks changes" in done.stderr, done.stderr)


@open_bug(852, "calls that leave the model as it is mark the run as lacking changes")
def test_a_loop_that_clears_recorders_lacks_nothing(tmp_path):
    def script():
        recorders = nest.Create("spike_recorder", 101)
        nest.Connect(nest.Create("iaf_psc_exp"), recorders)
        nest.Simulate(10)
        for recorder in recorders:
            recorder.n_events = 0
        die()

    done = attempt("resume", run_killed(script, tmp_path), "--duration", "100")
    demand("lacks changes" not in done.stderr, done.stderr)
    assert done.returncode == 0
