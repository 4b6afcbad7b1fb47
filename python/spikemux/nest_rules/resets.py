"""An aeif neuron that its reset leaves at its threshold would fire without end.

NEST then fires once in each step of its solver, whose number no other solver has.
"""

from collections.abc import Callable
from typing import Any

import numpy as np


def endless_reset(model: str, values_of: Callable[[str], Any]) -> str | None:
    """What to refuse, if any of these neurons of one of NEST's models is such. It asks for few values."""
    if not model.startswith("aeif_"):
        return None
    found = np.True_
    for key in "Delta_T", "t_ref":
        if not np.any(found := found & (values_of(key) == 0)):
            return None
    if not np.any(found & (values_of("V_reset") >= values_of("V_th"))):
        return None
    return f"{model} with a Delta_T and a t_ref of 0, and a V_reset that is not below V_th"
