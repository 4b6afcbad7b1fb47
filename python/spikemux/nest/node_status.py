"""Gets and sets the values of nodes."""

from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any, NoReturn

import numpy as np

from ..errors import InputError
from ..interrupts import uninterrupted
from ..model import Table
from ..nest_rules.library import library_recordables
from ..nest_rules.nodes import PORT_LIST, UNSEEN_STATE, sends_spikes, shares_train
from . import ports
from .backends import ALL_KEYS, foreign_keys
from .catalog import NestModel
from .conversion import by_position, is_sequence, refuse_matrices, require_entries
from .devices import Devices, recordables
from .dopamine import check_new_interval
from .errors import Mistake, NESTError, WrongIndex, script_line, unaccessed, unsupported
from .kernel import Kernel
from .neurons import Neurons
from .node_state import ARCHIVE, CALCIUM_KEYS, NEURON_STATE, is_unknown, neuron_state
from .nodes import Creation, Ids
from .parameters import Parameter
from .status import Status, refusal
from .waves import WAVE_MODELS, WAVE_STATE
from .weight_recorders import ENDS, check_ends

ELEMENT_TYPES = {"neuron": "neuron", "generator": "stimulator", "synapse": "synapse"}
EMPTY_HISTORY = {"t_spike": -1.0, **ARCHIVE}


def facts_of(model: NestModel) -> Table:
    """What is the same for all new nodes of a model."""
    facts = {
        "model": model.name,
        "element_type": ELEMENT_TYPES.get(model.rules.role, "recorder"),
        "local": True,
        "node_uses_wfr": False,
        **(EMPTY_HISTORY if model.rules.role == "neuron" else {}),
        **(dict.fromkeys(WAVE_STATE, 0.0) if model.original in WAVE_MODELS else {}),
    }
    if model.original == "volume_transmitter":
        facts["element_type"] = "other"
    if model.rules.role == "generator" and not sends_spikes(model.original):
        return facts | {"recordables": ["I"]}  # Also where a Connect would refuse to record it.
    if (
        model.rules.definition and not model.is_in_library
    ):  # NESTML gives a lone port a 1 here too, though it takes only 0.
        names = model.rules.definition.description["ports"]
        facts["receptor_types"] = {name.upper(): at + 1 for at, name in enumerate(names)}
    if model.has_port_list:  # Those of a node follow its own list.
        return facts | ports.facts(model, len(model.defaults[PORT_LIST]))
    if model.is_in_library:
        return facts | {"recordables": library_recordables(model.original)}
    return facts | ({"recordables": names} if (names := sorted(recordables(model))) else {})


def keys_of(kernel: Kernel, node: int) -> list[str]:
    creation = kernel.nodes.creation_of(node)
    keys = {*creation.model.defaults, *facts_of(creation.model), "global_id", "thread", "vp"}
    keys -= {key for key in keys if is_unknown(kernel, key)} - creation.model.rules.carried.keys()
    if recording := kernel.recorders.of_node.get(node):
        keys = (keys | {"n_events", *ALL_KEYS}) - foreign_keys(recording.values)
    return sorted(keys)


def get_values(kernel: Kernel, ids: Ids, key: str) -> list[Any]:
    """None for the nodes that lack the key, unless all do."""
    values: list[Any] = []
    for creation, part in kernel.nodes.split(ids):
        own = _get(kernel, creation, ids[part], key) or [None] * len(ids[part])
        if definition := creation.model.rules.definition:
            if own[0] is None and definition.has_key_of_nestml(key):
                raise unsupported(f"reading {key} of {creation.model.name}")
            own = definition.typed(key, own)
        if key in ALL_KEYS and isinstance(creation, Devices):
            lacking = (key in foreign_keys(creation.values_of(node)) for node in ids[part].tolist())
            own = [None if lacks else value for value, lacks in zip(own, lacking, strict=True)]
        values += own
    if values and all(each is None for each in values):
        _refusal(kernel, ids)(key)
    return values


def _refusal(kernel: Kernel, ids: Ids) -> Callable[[str], NoReturn]:
    models = [creation.model for creation, _ in kernel.nodes.split(ids)]
    in_nest = {key for each in set(models) for key in each.rules.keys_in_nest}
    return refusal(models[0].name, in_nest - ALL_KEYS)  # Those follow the backend, as here.


def status_of(kernel: Kernel, ids: Ids, columns: Mapping[str, list[Any]]) -> Status:
    def bare(values: list[Any]) -> Any:
        return values[0] if len(values) == 1 else tuple(values)

    return Status({key: bare(values) for key, values in columns.items()}, _refusal(kernel, ids))


def _get(kernel: Kernel, creation: Creation, ids: Ids, key: str) -> list[Any] | None:
    settings, offsets = kernel.settings, ids - creation.first_node
    is_carried = key in creation.model.rules.carried  # A model in NESTML may have its own Ca.
    if is_unknown(kernel, key) and not is_carried:
        return None
    if isinstance(creation, Devices) and key in WAVE_STATE and creation.model.original in WAVE_MODELS:
        return kernel.waves.get(creation, offsets, key)
    is_own = (key in creation.model.defaults or key in EMPTY_HISTORY) and not is_carried
    if isinstance(creation, Neurons) and key in NEURON_STATE and is_own and settings.step > creation.step:
        return neuron_state(kernel, creation, offsets, key)
    if key in creation.model.defaults:
        if isinstance(creation, Neurons) and _is_in_run(kernel, creation, key):
            return list(kernel.state(creation, key, offsets).tolist())
        return creation.get(offsets, key, settings)
    if key == "global_id":
        return list(ids.tolist())
    if key in ("thread", "vp"):
        is_dealt_out = isinstance(creation, Neurons) or shares_train(creation.tables[0])
        threads = settings.values["local_num_threads"] if is_dealt_out else 1
        return list((ids % threads).tolist())
    if isinstance(creation, Neurons) and creation.ports and key in ports.facts(creation.model, 1):
        return [ports.facts(creation.model, count)[key] for count in creation.ports.counts[offsets].tolist()]
    if key in (facts := facts_of(creation.model)):
        return [facts[key]] * len(ids)
    if creation.first_node not in kernel.recorders.of_node:
        return None
    recordings = [kernel.recorders.of_node[node] for node in ids.tolist()]
    if key in ("events", "n_events", "filenames"):
        kernel.require_results()
    if key == "events":
        return [each.events() for each in recordings]
    if key == "filenames":
        return [each.filenames() for each in recordings]
    return [each.count for each in recordings] if key == "n_events" else None


def _is_in_run(kernel: Kernel, population: Neurons, key: str) -> bool:
    """Whether a Simulate has changed this value since the script last set it."""
    return (
        key in population.state
        and kernel.settings.step > population.step
        and not kernel.new_state.has_all(population, key)
    )


def as_indexed(kernel: Kernel, ids: Ids, values: Mapping[str, Any]) -> Mapping[str, Any]:
    """Of one dict for all nodes. If it has a list of numbers, NEST gives each node one letter of a label."""
    defaults = kernel.nodes.creation_of(int(ids[0])).model.defaults
    numbers = {key: by_position(values[key]) for key in values if isinstance(defaults.get(key), int | float)}
    for key, value in numbers.items():
        require_entries(key, value, len(ids))
    if isinstance(values.get("label"), str) and any(map(is_sequence, numbers.values())):
        return {**values, "label": list(values["label"])}
    return values


def set_values(kernel: Kernel, ids: Ids, values: Mapping[str, Any]) -> None:
    """A list has a value for each node, unless the node's value is itself a list."""
    values = {
        key: value.tolist() if key in ENDS and hasattr(value, "tolist") else by_position(value)
        for key, value in values.items()
    }
    for key, value in values.items():
        if isinstance(value, Parameter) and value.is_spatial():
            values[key] = kernel.nodes.draw(value, ids, kernel.settings.rng)
    for creation, part in kernel.nodes.split(ids):
        keys = _keys_by_node(creation.model, values, len(ids))
        own = {key: value for key, value in values.items() if key not in keys}
        lists = {key: values[key][part] for key in keys}
        if unknown := values.keys() - creation.model.known_part(
            values
        ):  # NEST raises once it has set one node.
            refuse_matrices({key: values[key] for key in unknown})
            firsts = {key: each[:1] for key, each in lists.items()}
            _set_in_turn(kernel, creation, ids[part][:1], *map(creation.model.known_part, (own, firsts)))
            creation.model.check_keys({key: values[key] for key in values if key in unknown})
        _set_in_turn(kernel, creation, ids[part], own, lists)


def _set_in_turn(kernel: Kernel, creation: Creation, ids: Ids, own: Table, lists: Table) -> None:
    """As in NEST, the nodes before one with a wrong value get theirs."""
    if isinstance(creation, Neurons):
        try:
            _set_neurons(kernel, creation, ids, own | lists)
        except NESTError:
            for half in (slice(len(ids) // 2), slice(len(ids) // 2, None)) if len(ids) > 1 else ():
                _set_in_turn(kernel, creation, ids[half], own, {key: lists[key][half] for key in lists})
            raise
    elif not lists:
        _set_devices(kernel, creation, ids, own)
    elif not _set_together(kernel, creation, ids, own, lists):
        for i, node in enumerate(ids.reshape(-1, 1)):
            _set_devices(kernel, creation, node, own | {key: each[i] for key, each in lists.items()})


def _keys_by_node(model: NestModel, values: Table, nodes: int) -> list[str]:
    """Those with an entry for each node. NEST leaves further entries unused only beside a list of numbers."""
    lists = {key: value for key, value in values.items() if is_sequence(value)}
    numbers = [key for key in lists if not is_sequence(model.defaults.get(key))]
    nested = [key for key in lists if any(is_sequence(by_position(each)) for each in lists[key][:1])]
    keys = [key for key in lists if key in numbers or key in nested]
    for key in keys:
        size = len(value := lists[key])
        if not numbers and size > 1 and isinstance(value, np.ndarray) and value.shape[1:] == (1,):
            raise unsupported(  # NEST gives each node all of it, or raises, as the version of NumPy has it.
                f"a column of the shape {value.shape} as {key}; give a flat list, or a dict for each node"
            )
        if size < nodes or (size > nodes and not numbers):
            error = WrongIndex if model.known_part(lists).keys() & numbers else NESTError
            if error is NESTError:
                refuse_matrices(lists)
            raise error(f"{key} has {size} {'values' if key in numbers else 'lists'} for {nodes} nodes")
    return keys


def set_each(kernel: Kernel, ids: Ids, tables: list[Any]) -> None:
    """Takes a dict for each node."""
    for creation, part in kernel.nodes.split(ids):
        own = tables[part]
        if isinstance(creation, Devices) and all(
            type(each) is dict and each.keys() == own[0].keys() for each in own
        ):
            lists = {key: [each[key] for each in own] for key in own[0]}
            if lists and _set_together(kernel, creation, ids[part], {}, lists):
                continue
        for node, values in zip(ids[part].reshape(-1, 1), own, strict=True):
            set_values(kernel, node, values)


def _set_together(kernel: Kernel, devices: Devices, ids: Ids, own: Table, lists: Table) -> bool:
    """False if they must be set one by one. As in NEST, those before a mistake then get their values."""
    with suppress(InputError, Mistake):
        if devices.takes_levels(own | lists) and _are_numbers(own, lists.values()):
            _set_devices(kernel, devices, ids, own | lists)
            return True
        are_times = not own and list(lists) == ["spike_times"] and "spike_times" in devices.model.defaults
        if are_times and _are_numbers({}, lists["spike_times"]):
            return devices.set_spike_times(ids - devices.first_node, lists["spike_times"], kernel.settings)
    return False


def _are_numbers(own: Table, lists: Iterable[Any]) -> bool:
    return all(np.asarray(each).dtype.kind in "iuf" for each in own.values()) and all(
        type(each) in (list, tuple, range, np.ndarray)
        and is_sequence(each)
        and set(map(type, each)) <= {int, float, np.float64}
        for each in lists
    )


def _set_neurons(kernel: Kernel, population: Neurons, ids: Ids, values: Table) -> None:
    offsets, given = ids - population.first_node, values
    values = population.model.checked(
        {key: given[key] for key in given if not (population.ports and key in population.ports.lists)}
    )
    for key, value in values.items():
        if np.ndim(value) > 1:
            raise NESTError(f"{key} must be a number, or a list with one for each node")
    lists = {}
    if population.ports:
        before = population.values.get("tau_m")
        tau_m = values.get("tau_m", before[offsets] if isinstance(before, np.ndarray) else before)
        lists = ports.checked_lists(population.model, given, tau_m)
        if PORT_LIST in lists:
            population.ports.check_counts(offsets, lists[PORT_LIST], kernel.settings.step > population.step)
        if UNSEEN_STATE in lists and kernel.settings.step > population.step:
            raise unsupported(f"setting {UNSEEN_STATE} after Simulate")
    if kernel.preparation:
        kernel.preparation.note_set(population, given)
    if "deliver_interval" in values and kernel.settings.step > 0:
        check_new_interval(
            ids, values["deliver_interval"], kernel.connector.links, kernel.nodes, kernel.settings
        )
    restarted = [key for key in values if _is_in_run(kernel, population, key)]
    some = restarted if len(ids) < population.size else []
    if some:
        kernel.require_results()
    if freezes := "frozen" in values and kernel.settings.step > 0:
        were_frozen = population.are_frozen(offsets)
        population.freezings.check_thawing(offsets[were_frozen > values["frozen"]], kernel.settings.step)
    changed = population.changed(offsets, values, lists, some, kernel.settings)
    with uninterrupted():
        if freezes:
            population.freezings.note(offsets[were_frozen < values["frozen"]], kernel.settings.step)
        for key in restarted:
            kernel.new_state.note(population, key, offsets, changed.pop(key) if key in some else None)
        if kernel.settings.step > 0 and not CALCIUM_KEYS.isdisjoint(changed):
            kernel.follows_calcium = False
        population.values |= changed
        if population.ports and lists:
            population.ports.set(offsets, lists)
        population.lines[script_line()] = None
        kernel.note_set(population)


def _set_devices(kernel: Kernel, devices: Devices, ids: Ids, given: Table) -> None:
    is_recorder = devices.first_node in kernel.recorders.of_node
    clears = is_recorder and "n_events" in given
    if clears and given["n_events"] != 0:
        raise NESTError("n_events can only be set to 0")
    values = devices.model.checked(
        {key: value for key, value in given.items() if not (clears and key == "n_events")}
    )
    check_ends(values, kernel.nodes)
    if is_recorder and kernel.preparation:
        raise NESTError("a recorder cannot be changed between Prepare and Cleanup")
    if kernel.preparation:
        kernel.preparation.note_set(devices, values)
    meters = (link.sources for link in kernel.connector.links if link.roles[0] == "multimeter")
    if values.keys() & {"interval", "record_from"} and any(np.isin(ids, each).any() for each in meters):
        raise NESTError("a multimeter's interval and record_from cannot change once it is connected")
    for at, node in enumerate(ids.tolist() if is_recorder else ()):
        if foreign := values.keys() & foreign_keys(after := devices.values_of(node) | values):
            _set_devices(kernel, devices, ids[:at], given)
            _set_devices(
                kernel, devices, ids[at : at + 1], {key: given[key] for key in given.keys() - foreign}
            )
            raise unaccessed(f"{min(foreign)} for a recorder whose record_to is {after['record_to']!r}")
    if values:
        devices.set(ids - devices.first_node, values, kernel.settings)
    for node in ids.tolist() if is_recorder else ():
        kernel.recorders.of_node[node].note_backend(kernel.nodes.size)
        if clears:
            kernel.recorders.of_node[node].clear()
