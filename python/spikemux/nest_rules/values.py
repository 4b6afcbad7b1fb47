"""Judges the values of one NEST model."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from numbers import Real
from typing import Any

import numpy as np

from ..model import Table
from .definitions import Definition


@dataclass(frozen=True)
class Range:
    text: str
    holds: Callable[[Any], Any]


_POSITIVE = Range("above 0", lambda value: value > 0)
_NOT_NEGATIVE = Range("at least 0", lambda value: value >= 0)
# What NEST demands of the values that the program may never see: the harmless ones, and an idle device's.
RANGES = {
    **dict.fromkeys(["tau_Ca", "beta_Ca", "tau_syn", "tau"], _POSITIVE),
    **dict.fromkeys(["dt", "interval"], Range("above 0 and finite", lambda ms: (ms > 0) & (ms < np.inf))),
    **dict.fromkeys(["ignore_and_spike_interval", "ignore_and_spike_offset"], _POSITIVE),
    **dict.fromkeys(["Ca", "rho", "rate", "std", "origin", "start", "stop", "precision"], _NOT_NEGATIVE),
    **dict.fromkeys(["spike_buffer_grow_extra", "spike_buffer_shrink_limit", "wfr_tol"], _NOT_NEGATIVE),
    **dict.fromkeys(["wfr_max_iterations", "wfr_comm_interval", "buffer_size_target_data"], _POSITIVE),
    **dict.fromkeys(["eprop_update_interval", "eprop_learning_window"], _POSITIVE),
    "gsl_error_tol": _POSITIVE,
    "synapse_label": _NOT_NEGATIVE,
    "spike_buffer_shrink_spare": Range("from 0 to 1", lambda value: 0 <= value <= 1),
    "wfr_interpolation_order": Range("0, 1 or 3", lambda value: value in (0, 1, 3)),
}


@dataclass(frozen=True)
class ValueRules:
    """Each table holds NEST's defaults."""

    role: str  # neuron, generator, spike_recorder, multimeter, weight_recorder or synapse.
    carried: Table  # These go into the model.
    harmless: Table = field(default_factory=dict)  # No value of these changes a spike.
    fixed: Table = field(default_factory=dict)  # A model can express only their defaults.
    reported: frozenset[str] = frozenset()  # NEST's bookkeeping, which a script cannot set.
    signed: tuple[str, ...] = ()  # This model takes any number for these, whatever RANGES say.
    definition: Definition | None = None  # If a script has defined it in NESTML.

    def defaults(self) -> Table:
        return self.carried | self.harmless | self.fixed

    @cached_property
    def keys_in_nest(self) -> frozenset[str]:
        return self.reported.union(self.defaults())

    def knows(self, key: str) -> bool:
        """Whether NEST has the key for this model."""
        is_generated = self.definition is not None and self.definition.has_key_of_nestml(str(key))
        return key in self.keys_in_nest or is_generated

    def obstacles(self, values: Mapping[str, Any]) -> Iterator[str]:
        """The keys whose values a model cannot express."""
        for key, value in values.items():
            if key in self.fixed:
                if not is_default(value, self.fixed[key]):
                    yield key
            elif not self.knows(key):
                yield key


def is_default(value: Any, default: Any) -> bool:
    if hasattr(default, "__len__"):  # Each such default is empty.
        return hasattr(value, "__len__") and len(value) == 0
    values = (
        np.ravel(value) if isinstance(value, np.ndarray) else value if hasattr(value, "__len__") else [value]
    )
    # Only a number is compared: a Parameter's `==` gives a Parameter, which is true.
    return all(isinstance(each, Real | np.bool_) and each == default for each in values)
