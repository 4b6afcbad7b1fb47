"""Seeded scripts give one result, however their Simulates are cut, interrupted or looked at."""

import contextlib
import os
import random
import signal

import numpy as np
import pytest
import spikemux.nest as nest
from spikemux.nest import kernel, live
from spikemux.nest.options import Options
from test_nest_interrupts import ctrl_c_raises  # noqa: F401

SEEDS = range(int(os.environ.get("SPIKEMUX_SCRIPT_SEEDS", 2)))
CHANGES = [
    "nest.rng_seed = pick(3, 4)",
    "neurons.V_m = nest.random.uniform(-70, -56)",
    "neurons[pick(0, 3)].set(V_m=-58.0, I_e=pick(300.0, 600.0))",
    "neurons.tau_minus = pick(5.0, 40.0)",
    "spikes[pick(0, 1)].rate = pick(0.0, 900.0, 5000.0)",
    "noise[pick(0, 1)].set(std=pick(0.0, 400.0), dt=pick(0.7, 6.0))",
    "noise.origin = nest.biological_time + pick(0.0, 2.0)",
    "meter.set(start=pick(0.0, 1000.0))",
    "nest.SetDefaults('learning', {'lambda': pick(0.0, 0.2)})",
    "nest.SetDefaults('learning', {'tau_plus': pick(0.1, 5.0, 60.0)})",
    "learning.weight = np.multiply(learning.weight, pick(0.3, 2.0))",
    "fixed.weight = pick(0.0, -15.0, -70.0)",
]


def network():
    neurons = nest.Create("iaf_psc_exp", 6, {"I_e": 450.0, "V_m": nest.random.uniform(-70, -56)})
    spikes = nest.Create("poisson_generator", 2, {"rate": 2000.0})
    noise = nest.Create("noise_generator", 2, {"std": 200.0, "dt": 3.0})
    recorder, meter = nest.Create("spike_recorder"), nest.Create("voltmeter")
    nest.CopyModel("stdp_pl_synapse_hom", "learning")
    nest.Connect(
        neurons,
        neurons,
        {"rule": "fixed_indegree", "indegree": 3},
        {"synapse_model": "learning", "weight": 30.0},
    )
    nest.Connect(neurons[:2], neurons, syn_spec={"weight": -11.0, "delay": 2.0})
    nest.Connect(spikes + noise, neurons, syn_spec={"weight": 2.0})
    nest.Connect(neurons, recorder)
    nest.Connect(meter, neurons)
    learning, fixed = (
        nest.GetConnections(neurons, neurons, model) for model in ("learning", "static_synapse")
    )
    return locals()


def simulate_interrupted(duration, monkeypatch):
    def interrupting(command):
        return lambda *arguments, **keys: (command(*arguments, **keys), signal.raise_signal(signal.SIGINT))

    before = nest.biological_time
    with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
        patch.setattr(live.LiveRun, "advance", interrupting(live.LiveRun.advance))
        nest.Simulate(duration)
    assert nest.biological_time == before
    nest.Simulate(duration)


def result(seed, monkeypatch=None):
    kernel.start(Options(run_options={"threads": 1}))
    script, detours = random.Random(seed), random.Random(-seed)
    names = network() | {"nest": nest, "np": np, "pick": lambda *values: script.choice(values)}
    for _ in range(5):
        steps = script.choice([3, 10, 47, 200])
        if monkeypatch:
            first = detours.randint(1, steps)
            simulate_interrupted(first / 10, monkeypatch)
            eval(detours.choice(["neurons.V_m", "learning.weight", "None"]), names)
            simulate_interrupted((steps - first) / 10, monkeypatch)
        else:
            nest.Simulate(steps / 10)
        for change in script.sample(CHANGES, 3):
            exec(change, names)
    nest.Simulate(20)
    return eval("recorder.events, meter.events, learning.weight, neurons.V_m", names)


@pytest.mark.parametrize("seed", SEEDS)
def test_detours_change_no_result(seed, monkeypatch):
    np.testing.assert_equal(result(seed, monkeypatch), result(seed))
