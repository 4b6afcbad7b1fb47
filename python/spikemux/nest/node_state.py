"""The state that NEST's statuses report of neurons, beyond the variables that a script can set."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.nodes import UNSEEN_STATE
from .kernel import Kernel
from .last_spikes import TAU_CA_MS
from .neurons import Neurons

CALCIUM_KEYS = frozenset({"Ca", "beta_Ca", "tau_Ca"})
# With learning, these tell how far NEST has worked through its table of the neuron's spikes.
ARCHIVE = {"post_trace": 0.0, "archiver_length": 0}
NEURON_STATE = ("t_spike", "Ca", UNSEEN_STATE)


def is_unknown(kernel: Kernel, key: str) -> bool:
    """For all neurons alike, since a status of several cannot lack a key for only some."""
    if kernel.settings.step == 0:
        return False
    if key in ARCHIVE:
        return kernel.learns
    if key == "Ca" and not (kernel.follows_calcium and all(map(_has_usual_tau, kernel.nodes.populations))):
        return True
    return key in NEURON_STATE and kernel.writer is not None


def _has_usual_tau(population: Neurons) -> bool:
    return bool(np.all(population.values["tau_Ca"] == TAU_CA_MS))


def neuron_state(kernel: Kernel, population: Neurons, offsets: NDArray[Any], key: str) -> list[Any]:
    """After a Simulate."""
    if key == UNSEEN_STATE:
        return _after_spike_currents(kernel, population, offsets)
    last, neurons = kernel.last_spikes(), offsets + (population.first_id - 1)
    last.make_room(kernel.nodes.neurons)
    settings = kernel.settings
    if key == "t_spike":
        steps = last.steps[neurons].astype(int)
        return list(np.where(steps > 0, settings.nest_ms(steps), -1.0).tolist())
    first, beta = (np.array(population.get(offsets, each, settings)) for each in ("Ca", "beta_Ca"))
    return list((first * last.decay(settings.step) + beta * last.calcium(neurons, settings.step)).tolist())


def _after_spike_currents(kernel: Kernel, population: Neurons, offsets: NDArray[Any]) -> list[Any]:
    """The program starts them at 0. Other values can be given only to a neuron that never changes them."""
    given = population.get(offsets, UNSEEN_STATE, kernel.settings)
    for entry in range(max(map(len, given))):
        changes = kernel.term(population, "ASCurrents_sum", entry + 1, offsets)
        for own, change in zip(given, changes, strict=True):
            own[entry : entry + 1] += change
    return given
