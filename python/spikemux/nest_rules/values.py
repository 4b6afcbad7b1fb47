"""Judges the values of one NEST model."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from numbers import Real
from typing import Any

import numpy as np

from ..model import Table


@dataclass(frozen=True)
class ValueRules:
    """Each table holds NEST's defaults."""

    role: str  # neuron, generator, spike_recorder, multimeter or synapse.
    carried: Table  # These go into the model.
    harmless: Table = field(default_factory=dict)  # No value of these changes a spike.
    fixed: Table = field(default_factory=dict)  # A model can express only their defaults.
    reported: frozenset[str] = frozenset()  # NEST's bookkeeping, which a script cannot set.

    def defaults(self) -> Table:
        return self.carried | self.harmless | self.fixed

    def obstacles(self, values: Mapping[str, Any]) -> Iterator[str]:
        """The keys whose values a model cannot express."""
        for key, value in values.items():
            if key in self.fixed:
                if not is_default(value, self.fixed[key]):
                    yield key
            elif key not in self.carried and key not in self.harmless and key not in self.reported:
                yield key


def is_default(value: Any, default: Any) -> bool:
    if hasattr(default, "__len__"):  # Each such default is empty.
        return hasattr(value, "__len__") and len(value) == 0
    values = value if hasattr(value, "__len__") else [value]
    # Only a number is compared: a Parameter's `==` gives a Parameter, which is true.
    return all(isinstance(each, Real | np.bool_) and each == default for each in values)
