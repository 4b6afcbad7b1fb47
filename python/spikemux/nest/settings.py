"""The kernel attributes that a script can set, and the clock."""

import enum
from collections.abc import Mapping
from copy import copy
from typing import Any

import numpy as np

from ..model import Table
from .errors import NESTError, unsupported
from .seeding import Draws, Seeding

MS_PER_TIC = 0.001


def in_tics(time_ms: Any) -> Any:
    """As floats, with NEST's rounding of halves."""
    return np.floor(np.multiply(time_ms, 1000.0) + 0.5)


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
_FIXED = {"tics_per_ms": 1000, "dict_miss_is_error": True, "off_grid_spiking": False}


class Settings:
    def __init__(self) -> None:
        self.values: Table = _USED | _HARMLESS | _FIXED
        self.step = 0  # The last one that was simulated.
        self.seeding = Seeding(_USED["rng_seed"])
        self._model_seed: int | None = None

    def set(self, values: Mapping[str, Any], has_nodes: bool) -> None:
        """All of them, or none."""
        checked: Table = {}
        for key, value in values.items():
            checked |= self._checked(key, value, has_nodes)
        trial = copy(self)
        trial.values = self.values | checked
        least, most = trial.delay_limits()
        if least is not None and not 1 <= least <= (least if most is None else most):
            raise NESTError("min_delay must be at least the resolution, and at most max_delay")
        self.values |= checked
        if "rng_seed" in checked:
            self.seeding = Seeding(checked["rng_seed"])

    def _checked(self, key: str, value: Any, has_nodes: bool) -> Table:
        if key == "total_num_virtual_procs":
            key = "local_num_threads"
        if key == "biological_time" and value == self.step == 0:
            return {}
        if key not in self.values or (key in _FIXED and value != _FIXED[key]):
            raise unsupported(f"setting the kernel attribute {key} to {value!r}")
        if (
            key in ("resolution", "local_num_threads")
            and value != self.values[key]
            and (has_nodes or self.step)
        ):
            raise NESTError(f"{key} cannot change once there are nodes or time has passed")
        if key == "resolution":
            tics = value / MS_PER_TIC
            if tics < 0.5 or abs(tics - round(tics)) > 1e-6:
                raise NESTError(f"the resolution must be a multiple of {MS_PER_TIC} ms, not {value}")
            value = round(tics) * MS_PER_TIC
        elif key in ("rng_seed", "local_num_threads"):
            if value != int(value) or not 0 < value < 1 << 32:
                raise NESTError(f"{key} must be a whole number from 1 to 2^32 - 1, not {value}")
            value = int(value)
        return {key: value}

    @property
    def rng(self) -> np.random.Generator:
        """For the draws that NumPy makes."""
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
        steps = int(time_ms * 1000) // self.step_us
        return steps + int(self.delay_ms(steps) < time_ms)

    def delay_limits(self) -> tuple[int | None, int | None]:
        """The script's min_delay and max_delay in steps, which NEST rounds outwards."""
        low, high = (self.values[key] for key in ("min_delay", "max_delay"))
        least, most = (None if limit is None else self.steps_reaching(limit) for limit in (low, high))
        return None if least is None else least - int(self.nest_ms(least) > low), most

    def nest_ms(self, steps: Any) -> Any:
        """With NEST's rounding, so that a time prints as it does there."""
        return steps * self.step_us * MS_PER_TIC

    def file_ms(self, steps: int) -> float:
        """With the fewest digits, for a model file."""
        return steps * self.step_us / 1000

    def model_seed(self) -> int:
        """The one that `--seed` replaces in a written model: the first that the program draws with."""
        if self._model_seed is None:
            self._model_seed = self.seeding.seed
        return self._model_seed

    def draws(self, kind: str, first_id: int, streams: int = 1) -> Draws:
        """The next of a kind: of a value, of wiring or of noise."""
        seed = None if self.seeding.seed == self.model_seed() else self.seeding.seed
        return Draws(seed, self.seeding.take_streams(kind, streams), first_id)
