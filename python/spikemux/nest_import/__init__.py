"""Turns the network in a live PyNEST kernel into a model."""

from collections import Counter
from collections.abc import Mapping
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import UnsupportedError
from ..model import Model, Table
from ..program import PathLike
from .connections import Connections, read_connections
from .nodes import Nodes, read_nodes
from .refusals import Refusals


class NestModel(Model):
    """In NEST devices have ids too, so neuron i here is node `nest_ids[i - 1]` there."""

    nest_ids: NDArray[np.int64]


def from_nest(
    file: PathLike | None = None,
    *,
    duration_ms: float = 1000.0,
    populations: Mapping[str, Any] | None = None,
    ignore_recorders: bool = False,
) -> NestModel:
    """The kernel's network before its first `Simulate`, which is also saved if `file` is given.

    `populations` names NodeCollections. `ignore_recorders` leaves out what only observes the network and
    has no counterpart, such as a multimeter. Anything else that a model cannot express is named in an
    UnsupportedError.
    """
    import nest

    refusals = Refusals(ignore_recorders)
    _check_kernel(nest)
    nodes = read_nodes(nest, refusals)
    connections = read_connections(nest, nodes, refusals)
    refusals.raise_if_any()

    model = NestModel(duration_ms, step_ms=nest.resolution, seed=nest.rng_seed)
    model.nest_ids = np.array(list(nodes.neurons), dtype=np.int64)
    names = {node: name for name, members in (populations or {}).items() for node in members.tolist()}
    _add_populations(model, nodes, connections, names)
    _add_synapses(model, connections)
    if file is not None:
        model.save(file)
    return model


def _check_kernel(nest: Any) -> None:
    obstacles = {
        "NEST has simulated already, and spikes under way cannot be read": _has_simulated(nest),
        "NEST cannot list its connections, since keep_source_table is False": not nest.keep_source_table,
        "NEST runs on several MPI processes, and each sees only its share": nest.num_processes > 1,
        "NEST's tics_per_ms is not 1000": nest.tics_per_ms != 1000,
        "NEST's kernel holds no network": nest.network_size == 0,
    }
    for obstacle, applies in obstacles.items():
        if applies:
            raise UnsupportedError(obstacle)


def _has_simulated(nest: Any) -> bool:
    """A script can set the clock back, but not the stopwatch."""
    return bool(nest.biological_time > 0 or nest.GetKernelStatus("time_simulate") > 0)


def _add_populations(model: Model, nodes: Nodes, connections: Connections, names: dict[int, str]) -> None:
    """A stimulus reaches a whole population alike, so neurons that differ in their stimuli are kept apart."""

    def traits(node: int) -> tuple[Any, ...]:
        neuron = nodes.neurons[node]
        recorded = node in connections.recorded or not nodes.spike_recorders
        return names.get(node, neuron.name), neuron.model, recorded, sorted(connections.drives.get(node, []))

    groups = [(key, list(members)) for key, members in groupby(nodes.neurons, traits)]
    uses = Counter(key[0] for key, _ in groups)
    for (label, neuron_model, recorded, drives), members in groups:
        name = label if uses[label] == 1 else f"{label} {members[0]}-{members[-1]}"
        params = _merged([nodes.neurons[node].params for node in members])
        model.add_population(name, len(members), neuron_model, record=recorded, params=params)
        for generator, weight, delay in drives:
            model.add_stimulus(target=name, weight=weight, delay=delay, **nodes.generators[generator])


def _merged(neurons: list[Table]) -> Table:
    """One number where all neurons agree, else one for each."""
    columns = {key: [params[key] for params in neurons] for key in neurons[0]}
    return {key: values[0] if len(set(values)) == 1 else values for key, values in columns.items()}


def _add_synapses(model: NestModel, connections: Connections) -> None:
    uses = Counter(kind.name for kind in connections.edges)
    seen: Counter[str] = Counter()
    for kind, parts in connections.edges.items():
        seen[kind.name] += 1
        name = kind.name if uses[kind.name] == 1 else f"{kind.name} {seen[kind.name]}"
        if name != "static_synapse":
            model.add_synapse_type(name, kind.model, params=dict(kind.params) or None)
        source, target, weight, delay = np.concatenate(parts).T
        source, target = (np.searchsorted(model.nest_ids, ids) + 1 for ids in (source, target))
        model.add_edges(source, target, weight, delay, synapse_type=name)
