"""The kernel attributes that a script can set, and the clock."""

import enum
import os
from collections.abc import Hashable, Mapping
from copy import copy
from typing import Any

import numpy as np

from ..model import Table
from .conversion import single
from .errors import NESTError, say, unsupported
from .listed_draws import ListedDraws
from .seeding import Draws, Seeding, Train

NEST_VERSION = "3.11.0"  # Of the NEST whose interface and defaults these are.
MS_PER_TIC = 0.001


def in_tics(time_ms: Any) -> Any:
    """As floats, with NEST's rounding of halves."""
    return np.floor(time_ms * 1000.0 + 0.5)


class VerbosityLevel(enum.IntEnum):
    ALL = 0
    DEBUG = 5
    STATUS = 7
    INFO = 10
    PROGRESS = 15
    DEPRECATED = 18
    WARNING = 20
    ERROR = 30
    FATAL = 40
    QUIET = 100


_USED: Table = {
    "resolution": 0.1,
    "rng_seed": 143202461,
    "local_num_threads": 1,  # It decides the order of events and the names of files, not the layout.
    "min_delay": None,
    "max_delay": None,
    "data_path": "",
    "data_prefix": "",
    "overwrite_files": False,
    "print_time": False,
    "verbosity": VerbosityLevel.INFO,
}
# These tune NEST's own machinery, or serve models that are refused.
_HARMLESS = {
    "rng_type": "mt19937_64",
    "adaptive_target_buffers": True,
    "buffer_size_spike_data": 2,
    "buffer_size_target_data": 2,
    "growth_factor_buffer_target_data": 1.5,
    "max_buffer_size_target_data": 16777216,
    "spike_buffer_grow_extra": 0.5,
    "spike_buffer_shrink_limit": 0.2,
    "spike_buffer_shrink_spare": 0.1,
    "use_compressed_spikes": True,
    "keep_source_table": True,
    "update_time_limit": float("inf"),
    "use_wfr": True,
    "wfr_comm_interval": 1.0,
    "wfr_tol": 0.0001,
    "wfr_max_iterations": 15,
    "wfr_interpolation_order": 3,
    "structural_plasticity_update_interval": 10000.0,
    "eprop_update_interval": 1000.0,
    "eprop_learning_window": 1000.0,
    "eprop_reset_neurons_on_update": True,
}
_FIXED = {"tics_per_ms": 1000.0, "dict_miss_is_error": True}
RNG_TYPES = ("Philox_32", "Philox_64", "Threefry_32", "Threefry_64", "mt19937", "mt19937_64")
_ALL = _USED | _HARMLESS | _FIXED
# NEST's ResetKernel leaves these as they are ...
_LASTING = (
    *("data_path", "data_prefix", "verbosity"),
    *("adaptive_target_buffers", "buffer_size_spike_data", "buffer_size_target_data"),
    *("growth_factor_buffer_target_data", "max_buffer_size_target_data"),
    *("eprop_learning_window", "eprop_reset_neurons_on_update", "eprop_update_interval"),
)
# ... and then takes these from the environment, as its start does.
_VARIABLES = {"data_path": "NEST_DATA_PATH", "data_prefix": "NEST_DATA_PREFIX"}


class Settings:
    def __init__(self, wiring: str | None, before_reset: Mapping[str, Any] | None = None) -> None:
        self.wiring = wiring  # As in a model file.
        self.values: Table = _ALL | {key: (before_reset or _ALL)[key] for key in _LASTING}
        self.step = 0  # The last one that was simulated.
        self.slice_steps = 1  # NEST's min_delay, at the last Simulate.
        self.seeding = Seeding(_USED["rng_seed"])
        self.listed_draws = ListedDraws()
        self._model_seed: int | None = None
        self._delay_limits: tuple[int, int] | None = None
        given = {key: os.environ[name] for key, name in _VARIABLES.items() if name in os.environ}
        self.set(given, is_begun=False)

    def set(self, values: Mapping[str, Any], is_begun: bool) -> None:
        """All of them, or none. Nodes and changed models begin a network."""
        checked: Table = {}
        # What is lacking here comes first: with another tics_per_ms, NEST takes other resolutions.
        for key, value in sorted(values.items(), key=lambda each: each[0] not in _FIXED):
            own = self._checked(key, value, is_begun)
            if any(checked.get(name, each) != each for name, each in own.items()):
                raise NESTError("local_num_threads and total_num_virtual_procs must agree")
            checked |= own
        if len(checked.keys() & {"min_delay", "max_delay"}) == 1:
            raise NESTError("min_delay and max_delay must be set together")
        trial = copy(self)
        trial.values = self.values | checked
        limits = self._delay_limits
        if limits and "resolution" in checked:  # NEST rounds anew what it had rounded to the old step.
            limits = trial._rounded_outwards(*map(self.nest_ms, limits))
        if "min_delay" in checked:
            limits = trial._rounded_outwards(checked["min_delay"], checked["max_delay"])
        self._delay_limits = limits
        self.values |= checked
        if checked.keys() & {"rng_seed", "rng_type"}:
            self.seeding = Seeding(self.values["rng_seed"], self.step)

    def _checked(self, key: str, given: Any, is_begun: bool) -> Table:
        if key == "total_num_virtual_procs":
            key = "local_num_threads"
        if key == "biological_time" and single(key, given, 0.0) == self.step == 0:
            return {}
        if key == "verbosity":
            if not isinstance(given, VerbosityLevel):
                raise NESTError(f"verbosity must be one of nest.VerbosityLevel, not {given!r}")
            return {key: given}
        value = single(key, given, 0.0 if _ALL[key] is None else _ALL[key]) if key in _ALL else given
        if key not in _ALL or (key in _FIXED and value != _FIXED[key]):
            raise unsupported(f"setting the kernel attribute {key} to {value!r}")
        has_limits = key == "local_num_threads" and self.values["min_delay"] is not None
        is_fixed = is_begun or self.step > 0 or has_limits
        if key in ("resolution", "local_num_threads") and value != self.values[key] and is_fixed:
            raise NESTError(f"set {key} first: before nodes, changes of models, delay limits and Simulate")
        if key == "resolution":
            tics = value / MS_PER_TIC
            if not 0.5 <= tics < 2**62 or abs(tics - round(tics)) > 1e-6:
                raise NESTError(f"the resolution must be a multiple of {MS_PER_TIC} ms, not {value}")
            value = round(tics) * MS_PER_TIC
        elif key in ("rng_seed", "local_num_threads") and not 0 < value < 1 << 32:
            raise NESTError(f"{key} must be a whole number from 1 to 2^32 - 1, not {value}")
        elif key == "update_time_limit" and value <= 0:
            raise NESTError(f"update_time_limit must be above 0, not {value}")
        elif key == "rng_type" and value not in RNG_TYPES:
            raise NESTError(f"rng_type must be one of {', '.join(RNG_TYPES)}, not {value!r}")
        elif (key == "data_path" and value != self.values[key] and not os.path.isdir(value)) or (
            key == "data_prefix" and "/" in value
        ):
            say(f"{key} stays {self.values[key]!r}, as in NEST, since files cannot be written with {value!r}")
            return {}
        return {key: value}

    @property
    def rng(self) -> np.random.Generator:
        """For the draws that NumPy makes."""
        self.listed_draws.watch(self.seeding.rng)
        return self.seeding.rng

    @property
    def step_us(self) -> int:
        return int(round(self.values["resolution"] / MS_PER_TIC))

    def steps_in(self, time_ms: float, name: str) -> int:
        steps, rest = divmod(int(in_tics(time_ms)), self.step_us)
        if rest != 0:
            raise NESTError(f"{name} must be a multiple of the resolution, not {time_ms}")
        return steps

    def delay_steps(self, delay_ms: Any) -> Any:
        return np.floor(np.multiply(delay_ms, 1 / self.file_ms(1)) + 0.5)

    def delay_ms(self, steps: Any) -> Any:
        """NEST rounds a connection's delay in another way than a time."""
        return steps * self.file_ms(1)

    def steps_reaching(self, time_ms: float) -> int:
        """With the operations of NEST, whose last bits decide for a time on the grid."""
        steps = int(time_ms * 1000) // self.step_us
        return steps + int(self.delay_ms(steps * self.step_us * (1 / self.step_us)) < time_ms)

    def delay_limits(self) -> tuple[int | None, int | None]:
        """The script's min_delay and max_delay in steps."""
        return self._delay_limits or (None, None)

    def _rounded_outwards(self, low_ms: float, high_ms: float) -> tuple[int, int]:
        least, most = self.steps_reaching(low_ms), self.steps_reaching(high_ms)
        least -= int(self.nest_ms(least) > low_ms)
        if not 1 <= least <= most:
            raise NESTError("min_delay must be at least the resolution, and at most max_delay")
        return least, most

    def nest_ms(self, steps: Any) -> Any:
        """With NEST's rounding, so that a time prints as it does there."""
        return steps * self.step_us * MS_PER_TIC

    def file_ms(self, steps: int) -> float:
        """With the fewest digits, for a model file."""
        return steps * self.step_us / 1000

    def model_seed(self) -> int:
        """The first that the program draws with. In a model file, all later ones change with it."""
        if self._model_seed is None:
            self._model_seed = self.seeding.seed
        return self._model_seed

    def draws(self, kind: str, first_id: int, streams: int = 1) -> Draws:
        """The next of a kind: of a value, of wiring or of noise."""
        return self.draws_of(self.seeding.take_streams(kind, streams), first_id)

    def draws_of(self, stream: int, first_id: int, seeding: Seeding | None = None) -> Draws:
        first, last = self.model_seed(), (seeding or self.seeding).seed
        return Draws(None if last == first else (first, last), stream, first_id)

    def train(self, owner: Hashable) -> Train:
        return self.seeding.train(owner, self.step)
