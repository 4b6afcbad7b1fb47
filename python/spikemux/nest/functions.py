"""PyNEST's functions. NEST's manual describes them; docs/pynest.md says where they differ here."""

import copy
import json
import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np

from ..model import Table
from . import random
from .attributes import attribute_names, get_attribute, set_attributes
from .catalog import NestModel, is_sequence
from .collection import NodeCollection, collection_of, existing_ids, ids_of
from .devices import Devices, changed
from .errors import NESTError, ResultsNeeded, unsupported
from .kernel import current, start
from .node_status import facts_of
from .nodes import Ids
from .parameters import Parameter, as_parameter
from .settings import VerbosityLevel
from .synapse_collection import SynapseCollection, find_connections


class CollocatedSynapses:
    def __init__(self, *syn_specs: Table) -> None:
        self.syn_specs = syn_specs

    def __len__(self) -> int:
        return len(self.syn_specs)


def ResetKernel() -> None:
    old = current()
    if old.writer is not None and old.settings.step > 0:
        raise ResultsNeeded
    start(old.options).settings.values["verbosity"] = old.settings.values["verbosity"]


def SetKernelStatus(params: Mapping[str, Any]) -> None:
    set_attributes(current(), params)


def GetKernelStatus(keys: Any = None) -> Any:
    if keys is None:
        return {key: get_attribute(current(), key) for key in attribute_names(current())}
    return get_attribute(current(), keys) if isinstance(keys, str) else tuple(map(GetKernelStatus, keys))


def CopyModel(existing: str, new: str, params: Mapping[str, Any] | None = None) -> None:
    model = current().catalog.copy(existing, new)
    _set_defaults(model, params or {})
    current().catalog.add(model)


def SetDefaults(model: str, params: Any, val: Any = None) -> None:
    _set_defaults(current().catalog[model], params if val is None else {params: val})


def _set_defaults(model: NestModel, params: Mapping[str, Any]) -> None:
    kernel, values = current(), model.checked(params)
    for key, value in values.items():
        if isinstance(value, Parameter) or is_sequence(value) != is_sequence(model.defaults[key]):
            raise NESTError(f"a default must be a single value, which that of {key} is not")
    if "weight" in values and kernel.settings.step > 0:
        for link in kernel.connector.links:
            if link.synapse is model and link.joins_neurons and "weight" in link.rules.common:
                raise unsupported(f"a new weight for {model.name} after Simulate")
    if kernel.passed_step > 0:
        for link in kernel.connector.links:
            if (
                link.synapse is model
                and link.learns
                and any(values.get(key, link.value(key)) != link.value(key) for key in ("lambda", "mu"))
            ):
                link.rescale_at(kernel.passed_step)
    if "delay" in values:
        values["delay"] = float(kernel.settings.delay_ms(kernel.settings.delay_steps(values["delay"])))
    is_device = model.rules.role not in ("neuron", "synapse")
    model.defaults = (
        changed(model, model.defaults, values, kernel.settings) if is_device else model.defaults | values
    )


def GetDefaults(model: str, keys: Any = None, output: str = "") -> Any:
    kernel = current()
    found = kernel.catalog[model]
    values = {key: copy.copy(found.defaults[key]) for key in found.rules.defaults()}
    names = [keys] if isinstance(keys, str) else keys
    if found.rules.role != "synapse":
        values |= facts_of(found) | {"type_id": found.original}
    else:
        values |= {"synapse_model": model, "has_delay": True, "element_type": "synapse"}
        if names is None or "num_connections" in names:
            links = [link for link in kernel.connector.links if link.synapse is found]
            values["num_connections"] = sum(map(kernel.listing.count, links))
    for key in set(names or ()) - values.keys():
        raise unsupported(f"reading the default {key} of {model}")
    result = (
        values if keys is None else values[keys] if isinstance(keys, str) else [values[key] for key in keys]
    )
    return json.dumps(result, default=lambda array: array.tolist()) if output == "json" else result


def Models(mtype: str = "all", sel: str | None = None) -> tuple[str, ...]:
    kinds = {"all": (False, True), "nodes": (False,), "synapses": (True,)}[mtype]
    return tuple(
        sorted(name for kind in kinds for name in current().catalog.names(kind) if (sel or "") in name)
    )


def Create(model: str, n: Any = 1, params: Any = None, positions: Any = None) -> NodeCollection:
    if isinstance(n, Mapping):
        n, params = 1, n
    if positions is not None:
        raise unsupported("positions")
    if int(n) != n:
        raise TypeError(f"n must be a whole number, not {n}")
    kernel = current()
    found = kernel.catalog[model]
    if found.rules.role == "synapse":
        raise NESTError(f"{model} is a synapse model")
    if found.rules.role == "neuron" and kernel.settings.step > 0:
        raise unsupported("new neurons after Simulate")
    kernel.note_addition("Create")
    nodes = collection_of(kernel.nodes.create(found, int(n), kernel.settings), kernel)
    if isinstance(creation := kernel.nodes.creations[-1], Devices) and found.rules.role != "generator":
        kernel.recorders.add(creation)
    if params:
        nodes.set(params)
    return nodes


def CreateParameter(parametertype: str, specs: Mapping[str, float]) -> Parameter:
    if parametertype == "constant":
        return as_parameter(specs["value"])
    if parametertype not in ("uniform", "uniform_int", "normal", "lognormal", "exponential"):
        raise unsupported(f"a Parameter of the type {parametertype}")
    parameter: Parameter = getattr(random, parametertype)(**specs)
    return parameter


def GetNodes(properties: Mapping[str, Any] | None = None, local_only: bool = False) -> NodeCollection:
    nodes = NodeCollection(np.arange(1, current().nodes.size + 1))
    for key, wanted in (properties or {}).items():
        nodes = nodes[[bool(np.all(value == wanted)) for value in GetStatus(nodes, key)]]
    return nodes


def GetLocalNodeCollection(nc: NodeCollection) -> NodeCollection:
    return nc


def PrintNodes() -> None:
    for creation in current().nodes.creations:
        last = f" .. {creation.first_node + creation.size - 1}" if creation.size > 1 else ""
        print(f"{creation.first_node}{last} {creation.model.name}")


def GetStatus(nodes: Any, keys: Any = None) -> tuple[Any, ...]:
    if len(nodes) == 0:
        return ()
    names = [keys] if isinstance(keys, str) else keys
    columns = nodes.get(names) if names else nodes.get()
    rows = [tuple(columns.values())] if len(nodes) == 1 else list(zip(*columns.values(), strict=True))
    if isinstance(keys, str):
        return tuple(row[0] for row in rows)
    return tuple(rows) if keys else tuple(dict(zip(columns, row, strict=True)) for row in rows)


def SetStatus(nodes: Any, params: Any, val: Any = None) -> None:
    nodes.set(params if val is None else {params: val})


def Connect(
    pre: Any, post: Any, conn_spec: Any = None, syn_spec: Any = None, return_synapsecollection: bool = False
) -> SynapseCollection | None:
    rule = conn_spec.get("rule") if isinstance(conn_spec, Mapping) else conn_spec

    def ids(nodes: Any) -> Ids:
        if isinstance(nodes, NodeCollection):
            return ids_of(nodes)
        return existing_ids(nodes) if rule == "one_to_one" else ids_of(NodeCollection(nodes))

    syn_specs = syn_spec.syn_specs if isinstance(syn_spec, CollocatedSynapses) else [syn_spec]
    if len(syn_specs) > 1 and rule not in (None, "all_to_all", "one_to_one"):
        raise unsupported(f"CollocatedSynapses with the rule {rule}")
    current().note_addition("Connect")
    current().connector.connect(ids(pre), ids(post), conn_spec, syn_specs)
    return GetConnections(pre, post) if return_synapsecollection else None


def GetConnections(
    source: NodeCollection | None = None,
    target: NodeCollection | None = None,
    synapse_model: str | None = None,
    synapse_label: int | None = None,
) -> SynapseCollection:
    if not all(nodes is None or isinstance(nodes, NodeCollection) for nodes in (source, target)):
        raise TypeError("source and target must be NodeCollections")
    sources, targets = (None if nodes is None else ids_of(nodes) for nodes in (source, target))
    return find_connections(current(), sources, targets, synapse_model, synapse_label)


def Prepare() -> None:
    current().prepare()


def Run(t: float) -> None:
    current().run(t)


def Cleanup() -> None:
    current().preparation = None


@contextmanager
def RunManager() -> Iterator[None]:
    Prepare()
    try:
        yield
    finally:
        Cleanup()


def Simulate(t: float) -> None:
    with RunManager():
        Run(t)


def Rank() -> int:
    return int(GetKernelStatus("mpi_rank"))


def NumProcesses() -> int:
    return int(GetKernelStatus("num_processes"))


def SyncProcesses() -> None:
    """There is one process to a script."""


def message(message: str, severity: int = VerbosityLevel.INFO, **_where: Any) -> None:
    if severity >= get_verbosity():
        print(message, file=sys.stderr)


def get_verbosity() -> int:
    return int(GetKernelStatus("verbosity"))


def set_verbosity(level: str) -> None:
    SetKernelStatus({"verbosity": VerbosityLevel[level.removeprefix("M_")]})
