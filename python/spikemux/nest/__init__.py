"""PyNEST on spikemux. It notes a script's wishes as populations and rules, and builds nothing until Simulate.

From the script to the program:

- functions, collection, synapse_collection, random, math, logic: what a script calls.
- kernel: holds all that follows. attributes, node_status and link_status get and set its values.
- settings, catalog, nodes (neurons, devices), connect (conn_spec, links, pieces, pairs): what was asked for.
- description (wiring, stimuli, meters): the same as a model.
- runner or model_writer (stages): simulates or saves that model.
- recorders (recording), readings, listing: bring spikes, samples and weights back.
- hosts (round, host_link): the scripts of several machines.
"""

import sys
from types import ModuleType
from typing import Any

from ..errors import UnsupportedError
from . import logic, math, random, raster_plot, voltage_trace
from .collection import NodeCollection
from .errors import NESTError, unknown_name
from .functions import (
    Cleanup,
    CollocatedSynapses,
    Connect,
    CopyModel,
    Create,
    CreateParameter,
    GetConnections,
    GetDefaults,
    GetKernelStatus,
    GetLocalNodeCollection,
    GetNodes,
    GetStatus,
    Models,
    NumProcesses,
    Prepare,
    PrintNodes,
    Rank,
    ResetKernel,
    Run,
    RunManager,
    SetDefaults,
    SetKernelStatus,
    SetStatus,
    Simulate,
    SyncProcesses,
    get_verbosity,
    message,
    set_verbosity,
)
from .other_names import refuse_other_names
from .parameters import Parameter
from .settings import VerbosityLevel
from .synapse_collection import SynapseCollection

__version__ = "3.10.0"  # Of the NEST whose interface this is.
__all__ = [
    "Cleanup",
    "CollocatedSynapses",
    "Connect",
    "CopyModel",
    "Create",
    "CreateParameter",
    "GetConnections",
    "GetDefaults",
    "GetKernelStatus",
    "GetLocalNodeCollection",
    "GetNodes",
    "GetStatus",
    "Models",
    "NESTError",
    "NodeCollection",
    "NumProcesses",
    "Parameter",
    "Prepare",
    "PrintNodes",
    "Rank",
    "ResetKernel",
    "Run",
    "RunManager",
    "SetDefaults",
    "SetKernelStatus",
    "SetStatus",
    "Simulate",
    "SynapseCollection",
    "SyncProcesses",
    "VerbosityLevel",
    "get_verbosity",
    "logic",
    "math",
    "message",
    "random",
    "raster_plot",
    "set_verbosity",
    "voltage_trace",
]


class _NestModule(ModuleType):
    """Makes the kernel's attributes those of the module, as in `nest.resolution = 0.1`."""

    def __getattr__(self, name: str) -> Any:
        try:
            return GetKernelStatus(None if name == "kernel_status" else name)
        except UnsupportedError:
            raise unknown_name(f"nest.{name}") from None

    def __setattr__(self, name: str, value: Any) -> None:
        if name in vars(self) or name.startswith("__") or isinstance(value, ModuleType):
            super().__setattr__(name, value)
        else:
            SetKernelStatus({name: value})

    def get(self, *keys: str) -> Any:
        return GetKernelStatus(keys[0] if len(keys) == 1 else keys or None)

    def set(self, **values: Any) -> None:
        SetKernelStatus(values)


sys.modules[__name__].__class__ = _NestModule
refuse_other_names(logic, math, random, raster_plot, voltage_trace)
