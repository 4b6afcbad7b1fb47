"""The kernel's attributes."""

import resource
from collections.abc import Callable, Mapping
from typing import Any

from .delays import LONGEST
from .devices import BACKENDS
from .errors import NESTError, unsupported
from .kernel import Kernel
from .pairs import RULES
from .parameters import Parameter
from .settings import MS_PER_TIC

# The attributes that follow from the kernel's state.
_DERIVED: dict[str, Callable[[Kernel], Any]] = {
    "biological_time": lambda kernel: kernel.settings.nest_ms(kernel.settings.step),
    "min_delay": lambda kernel: kernel.settings.nest_ms(kernel.slice_steps),
    "max_delay": lambda kernel: kernel.settings.nest_ms(kernel.delays.extreme(LONGEST)),
    "ms_per_tic": lambda _: MS_PER_TIC,
    "tics_per_step": lambda kernel: kernel.settings.step_us,
    "to_do": lambda _: 0,
    "network_size": lambda kernel: kernel.nodes.size,
    "num_connections": lambda kernel: sum(map(kernel.listing.count, kernel.connector.links)),
    "num_processes": lambda _: 1,  # However many simulate, one script sees all nodes and all spikes.
    "mpi_rank": lambda kernel: kernel.options.hosts.rank(),
    "total_num_virtual_procs": lambda kernel: kernel.settings.values["local_num_threads"],
    "node_models": lambda kernel: kernel.catalog.names(of_synapses=False),
    "synapse_models": lambda kernel: kernel.catalog.names(of_synapses=True),
    "connection_rules": lambda _: sorted(RULES),
    "recording_backends": lambda _: sorted(BACKENDS),
    "memory_size": lambda _: resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,  # The script's own, in kB.
    # The network is built within Simulate.
    "time_construction_create": lambda _: 0.0,
    "time_construction_connect": lambda _: 0.0,
    "time_simulate": lambda kernel: kernel.simulate_s,
}


def attribute_names(kernel: Kernel) -> list[str]:
    return sorted(kernel.settings.values | _DERIVED)


def get_attribute(kernel: Kernel, key: str) -> Any:
    if key in _DERIVED:
        return _DERIVED[key](kernel)
    if key not in kernel.settings.values:
        raise unsupported(f"the kernel attribute {key}")
    return kernel.settings.values[key]


def set_attributes(kernel: Kernel, values: Mapping[str, Any]) -> None:
    settings = kernel.settings
    if values.keys() & {"min_delay", "max_delay"} and kernel.connector.links:
        raise NESTError("min_delay and max_delay cannot be set once there are connections")
    for key in (key for key, value in values.items() if isinstance(value, Parameter)):
        raise unsupported(f"a Parameter as the kernel attribute {key}")
    settings.set(values, has_nodes=kernel.nodes.size > 0)
    if "resolution" in values:
        kernel.catalog.move_to_grid(settings)
