"""PyNEST on spikemux. It notes a script's wishes as populations and rules, and builds nothing until Simulate.

From the script to the program:

- boundary: every call of a script passes it. conversion: takes the values of that call.
- functions, collection, synapse_collection, random, math, logic: what a script calls.
- spatial, spatial_distributions, spatial_functions, spatial_plots, masks: the same, about positions.
- kernel: holds all that follows. attributes, node_status and link_status get and set its values.
- settings, catalog, nodes (neurons, devices), connect (conn_spec, links, pieces, pairs): what was asked for.
- disconnect, removals, rewiring: connections that go, and those that come after a Simulate.
- layers (layer_spec, places), sketch: ask the program for positions, and about a Connect that uses them.
- description (wiring, stimuli, meters): the same as a model.
- live (edits, messages, server, transcript): simulates that model. model_writer (stages): saves it.
- recorders (arrivals, recording), learned, listing: bring spikes, samples and weights back.
- recollection, earlier_start: give a script that is started again the answers of its kept runs.
- crew: brings other machines into the runs of `live`.
"""

import sys
from types import ModuleType
from typing import Any

from . import errors, logic, math, random, raster_plot, spatial, spatial_distributions, voltage_trace
from .attributes import require_settable
from .boundary import entries
from .collection import NodeCollection
from .conversion import serialize_data, to_json
from .errors import NESTError
from .functions import (
    Cleanup,
    CollocatedSynapses,
    Connect,
    ConnectionRules,
    CopyModel,
    Create,
    CreateParameter,
    Disconnect,
    GetConnections,
    GetDefaults,
    GetKernelStatus,
    GetLocalNodeCollection,
    GetLocalVPs,
    GetNodes,
    GetStatus,
    Install,
    Models,
    Normalize,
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
from .masks import Mask
from .other_names import made_module, open_to_scripts
from .parameters import Parameter
from .settings import NEST_VERSION, VerbosityLevel
from .spatial_functions import (
    CreateMask,
    Displacement,
    Distance,
    DumpLayerConnections,
    DumpLayerNodes,
    FindCenterElement,
    FindNearestElement,
    GetPosition,
    GetSourceNodes,
    GetSourcePositions,
    GetTargetNodes,
    GetTargetPositions,
    SelectNodesByMask,
)
from .spatial_plots import PlotLayer, PlotProbabilityParameter, PlotSources, PlotTargets
from .synapse_collection import SynapseCollection

__version__ = NEST_VERSION
__all__ = [
    "CreateMask",
    "Displacement",
    "Distance",
    "DumpLayerConnections",
    "DumpLayerNodes",
    "FindCenterElement",
    "FindNearestElement",
    "GetPosition",
    "GetSourceNodes",
    "GetSourcePositions",
    "GetTargetNodes",
    "GetTargetPositions",
    "SelectNodesByMask",
    "PlotLayer",
    "PlotProbabilityParameter",
    "PlotSources",
    "PlotTargets",
    "Mask",
    "spatial",
    "spatial_distributions",
    "Cleanup",
    "CollocatedSynapses",
    "Connect",
    "ConnectionRules",
    "CopyModel",
    "Create",
    "CreateParameter",
    "Disconnect",
    "GetConnections",
    "GetDefaults",
    "GetKernelStatus",
    "GetLocalNodeCollection",
    "GetLocalVPs",
    "GetNodes",
    "GetStatus",
    "Install",
    "Models",
    "NESTError",
    "NESTErrors",
    "NodeCollection",
    "Normalize",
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
    "serialize_data",
    "set_verbosity",
    "to_json",
    "userdict",
    "voltage_trace",
]

userdict: dict[Any, Any] = {}  # The script's own.
ll_api = made_module("ll_api")
# Only the classes that are raised in the same cases as in NEST.
NESTErrors = made_module(
    "NESTErrors",
    KernelException=NESTError,
    DynamicModuleManagementError=errors.DynamicModuleManagementError,
    UnaccessedDictionaryEntry=errors.UnaccessedDictionaryEntry,
    UnknownModelName=errors.UnknownModelName,
)


@entries
class _NestModule(ModuleType):
    """Makes the kernel's attributes those of the module, as in `nest.resolution = 0.1`."""

    def __getattr__(self, name: str) -> Any:
        return GetKernelStatus(None if name == "kernel_status" else name)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in vars(self) or name.startswith("__") or isinstance(value, ModuleType):
            super().__setattr__(name, value)
        else:
            require_settable(name, errors.UnknownName)
            SetKernelStatus({name: value})

    def get(self, *keys: str) -> Any:
        return GetKernelStatus(keys[0] if len(keys) == 1 else keys or None)

    def set(self, **values: Any) -> None:
        SetKernelStatus(values)


sys.modules[__name__].__class__ = _NestModule
open_to_scripts(
    sys.modules[__name__], logic, math, random, raster_plot, spatial, spatial_distributions, voltage_trace
)
