"""Finds the neurons that would forget spikes which a learning synapse still needs.

In NEST, a neuron keeps its spikes for the longest learning delay that Connect gave it, plus min_delay.
A delay that was set later does not count. No status tells that time, so a forked copy of NEST tries it out.
"""

import ctypes
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..nest_rules.nodes import UNLIMITED, node_rules
from ..nest_rules.synapses import is_learning
from .connections import Connections, in_parts
from .forked import TrialError, in_fork
from .nodes import Nodes
from .refusals import Refusals

FIRING_MV = 100.0  # Above the default threshold of each model.
LEARNING_RATES = ("lambda", "eta", "Aplus", "Aminus", "Aplus_triplet", "Aminus_triplet")
SILENT_SYNAPSE = {"weight": 0.0, "Wmax": 1.0, **dict.fromkeys(LEARNING_RATES, 0.0)}
PLAIN_GENERATOR = {  # For one spike. The user may have changed any of these defaults.
    "origin": 0.0,
    "start": 0.0,
    "stop": UNLIMITED,
    "spike_weights": [1.0],
    "spike_multiplicities": [1],
    "precise_times": False,
}
PARROT = "parrot_neuron"

Steps = NDArray[np.int64]  # By node id.


def check_learning_delays(nest: Any, nodes: Nodes, connections: Connections, refusals: Refusals) -> None:
    """For a network with no other obstacle."""
    longest = np.zeros(nest.network_size + 1, np.int64)
    for kind, parts in connections.edges.items():
        for rows in parts if is_learning(kind.model) else ():
            np.maximum.at(longest, rows[:, 1].astype(int), np.rint(rows[:, 3] / nest.resolution).astype(int))
    longest[longest <= _steps(nest, nest.min_delay)] = 0  # That covers all delays that there ever were.
    for node in np.flatnonzero(longest).tolist():
        if nodes.neurons[node].model == PARROT:  # No weight silences it, so it cannot be tried.
            refusals.add(f"a learning synapse onto a {PARROT}, with a delay above min_delay", node)
            longest[node] = 0
    if not longest.any():
        return
    work = nest.num_connections + nest.network_size * _steps(nest, nest.max_delay)
    try:
        for node in in_fork(lambda: _forgetful(nest, nodes, connections, longest), 60 + work // 10_000):
            refusals.add(
                "a learning delay that was lengthened after Connect, for which NEST forgets spikes"
                " (give the delay to Connect)",
                node,
            )
    except TrialError as error:
        refusals.add(f"learning delays above min_delay, since a copy of NEST could not check them: {error}")


def _steps(nest: Any, time_ms: float) -> int:
    return int(round(time_ms / nest.resolution))


def _forgetful(nest: Any, nodes: Nodes, connections: Connections, longest: Steps) -> list[int]:
    """All neurons fire twice, so that each synapse reads its target's first spike.

    A target then fires at the last step at which it must still keep that one.
    """

    def fire(ids: list[int], step: int) -> Any:
        nest.Simulate((step - 1 - _steps(nest, nest.biological_time)) * nest.resolution)
        (neurons := nest.NodeCollection(ids)).set(V_m=FIRING_MV)
        nest.Simulate(nest.resolution)
        if {_steps(nest, each) for each in np.ravel(neurons.get("t_spike"))} != {step}:
            raise TrialError("a neuron did not fire")
        return neurons

    shortest = _steps(nest, nest.min_delay)
    second = _steps(nest, nest.max_delay) + 3  # Past the first spike's delay and its refractory step.
    if nest.build_info["have_threads"]:  # NEST has told OpenMP their number only for its own thread.
        ctypes.CDLL(sys.modules["nest.nestkernel_api"].__file__).omp_set_num_threads(nest.local_num_threads)
    _silence(nest, nodes, connections)
    if parrots := [node for node, neuron in nodes.neurons.items() if neuron.model == PARROT]:
        times = [(second - shortest) * nest.resolution]
        generator = nest.Create("spike_generator", params=PLAIN_GENERATOR | {"spike_times": times})
        synapse = {"delay": nest.min_delay, "receptor_type": 0}
        nest.Connect(generator, nest.NodeCollection(parrots), syn_spec=synapse)
    for step in 1, second:
        fire([node for node, neuron in nodes.neurons.items() if neuron.model != PARROT], step)
    found = []
    for delay in np.unique(longest[longest > 0]).tolist():
        ids = np.flatnonzero(longest == delay)
        kept = np.ravel(fire(ids.tolist(), second + delay + shortest).get("archiver_length"))
        found += ids[kept < 3].tolist()
    if parrots and _steps(nest, np.min(nest.NodeCollection(parrots).get("t_spike"))) < second:
        raise TrialError(f"a {PARROT} did not fire")
    return sorted(found)


def _silence(nest: Any, nodes: Nodes, connections: Connections) -> None:
    """Then no neuron fires by itself, and nothing is printed or written to the user's files."""
    nest.SetKernelStatus({"verbosity": nest.VerbosityLevel.QUIET, "print_time": False})
    for model in set(nodes.models.values()):
        members = nest.NodeCollection([node for node, own in nodes.models.items() if own == model])
        if "record_to" in nest.GetDefaults(model):
            members.set(record_to="memory")
        elif model in node_rules() and (rules := node_rules()[model]).role == "neuron":
            values = {
                key: value
                for key, value in rules.carried.items()
                if not (isinstance(value, list) or key.startswith("threshold_"))  # They need glif's switches.
            }
            members.set(values | dict.fromkeys(values.keys() & {"t_ref"}, nest.resolution))
    for name, synapse in connections.rules.items():
        own = {key: value for key, value in SILENT_SYNAPSE.items() if key in synapse.values.carried}
        common = {key: own.pop(key) for key in own.keys() & synapse.common}
        nest.SetDefaults(name, common | {"delay": nest.min_delay})  # NEST checks even an unused one.
        for part in in_parts(nest, name, nest.GetDefaults(name, "num_connections"), nodes) if own else ():
            part.set(own)
