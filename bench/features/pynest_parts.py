"""What the actions of pynest_user.py share."""

from collections.abc import Callable
from typing import Any

import nest
import numpy as np
from harness import Stopwatch

FIRING_ONCE = {"V_m": -50.0}
COUNTING = {"E_L": 0.0, "V_m": 0.0, "V_th": 1e9, "tau_m": 1e9}  # The potential is the sum of all input.


def counters(size: int) -> Any:
    return nest.Create("iaf_psc_delta", size, COUNTING)


def driven_neurons(count: int) -> Any:
    """All of them fire within 30 ms."""
    return nest.Create("iaf_psc_exp", count, {"I_e": np.linspace(400, 500, count)})


def recorder_of(neurons: Any, **params: object) -> Any:
    recorder = nest.Create("spike_recorder", params=params)
    nest.Connect(neurons, recorder)
    return recorder


def relayed(size: int, connect: Callable[[Any, Any], object], synapses: int) -> Any:
    """Times the connecting and simulating of neurons that fire once. Returns their targets' input counts."""
    watch = Stopwatch()
    sources = nest.Create("iaf_psc_delta", size, FIRING_ONCE)
    targets = counters(size)
    connect(sources, targets)
    nest.Simulate(5)
    watch.report(synapses)
    return np.rint(targets.V_m)
