"""Turns the network in a live PyNEST kernel into a model."""

from collections import Counter
from collections.abc import Mapping
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import InputError, UnsupportedError
from ..model import Model, Table
from ..nest_rules.nodes import IDLE_ENTRIES
from ..nest_rules.sections import list_params, stimulus_targets, synapse_type_names
from ..nest_rules.synapses import by_receptor
from ..program import PathLike
from ..runs import plan
from .connections import Connections, read_connections
from .forgetting import check_learning_delays
from .nodes import Nodes, read_nodes
from .refusals import Refusals


class NestModel(Model):
    """Its neurons have NEST's ids, so `nest_ids[i - 1]`, the node that neuron i is there, is i."""

    nest_ids: NDArray[np.int64]


def from_nest(
    file: PathLike | None = None,
    *,
    duration_ms: float = 1000.0,
    populations: Mapping[str, Any] | None = None,
    ignore_recorders: bool = False,
) -> NestModel:
    """The kernel's network before its first `Simulate`, which is also saved if `file` is given.

    `populations` names NodeCollections, which keep their positions. `ignore_recorders` leaves out all that
    only observes the network, but for spike recorders. Anything else that a model cannot express is named
    in an UnsupportedError.
    """
    import nest

    if nest.__name__ == "spikemux.nest":
        raise UnsupportedError(
            "from_nest needs NEST itself; use `python -m spikemux.nest --write-model FILE`"
        )
    refusals = Refusals(ignore_recorders)
    _check_kernel(nest)
    nodes = read_nodes(nest, refusals)
    connections = read_connections(nest, nodes, refusals)
    refusals.raise_if_any()
    check_learning_delays(nest, nodes, connections, refusals)
    refusals.raise_if_any()

    model = NestModel(duration_ms, step_ms=nest.resolution, seed=nest.rng_seed)
    model.nest_ids = np.arange(1, max(nodes.neurons, default=0) + 1, dtype=np.int64)
    _add_populations(model, nodes, connections, _names_by_node(populations or {}))
    _add_positions(nest, model, populations or {})
    _add_synapses(model, connections)
    if not ignore_recorders:
        _add_multimeters(model, nodes, connections)
    try:
        plan(model)
    except InputError as error:
        raise UnsupportedError(f"a run would refuse this network: {error}") from None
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


def _names_by_node(populations: Mapping[str, Any]) -> dict[int, str]:
    names: dict[int, str] = {}
    for name, members in populations.items():
        for node in members.tolist():
            if names.setdefault(node, name) != name:
                raise InputError(
                    f"the populations {names[node]!r} and {name!r} both have node {node}, "
                    "but a neuron belongs to only one"
                )
    return names


def _add_populations(model: NestModel, nodes: Nodes, connections: Connections, names: dict[int, str]) -> None:
    """A population records its first neurons, so one without a name ends where recording begins or ends.

    Its ids are consecutive, so any ends at a device.
    """

    def is_recorded(node: int) -> bool:
        return node in connections.recorded or not nodes.spike_recorders

    skipped_ids = {node: node - nth for nth, node in enumerate(nodes.neurons, 1)}

    def traits(node: int) -> tuple[str, bool, str, bool, int]:
        neuron, is_named = nodes.neurons[node], node in names
        return (
            names.get(node, neuron.name),
            is_named,
            neuron.model,
            is_named or is_recorded(node),
            skipped_ids[node],
        )

    groups = [(key, list(members)) for key, members in groupby(nodes.neurons, traits)]
    uses = Counter(key[:2] for key, _ in groups)
    drives = np.concatenate([np.empty((0, 5)), *connections.drives])
    next_id = 1
    for (label, is_named, neuron_model, *_), members in groups:
        is_alone = uses[label, True] + (0 if is_named else uses[label, False]) == 1
        name = label if is_alone else f"{label} {members[0]}-{members[-1]}"
        params = _merged([nodes.neurons[node].params for node in members])
        recorded = max((nth for nth, node in enumerate(members, 1) if is_recorded(node)), default=0)
        record = {0: False, len(members): True}.get(recorded, recorded)
        first_id = members[0] if members[0] != next_id else None
        model.add_population(
            name, len(members), neuron_model, first_id=first_id, record=record, params=params
        )
        onto = drives[(drives[:, 1] >= members[0]) & (drives[:, 1] <= members[-1])]
        for generator in np.unique(onto[:, 0]):
            own = onto[onto[:, 0] == generator]
            for receptor, chosen in by_receptor(own[:, 4]):
                _, targets, weights, delays, _ = own[chosen].T
                sent: Table = nodes.generators[int(generator)] | {"receptor_type": receptor}
                for keys in stimulus_targets(
                    targets.astype(np.int64), weights, delays, members[0], len(members)
                ):
                    model.add_stimulus(target=name, **keys, **sent)
        next_id = members[-1] + 1


def _add_positions(nest: Any, model: NestModel, named: Mapping[str, Any]) -> None:
    """NEST tells them only to the NodeCollection of a Create, and to its slices."""
    for population in model.document.get("population", []):
        members: Any = named.get(population["name"])
        if layer := getattr(members, "spatial", None):
            points = np.reshape(nest.GetPosition(members), (len(members), -1))
            frame = {"extent": list(layer["extent"]), "edge_wrap": layer["edge_wrap"]}
            population["positions"] = dict(zip("xyz", points.T, strict=False)) | frame


def _merged(neurons: list[Table]) -> Table:
    """One number where all neurons agree, else one for each."""
    columns = {key: [params[key] for params in neurons] for key in neurons[0]}
    lists = list_params({key: columns.pop(key) for key in IDLE_ENTRIES if np.ndim(neurons[0].get(key, 0))})
    return {key: values[0] if len(set(values)) == 1 else values for key, values in columns.items()} | lists


def _add_multimeters(model: NestModel, nodes: Nodes, connections: Connections) -> None:
    """A recorder has one population as its target."""
    populations = model.document.get("population", [])
    last_ids = np.array(list(nodes.neurons))[np.cumsum([each["size"] for each in populations], dtype=int) - 1]
    uses = Counter(keys["name"] for keys in nodes.multimeters.values())
    for node, keys in nodes.multimeters.items():
        ids = np.array(sorted(connections.sampled[node] if keys["record_from"] else []), dtype=np.int64)
        places = np.searchsorted(last_ids, ids)
        name = keys["name"] if uses[keys["name"]] == 1 else f"{keys['name']} {node}"
        for place in np.unique(places):
            target = populations[place]["name"]
            own_name = name if places[0] == places[-1] else f"{name} {target}"
            model.add_recorder(target=target, neurons=ids[places == place], **keys | {"name": own_name})


def _add_synapses(model: NestModel, connections: Connections) -> None:
    names = synapse_type_names([kind.name for kind in connections.edges])
    for name, (kind, parts) in zip(names, connections.edges.items(), strict=True):
        if name != "static_synapse":
            model.add_synapse_type(name, kind.model, params=dict(kind.params) or None)
        rows = np.concatenate(parts)
        for receptor, chosen in by_receptor(rows[:, 4]):
            source, target, weight, delay, _ = rows[chosen].T
            ends = source.astype(np.int64), target.astype(np.int64)
            model.add_edges(*ends, weight, delay, synapse_type=name, receptor_type=receptor)
