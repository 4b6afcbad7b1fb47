"""A kept run has all changes of a script that a signal has ended, each of them once."""

import itertools
import multiprocessing
import os
import random
import signal

import pytest
import spikemux
import spikemux.nest as nest
from random_scripts import Script
from spikemux.nest import kernel, live
from spikemux.nest.server import Server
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
    "for i in range(100): neurons[i % 2].set(I_e=float(i), V_m=-60.0 - i)",
    "for i in range(100): neurons[i % 2].set(I_e=nest.random.uniform(), V_m=nest.random.normal(-60))",
    "for i in range(100): noise.rate = 1.0 + i; neurons.set([{'I_e': 1.0}, {'I_e': float(i)}])",
]


@pytest.mark.parametrize("loop", LOOPS)
def test_a_longer_loop_of_sets_works_out_no_more_edits(loop, tmp_path, monkeypatch):
    def edits_in(turns):
        start(tmp_path / turns)
        edits.clear()
        simulate_and_change(loop.replace("100", turns))
        return len(edits)

    edits, real = [], live.edit_between
    monkeypatch.setattr(live, "edit_between", lambda *given, **keys: edits.append(1) or real(*given, **keys))
    assert 0 < edits_in("100") == edits_in("1000")


@pytest.mark.parametrize("end", [die, cancel_the_job, die_once_the_changes_are_sent])
@pytest.mark.parametrize("loop", [*LOOPS, "\n".join([LOOPS[0], CHANGES[0], LOOPS[2]])])
def test_a_kill_right_after_a_loop_of_sets_loses_none(loop, end, tmp_path):
    assert_log_as_after_a_plain_end(loop, end, tmp_path)


@pytest.mark.parametrize("later", ["", "neurons.I_e = 3.0"], ids=["last", "followed"])
def test_a_killed_understudy_loses_no_set_unnoticed(later, tmp_path, monkeypatch):
    def script():
        simulate_and_change(f"{LOOPS[0]}\nnest.kill_understudy()\n{later}")

    def kill_understudy():
        [understudy] = kernel.current()._live._parting_edit._understudies.values()
        assert understudy.tell(die) and understudy._socket.recv(1) == b""

    monkeypatch.setitem(vars(nest), "kill_understudy", kill_understudy)
    run = run_killed(lambda: (script(), die()), tmp_path / "killed")
    start(tmp_path / "plain")
    script()
    nest.ResetKernel()
    outcome = spikemux.Run(run).status().state, log_in(tmp_path / "killed") == log_in(tmp_path / "plain")
    assert outcome == (("finished", True) if later else ("failed", False))
