"""The kernel's attributes."""

import resource
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, NoReturn

from ..nest_rules.names import KERNEL_ATTRIBUTES
from .backends import BACKENDS
from .delays import LONGEST
from .errors import Mistake, NESTError, WrongObject, WrongValue, missing_name, partly_done_if
from .kernel import Kernel
from .other_names import is_in_nest
from .pairs import RULES
from .settings import MS_PER_TIC, NEST_VERSION, RNG_TYPES
from .status import Status

# What a script asks before it uses a part of NEST. `have_gsl` stands for the conductance-based neurons.
BUILD_INFO: dict[str, Any] = {
    "version": NEST_VERSION,
    "threads_model": "openmp",
    **{f"have_{part}": True for part in ("gsl", "threads")},
    **{f"have_{part}": False for part in ("boost", "hdf5", "mpi", "music", "sionlib")},
}
_SETTABLE = (
    "biological_time",
    "min_delay",
    "max_delay",
    "total_num_virtual_procs",
    "structural_plasticity_synapses",
)
MOST_TICS = 2**60 - 1  # Of a finite time in NEST.

# The attributes that follow from the kernel's state.
_DERIVED: dict[str, Callable[[Kernel], Any]] = {
    "biological_time": lambda kernel: kernel.settings.nest_ms(kernel.settings.step),
    "min_delay": lambda kernel: kernel.delays.shown_ms(kernel.slice_steps),
    "max_delay": lambda kernel: kernel.delays.shown_ms(kernel.delays.extreme(LONGEST)),
    "ms_per_tic": lambda _: MS_PER_TIC,
    "tics_per_step": lambda kernel: kernel.settings.step_us,
    "build_info": lambda _: Status(BUILD_INFO, _refuse_build_info),
    "local_spike_counter": lambda kernel: kernel.spikes_of_last_run(),
    "modules": lambda _: [],
    "rng_types": lambda _: list(RNG_TYPES),
    "off_grid_spiking": lambda _: False,
    "prepared": lambda kernel: kernel.preparation is not None,
    "to_do": lambda _: 0,
    "T_max": lambda kernel: kernel.settings.nest_ms(MOST_TICS // kernel.settings.step_us),
    "T_min": lambda kernel: -get_attribute(kernel, "T_max"),
    "max_num_syn_models": lambda _: 511,
    "growth_factor_buffer_spike_data": lambda _: 1.5,
    # Only what is refused here makes use of these.
    "growth_curves": lambda _: ["gaussian", "linear", "sigmoid"],
    "structural_plasticity_synapses": lambda _: {},
    "stimulation_backends": lambda _: [],
    "num_corrections": lambda _: 0,
    "recv_buffer_size_secondary_events": lambda _: 0,
    "send_buffer_size_secondary_events": lambda _: 0,
    "network_size": lambda kernel: kernel.nodes.size,
    "num_connections": lambda kernel: kernel.listing.total(kernel.connector.links),
    "num_processes": lambda _: 1,  # However many simulate, one script sees all nodes and all spikes.
    "mpi_rank": lambda _: 0,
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


def all_attributes(kernel: Kernel) -> Status:
    """If the spikes cannot be counted, that shows only when the script asks for them."""
    obstacle = kernel.obstacle_to_counting()
    keys = (kernel.settings.values | _DERIVED).keys() - ({"local_spike_counter"} if obstacle else set())
    return Status({key: get_attribute(kernel, key) for key in sorted(keys)}, partial(_refuse, obstacle))


def _refuse(obstacle_to_counting: BaseException | None, key: str) -> NoReturn:
    if obstacle_to_counting and key == "local_spike_counter":
        raise obstacle_to_counting
    raise missing_name(f"nest.{key}", key in KERNEL_ATTRIBUTES)


def _refuse_build_info(key: str) -> NoReturn:
    raise missing_name(f"{key} of nest.build_info", is_in_nest=True)


def get_attribute(kernel: Kernel, key: str) -> Any:
    if key in _DERIVED:
        return _DERIVED[key](kernel)
    if key not in kernel.settings.values:
        raise missing_name(f"nest.{key}", is_in_nest(f"nest.{key}"))
    return kernel.settings.values[key]


def require_settable(key: str, error: type[Mistake]) -> None:
    """In NEST, an assignment and a call raise different classes."""
    if key not in KERNEL_ATTRIBUTES:
        raise error(f"neither NEST nor spikemux.nest supports setting the kernel attribute {key}")
    if key in _DERIVED and key not in _SETTABLE:
        raise error(f"the kernel attribute {key} can only be read")


def set_attributes(kernel: Kernel, values: Mapping[str, Any]) -> None:
    settings = kernel.settings
    if not isinstance(values, Mapping):
        raise WrongObject("the kernel's attributes must be given as a dict")
    if values.get("dict_miss_is_error", True):  # Otherwise that is refused below.
        for key in values:
            require_settable(key, WrongValue)
    if values.keys() & {"min_delay", "max_delay"} and kernel.connector.links:
        raise NESTError("min_delay and max_delay cannot be set once there are connections")
    with partly_done_if(lambda: len(values.keys() - {"max_delay", "total_num_virtual_procs"}) > 1):
        settings.set(values, is_begun=kernel.nodes.size > 0 or kernel.catalog.is_changed)
    if "resolution" in values:
        kernel.catalog.move_to_grid(settings)
