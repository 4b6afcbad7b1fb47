"""`nest.logic`."""

from typing import Any

import numpy as np

from .parameters import Parameter, as_parameter, require_parameter

__all__ = ["conditional"]


def conditional(condition: Parameter, param_if_true: Any, param_if_false: Any) -> Parameter:
    test, yes, no = require_parameter(condition), as_parameter(param_if_true), as_parameter(param_if_false)
    return Parameter(
        lambda rng, at: np.where(test.draw_at(rng, at), yes.draw_at(rng, at), no.draw_at(rng, at)),
        f"conditional({test.text}, {yes.text}, {no.text})",
        varies=test.varies or yes.varies or no.varies,
    )
