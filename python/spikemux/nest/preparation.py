"""NEST goes on with what it computed in Prepare. A Run in which that would show is refused."""

from collections.abc import Iterable
from contextlib import ExitStack
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.nodes import IDLE_ENTRIES, PORT_LIST, UNLIMITED
from .catalog import NestModel
from .devices import Devices
from .errors import script_line, unsupported
from .nodes import Creation
from .settings import Settings
from .windows import NEVER, Window

WINDOW_KEYS = ("origin", "start", "stop")
# NEST computes what it needs of these in Prepare, unless it solves the neuron's equation numerically.
PREPARED_KEYS = ("C_m", "tau_m", "tau_syn_ex", "tau_syn_in", PORT_LIST, "t_ref", "rate", "dt", *WINDOW_KEYS)
WAVE_KEYS = ("amplitude", "frequency", "phase", *WINDOW_KEYS)
PEAK_KEYS = ("V_peak", "V_th", "Delta_T")
OWN_PREPARED_KEYS = {
    "iaf_cond_exp": ("t_ref",),
    "iaf_cond_exp_sfa_rr": ("t_ref",),
    "iaf_cond_alpha": ("t_ref", "tau_syn_ex", "tau_syn_in"),
    "aeif_cond_exp": ("t_ref", *PEAK_KEYS),
    "aeif_cond_alpha": ("t_ref", "tau_syn_ex", "tau_syn_in", *PEAK_KEYS),
    "glif_psc": (
        *("C_m", "g", "t_ref", PORT_LIST, "asc_decay", "asc_r"),
        *("th_spike_decay", "th_voltage_decay", "th_voltage_index"),
        *("spike_dependent_threshold", "after_spike_currents", "adapting_threshold"),
    ),
    "ac_generator": WAVE_KEYS,
    "sinusoidal_poisson_generator": WAVE_KEYS,
    "ou_noise_generator": ("mean", "std", "tau", "dt", *WINDOW_KEYS),
}


def _prepared_keys(model: NestModel) -> Iterable[str]:
    if not (definition := model.rules.definition):
        return OWN_PREPARED_KEYS.get(model.original, PREPARED_KEYS)
    if not model.is_in_library:  # NESTML's code works out its internals at each change.
        return ()
    return model.rules.carried.keys() - {"I_e", *definition.description["state"]}


class Preparation:
    """What a script has changed since Prepare."""

    def __init__(self, settings: Settings) -> None:
        self.held_files = ExitStack()
        self._settings = settings
        self._addition: str | None = None
        self._old: dict[Creation, dict[str, list[Any]]] = {}

    def note_addition(self, call: str) -> None:
        self._addition = self._addition or f"the {call} at {script_line()}"

    def note_set(self, creation: Creation, values: Table) -> None:
        """Before the values change."""
        for key in _prepared_keys(creation.model):
            if key in values and key not in self._old.setdefault(creation, {}):
                self._old[creation][key] = self._column(creation, key)

    def check(self, steps: Window) -> None:
        if change := self._addition or self._unheeded_set(steps):
            raise unsupported(f"a Run after {change}, which NEST does not heed between Prepare and Cleanup")

    def _unheeded_set(self, steps: Window) -> str | None:
        for creation, old in self._old.items():
            keys = [key for key in old if old[key] != self._column(creation, key)]
            if keys and not self._sends_the_same_spikes(creation, steps):
                return f"a new {' and '.join(keys)} of {creation.model.name}"
        return None

    def _column(self, creation: Creation, key: str) -> list[Any]:
        column = creation.get(np.arange(creation.size), key, self._settings)
        return [each.tolist() for each in column] if key in IDLE_ENTRIES else column

    def _sends_the_same_spikes(self, creation: Creation, steps: Window) -> bool:
        if not isinstance(creation, Devices):
            return False
        for offset in range(creation.size):
            new = creation.values_of(creation.first_node + offset)
            old = {key: column[offset] for key, column in self._old[creation].items()}
            is_changed = any(new[key] != value for key, value in old.items())
            if is_changed and not self._is_heeded(creation.model.original, new | old, new, steps):
                return False
        return True

    def _is_heeded(self, model: str, old: Table, new: Table, steps: Window) -> bool:
        if model == "poisson_generator":  # It looks at its present rate before it draws with the old one.
            return bool(new["rate"] == 0)
        if model != "spike_generator":
            return False
        # It adds its present origin to its times. Only its window dates from Prepare.
        spikes = np.rint(np.asarray(new["spike_times"]) / self._settings.file_ms(1))
        spikes += self._steps(new, "origin")
        spikes = spikes[(steps.start < spikes) & (spikes <= steps.stop)]
        return bool((self._is_active(old, spikes) == self._is_active(new, spikes)).all())

    def _is_active(self, values: Table, steps: NDArray[Any]) -> NDArray[Any]:
        origin, start, stop = (self._steps(values, key) for key in WINDOW_KEYS)
        return np.asarray((origin + start < steps) & (steps <= origin + stop))

    def _steps(self, values: Table, key: str) -> float:
        return float(self._settings.steps_in(values[key], key) if values[key] < UNLIMITED else NEVER)
