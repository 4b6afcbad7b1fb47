"""Seeded scripts give one result, however their Simulates are cut, interrupted or looked at."""

import os
import random

import numpy as np
import pytest
import spikemux.nest as nest
from detours import CHANGES, network
from interruptions import (
    ctrl_c_raises,  # noqa: F401
    simulate_interrupted,
)
from spikemux.nest import kernel
from spikemux.nest.options import Options

SEEDS = range(int(os.environ.get("SPIKEMUX_SCRIPT_SEEDS", 2)))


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
