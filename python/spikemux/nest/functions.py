"""PyNEST's functions. NEST's manual describes them; docs/pynest.md says where they differ here."""

import os
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from inspect import signature
from typing import Any

import numpy as np

from ..interrupts import handlers_put_off
from ..model import Table
from ..nest_rules.nodes import PORT_LIST
from ..nest_rules.synapses import is_learning
from . import random, spatial, spatial_distributions
from .attributes import all_attributes, get_attribute, set_attributes
from .backends import default_options, foreign_keys
from .catalog import NestModel
from .collection import NodeCollection, collection_of, ids_of, layer_of
from .conn_spec import read_rule, uses_positions
from .connect_arguments import check_arrays_without_amount, check_collocated_arrays, check_syn_spec, read_ends
from .conversion import as_reported, by_position, is_sequence, key_list, refuse_matrices, single, to_json
from .devices import Devices, changed
from .disconnect import remove_between
from .dopamine import check_new_defaults
from .errors import (
    DynamicModuleManagementError,
    NESTError,
    ResultsNeeded,
    WrongIndex,
    WrongObject,
    WrongType,
    WrongValue,
    missing_name,
    partly_done_if,
    unaccessed,
    unsupported,
)
from .kernel import changing_model, current, start
from .layer_spec import read_layer
from .nestml_modules import find_module
from .node_status import facts_of, get_values
from .pairs import shape_of
from .parameters import Parameter, as_parameter
from .ports import checked_lists
from .receptors import whole_as_integers
from .rewiring import check_late_neurons
from .settings import VerbosityLevel
from .status import Status, refusal
from .synapse_collection import SynapseCollection, find_connections
from .weight_recorders import ENDS, check_ends


class CollocatedSynapses:
    def __init__(self, *syn_specs: Table) -> None:
        self.syn_specs = syn_specs

    def __len__(self) -> int:
        return len(self.syn_specs)


def ResetKernel() -> None:
    old = current()
    if old.writer is not None and old.settings.step > 0:
        raise ResultsNeeded
    listed = start(old.options, old.settings.values).settings.listed_draws
    for line in old.settings.listed_draws.lines():  # The script may still hold what it drew.
        listed.note(line)


def SetKernelStatus(params: Mapping[str, Any]) -> None:
    with changing_model(lambda: current().settings.seeding):
        set_attributes(current(), params)


def GetKernelStatus(keys: Any = None) -> Any:
    if keys is None:
        return all_attributes(current())
    values = tuple(get_attribute(current(), key) for key in key_list(keys))
    return values[0] if isinstance(keys, str) else values


def Install(module_name: str) -> None:
    """A module that is nowhere to be found is an error in NEST too, which libraries such as PyNN catch."""
    if models := find_module(os.fspath(module_name)):
        for name, source in models.items():
            current().catalog.install(name, source, current().settings)
        return
    folders = ["", *os.environ.get("LD_LIBRARY_PATH", "").split(os.pathsep)]
    files = (os.path.join(folder, module_name + ending) for folder in folders for ending in ("", ".so"))
    if any(map(os.path.isfile, files)):
        raise unsupported(f"the extension module {module_name}")
    raise DynamicModuleManagementError(f"the module {module_name} cannot be loaded: spikemux.nest has none")


def CopyModel(existing: str, new: str, params: Mapping[str, Any] | None = None) -> None:
    """As in NEST, the copy stays if its defaults are wrong."""
    model = current().catalog.copy(existing, new)
    _set_defaults(model, {} if params is None else _take_nodes(model, model.without_aliases(params)))


def SetDefaults(model: str, params: Any, val: Any = None) -> None:
    if val is not None and not isinstance(params, str):
        raise WrongType("with val, params must be the name of one value")
    if val is not None or params != {}:
        found, values = current().catalog[model], params if val is None else {params: val}
        values = _take_nodes(found, found.without_aliases(values))
        _require_single_values(found, values)
        # Nodes keep the defaults with which they were created.
        with changing_model(lambda: dict(found.defaults) if found.rules.role == "synapse" else None):
            _set_defaults(found, values)


def Normalize(
    model: str,
    interval: float | None,
    *,
    sum: float | None = None,
    mean: float | None = None,
    method: str = "scale",
    start: float | None = None,
    stop: float | None = None,
) -> None:
    """NEST has no such function. It takes the keys of a model file's normalization, and None ends one."""
    found = current().catalog.synapse(model)
    if not is_learning(found.as_synapse.in_file):
        raise NESTError(f"{model} does not learn, so its weights cannot be normalized")
    if interval is not None and (sum is None) == (mean is None):
        raise NESTError("a normalization needs either sum or mean")
    given = {"interval": interval, "sum": sum, "mean": mean, "start": start, "stop": stop}
    keys: Table = {key: float(value) for key, value in given.items() if value is not None}
    with changing_model(lambda: found.normalization):
        found.normalization = None if interval is None else keys | {"method": str(method)}


def _take_nodes(model: NestModel, params: Any) -> Any:
    """Sets those defaults of a synapse model that are nodes, and returns the others."""
    if model.rules.role != "synapse" or not isinstance(params, Mapping):
        return params
    others, in_file = dict(params), model.as_synapse.model
    if model.as_synapse.is_modulated and "volume_transmitter" in others:
        node = _one_node(others.pop("volume_transmitter"), "volume_transmitter")
        if current().settings.step > 0 and model.transmitter not in (None, node):
            raise unsupported(f"another volume_transmitter for {model.name} after Simulate")
        model.transmitter = node
    if isinstance(recorder := others.get("weight_recorder"), NodeCollection):
        if len(recorder) > 0 and in_file == "static_synapse":
            raise unsupported(f"a weight_recorder for {model.name}, whose weights stay as they are")
        del others["weight_recorder"]
        model.weight_recorder = _one_node(recorder, "weight_recorder") if len(recorder) > 0 else None
    return others


def _one_node(given: Any, model: str) -> int:
    if not isinstance(given, NodeCollection) or len(given) != 1:
        raise NESTError(f"{model} must be a NodeCollection of one node")
    if current().catalog[given.get("model")].original != model:
        raise NESTError(f"a {given.get('model')} is no {model}")
    return int(given.tolist()[0])


def _require_single_values(model: NestModel, params: Any) -> None:
    """Before it sets any, NEST's SetDefaults looks up the default of each value that is not a single one."""
    if not isinstance(params, Mapping):
        raise WrongType("a model's defaults must be given as a dict")
    known = model.known_part(params)
    for key, value in params.items():
        are_several = np.iterable(value) and not isinstance(value, str)
        if are_several and key not in known:
            raise missing_name(f"the key {key} of {model.name}", is_in_nest=False)
        if isinstance(value, Parameter) or (are_several and not np.iterable(model.defaults.get(key, ()))):
            raise WrongValue(f"a default must be a single value, which that of {key} is not")


def _set_defaults(model: NestModel, params: Mapping[str, Any]) -> None:
    if not isinstance(params, Mapping):
        raise WrongObject("a model's defaults must be given as a dict")
    refuse_matrices(params)
    known, is_synapse = model.known_part(params), model.rules.role == "synapse"
    with partly_done_if(lambda: is_synapse and len(known) > 1):
        _set_known_defaults(model, known)
    if model.rules.role in (
        "neuron",
        "synapse",
    ):  # A device leaves other keys to a backend that ignores them.
        model.check_keys(params)


def _set_known_defaults(model: NestModel, params: Table) -> None:
    kernel, values = current(), model.checked(params)
    if np.any(values.get("frozen", False)):
        raise unsupported("frozen as a default, which NEST gives to no node")
    for key, value in values.items():
        if isinstance(params[key], Parameter):
            raise unsupported(f"a Parameter as the default of {key}")
        if is_sequence(value) != is_sequence(model.defaults[key]):
            raise NESTError(f"a default must be a single value, which that of {key} is not")
    with partly_done_if(lambda: model.rules.role == "synapse"):  # NEST keeps even the wrong value.
        model.check_demands(values, (model.defaults | values).get)
        if "delay" in values and kernel.settings.delay_steps(values["delay"]) < 1:
            raise NESTError(f"a delay must be at least the resolution, not {values['delay']}")
    if PORT_LIST in values and model.has_port_list:
        checked_lists(model, values, values.get("tau_m", model.defaults.get("tau_m")))
    check_ends(values, kernel.nodes)
    for link in kernel.connector.links if kernel.settings.step > 0 else ():
        if link.synapse is model and kernel.is_built(link):
            if "weight" in values and "weight" in link.rules.common:
                raise unsupported(f"a new weight for {model.name} after Simulate")
            check_new_defaults(link, values, kernel.nodes, kernel.settings)
    if kernel.passed_step > 0:
        for link in kernel.connector.links:
            if (
                link.synapse is model
                and link.learns
                and any(np.any(values[key] != link.value(key)) for key in ("lambda", "mu") if key in values)
            ):
                link.rescale_at(kernel.passed_step)
    if "delay" in values:
        values["delay"] = float(kernel.settings.delay_ms(kernel.settings.delay_steps(values["delay"])))
    is_device = model.rules.role not in ("neuron", "synapse")
    model.defaults = (
        changed(model, model.defaults, values, kernel.settings) if is_device else model.defaults | values
    )
    if "record_to" in model.defaults:
        options = default_options(values, model.defaults, model.rules.harmless)
        for each in kernel.catalog.family_of(model):
            each.defaults = each.defaults | options
    kernel.catalog.is_changed = True


def GetDefaults(model: str, keys: Any = None, output: str = "") -> Any:
    kernel = current()
    found = kernel.catalog[model]
    foreign = foreign_keys(found.defaults) | set(ENDS)  # NEST reports those only of a node.
    values = {
        key: as_reported(key, found.defaults[key]) for key in found.rules.defaults() if key not in foreign
    }
    if definition := found.rules.definition:
        values = {key: definition.typed(key, [value])[0] for key, value in values.items()}
    names = None if keys is None else key_list(keys if np.iterable(keys) else [keys])
    if found.rules.role != "synapse":
        values |= facts_of(found) | {"type_id": found.original, "global_id": 0, "thread": -1, "vp": -1}
        if "record_to" in values:
            values |= {"n_events": 0, "events": {"senders": np.empty(0), "times": np.empty(0)}}
    else:
        values |= {"synapse_model": model, "has_delay": True, "element_type": "synapse"}
        values["requires_symmetric"] = False
        nodes = {"weight_recorder": found.weight_recorder, "volume_transmitter": found.transmitter}
        values |= {key: NodeCollection([node]) for key, node in nodes.items() if node is not None}
        values |= {alias: values[key] for alias, key in found.aliases.items()}
        if names is None or "num_connections" in names:
            links = [link for link in kernel.connector.links if link.synapse is found]
            values["num_connections"] = kernel.listing.total(links)
    status = Status(values, refusal(f"the defaults of {model}", found.rules.keys_in_nest - foreign))
    result = (
        status if names is None else status[keys] if isinstance(keys, str) else [status[key] for key in names]
    )
    return to_json(result) if output == "json" else result


def Models(mtype: str = "all", sel: str | None = None) -> tuple[str, ...]:
    kinds = {"all": (False, True), "nodes": (False,), "synapses": (True,)}
    if mtype not in kinds:
        raise WrongValue(f"mtype must be one of {', '.join(kinds)}, not {mtype!r}")
    names = (name for kind in kinds[mtype] for name in current().catalog.names(kind))
    return tuple(sorted(name for name in names if (sel or "") in name))


def ConnectionRules() -> tuple[str, ...]:
    return tuple(GetKernelStatus("connection_rules"))


def Create(model: str, n: Any = 1, params: Any = None, positions: Any = None) -> NodeCollection:
    if isinstance(n, Mapping):
        if params is not None or positions is not None:
            raise WrongValue("with further arguments, Create takes its params only by that name or after n")
        n, params = 1, n
    if int(n) != n:
        raise WrongType(f"n must be a whole number, not {n}")
    if not (params is None or isinstance(params, Mapping) or (is_sequence(params) and len(params) == n)):
        raise WrongType("params must be a dict, or a list with one for each node")
    kernel = current()
    found = kernel.catalog[model]
    if found.rules.role == "synapse":
        raise NESTError(f"{model} is a synapse model")
    if found.rules.role == "neuron" and kernel.settings.step > 0:
        check_late_neurons(found, kernel.nodes, kernel.options, kernel.settings)
    kernel.note_addition("Create")
    layer = (
        None if positions is None else read_layer(positions, int(n), kernel.nodes.size + 1, kernel.settings)
    )
    with changing_model(lambda: kernel.nodes.neurons):
        ids = kernel.nodes.create(found, layer.size if layer else int(n), layer, kernel.settings)
    nodes = collection_of(ids, kernel, layer)
    if isinstance(creation := kernel.nodes.creations[-1], Devices) and found.rules.role != "generator":
        kernel.recorders.add(creation)
    if params is not None and len(params) > 0:
        nodes.set(params)
    return nodes


def CreateParameter(parametertype: str, specs: Mapping[str, float]) -> Parameter:
    makers: dict[str, Callable[..., Parameter]] = {name: getattr(random, name) for name in random.__all__}
    ends = spatial.pos, spatial.source_pos, spatial.target_pos
    makers |= {
        "constant": lambda value: as_parameter(value),
        "uniform_int": lambda max=1: random.uniform_int(max),
        "distance": lambda dimension=0: spatial.distance.n(dimension),
        "position": lambda dimension, synaptic_endpoint=0: ends[synaptic_endpoint].n(dimension),
        "exp_distribution": spatial_distributions.exponential,
        "gaussian2d": spatial_distributions.gaussian2D,
        **{name: getattr(spatial_distributions, name) for name in ("gabor", "gamma", "gaussian")},
    }
    if parametertype not in makers:
        raise NESTError(f"there is no Parameter of the type {parametertype}")
    for key in specs.keys() - signature(makers[parametertype]).parameters.keys():
        raise unaccessed(f"{key} for a {parametertype} Parameter")
    return makers[parametertype](**specs)


def GetNodes(properties: Mapping[str, Any] | None = None, local_only: bool = False) -> NodeCollection:
    """All nodes are local."""
    kernel = current()
    ids = np.arange(1, kernel.nodes.size + 1, dtype=np.int32)
    for key, wanted in (properties or {}).items():
        if not any(creation.model.rules.knows(key) for creation, _ in kernel.nodes.split(ids)):
            return NodeCollection()
        ids = ids[
            [value is not None and np.array_equal(value, wanted) for value in get_values(kernel, ids, key)]
        ]
    return collection_of(ids, kernel)


def GetLocalNodeCollection(nc: NodeCollection) -> NodeCollection:
    if not isinstance(nc, NodeCollection):
        raise WrongType("GetLocalNodeCollection takes a NodeCollection")
    return nc


def GetLocalVPs() -> range:
    return range(GetKernelStatus("total_num_virtual_procs"))


def PrintNodes() -> None:
    for creation in current().nodes.creations:
        last = f" .. {creation.first_node + creation.size - 1}" if creation.size > 1 else ""
        print(f"{creation.first_node}{last} {creation.model.name}")


def GetStatus(nodes_or_conns: Any, keys: Any = None, output: str = "") -> Any:
    size = len(nodes_or_conns)
    if isinstance(keys, str) and size > 1:
        column = tuple(nodes_or_conns.get(keys))
        return to_json(column) if output == "json" else column
    names = [] if keys is None else key_list(keys)
    columns: Any = {} if size == 0 else nodes_or_conns.get(names) if names else nodes_or_conns.get()
    rows: list[Any] = [tuple(columns.values())] if size == 1 else list(zip(*columns.values(), strict=True))
    if isinstance(keys, str):
        rows = [row[0] for row in rows]
    elif not names:
        rows = [columns.with_values(dict(zip(columns, row, strict=True))) for row in rows]
    return to_json(rows) if output == "json" else tuple(rows)


def SetStatus(nodes_or_conns: Any, params: Any, val: Any = None) -> None:
    nodes_or_conns.set(params if val is None else {params: val})


def Connect(
    pre: Any, post: Any, conn_spec: Any = None, syn_spec: Any = None, return_synapsecollection: bool = False
) -> SynapseCollection | None:
    is_spatial = uses_positions(conn_spec, _syn_specs(syn_spec))
    layers = (layer_of(pre, WrongType), layer_of(post, WrongType)) if is_spatial else None
    check_arrays_without_amount(conn_spec, syn_spec)
    rule = read_rule(conn_spec, is_spatial)
    are_arrays = rule["rule"] == "one_to_one" and not all(
        isinstance(each, NodeCollection) for each in (pre, post)
    )
    sources, targets = read_ends(pre, post, are_arrays)
    if isinstance(syn_spec, Mapping):
        check_syn_spec(syn_spec, rule, (len(sources), len(targets)), are_arrays)
    elif are_arrays:
        check_collocated_arrays(_syn_specs(syn_spec), rule, len(sources))
    if are_arrays and return_synapsecollection:
        raise WrongValue("Connect cannot return the connections of arrays of ids")
    if are_arrays and not rule["allow_autapses"] and np.any(sources == targets):
        raise unsupported("allow_autapses=False for arrays of ids, which NEST ignores; leave those pairs out")
    if are_arrays and isinstance(syn_spec, Mapping) and "receptor_type" in syn_spec:
        syn_spec = {**syn_spec, "receptor_type": whole_as_integers(syn_spec["receptor_type"])}
    syn_specs = _syn_specs(syn_spec)
    if isinstance(syn_spec, CollocatedSynapses) and not is_spatial:
        syn_specs = [_shaped(each, rule, len(sources), len(targets)) for each in syn_specs]
    if len(syn_specs) > 1 and not is_spatial and rule["rule"] not in ("all_to_all", "one_to_one"):
        raise unsupported(f"CollocatedSynapses with the rule {rule['rule']}")
    current().note_addition("Connect")
    with changing_model():
        current().connector.connect(sources, targets, rule, syn_specs, layers)
    return find_connections(current(), sources, targets, None, None) if return_synapsecollection else None


def Disconnect(*args: Any, conn_spec: Any = None, syn_spec: Any = None) -> None:
    if len(args) == 1 and isinstance(args[0], SynapseCollection):
        if conn_spec is not None or syn_spec is not None:
            raise WrongValue("Disconnect takes no conn_spec or syn_spec beside a SynapseCollection")
        args[0].disconnect()
    elif len(args) == 2 and all(isinstance(each, NodeCollection) for each in args):
        remove_between(current(), ids_of(args[0]), ids_of(args[1]), conn_spec, syn_spec)
    else:
        raise WrongType("Disconnect takes a SynapseCollection or two NodeCollections")


def _shaped(syn_spec: Any, rule: Table, sources: int, targets: int) -> Any:
    """NEST flattens the arrays of a plain syn_spec. Those of CollocatedSynapses must be flat already."""
    if not isinstance(syn_spec, Mapping):
        return syn_spec
    shaped = dict(syn_spec)
    for key, value in syn_spec.items():
        shape = shape_of(rule, sources, targets) if is_sequence(value) else None
        if shape and np.shape(by_position(value)) == (int(np.prod(shape)),):
            shaped[key] = np.reshape(value, shape)
    return shaped


def _syn_specs(syn_spec: Any) -> Sequence[Any]:
    return syn_spec.syn_specs if isinstance(syn_spec, CollocatedSynapses) else [syn_spec]


def GetConnections(
    source: NodeCollection | None = None,
    target: NodeCollection | None = None,
    synapse_model: str | None = None,
    synapse_label: int | None = None,
) -> SynapseCollection:
    if not all(nodes is None or isinstance(nodes, NodeCollection) for nodes in (source, target)):
        raise WrongType("source and target must be NodeCollections")
    sources, targets = (None if nodes is None else ids_of(nodes) for nodes in (source, target))
    if current().settings.step > 0 and not current().settings.values["keep_source_table"]:
        raise NESTError("after Simulate, GetConnections needs keep_source_table")
    model = None if synapse_model is None else single("synapse_model", synapse_model, "")
    label = None if synapse_label in (None, -1) else single("synapse_label", synapse_label, 0)
    return find_connections(current(), sources, targets, model, label)


def Prepare() -> None:
    current().prepare()


@handlers_put_off()
def Run(t: float) -> None:
    current().run(_duration(t))


def _duration(t: Any) -> float:
    if t is None or isinstance(t, str) or is_sequence(t):
        raise WrongType(f"the time to simulate must be a number, not {t!r}")
    return float(single("the time to simulate", t, 0.0))


def Cleanup() -> None:
    if current().preparation is None:
        raise NESTError("Cleanup needs a Prepare before it")
    current().clean_up()


@contextmanager
def RunManager() -> Iterator[None]:
    Prepare()
    try:
        yield
    finally:
        Cleanup()


@handlers_put_off()
def Simulate(t: float) -> None:
    current().simulate(_duration(t))


def Rank() -> int:
    return int(GetKernelStatus("mpi_rank"))


def NumProcesses() -> int:
    return int(GetKernelStatus("num_processes"))


def SyncProcesses() -> None:
    """There is one process to a script."""


def message(
    message: str,
    severity: int = VerbosityLevel.INFO,
    *,
    function: str | None = None,
    filename: str | None = None,
    lineno: int | None = None,
) -> None:
    if severity >= get_verbosity():
        place = [str(each) for each in (filename, lineno, function) if each is not None]
        print(*place, message, sep=": ", file=sys.stderr)


def get_verbosity() -> int:
    return int(GetKernelStatus("verbosity"))


def set_verbosity(level: str) -> None:
    if (name := level.removeprefix("M_")) not in VerbosityLevel.__members__:
        raise WrongIndex(f"neither NEST nor spikemux.nest has the verbosity {level}")
    SetKernelStatus({"verbosity": VerbosityLevel[name]})
