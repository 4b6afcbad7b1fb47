"""`nest.logic`."""

from typing import Any

import numpy as np

from .parameters import Parameter, as_parameter


def conditional(condition: Parameter, param_if_true: Any, param_if_false: Any) -> Parameter:
    yes, no = as_parameter(param_if_true).draw, as_parameter(param_if_false).draw
    return Parameter(lambda rng, size: np.where(condition.draw(rng, size), yes(rng, size), no(rng, size)))
