"""`nest.math`."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import NESTError
from .parameters import Parameter, require_parameter
from .places import Places

__all__ = ["cos", "exp", "max", "min", "redraw", "sin"]

MOST_REDRAWS = 1000  # As in NEST.


def exp(parameter: Parameter) -> Parameter:
    return require_parameter(parameter).mapped(np.exp, "exp({})", parameter.law and parameter.law.exp())


def sin(parameter: Parameter) -> Parameter:
    return require_parameter(parameter).mapped(np.sin, "sin({})")


def cos(parameter: Parameter) -> Parameter:
    return require_parameter(parameter).mapped(np.cos, "cos({})")


def min(parameter: Parameter, value: float) -> Parameter:
    return _clipped(parameter, -np.inf, float(value), f"min({{}}, {float(value)})")


def max(parameter: Parameter, value: float) -> Parameter:
    return _clipped(parameter, float(value), np.inf, f"max({{}}, {float(value)})")


def redraw(parameter: Parameter, min: float, max: float) -> Parameter:
    if min > max:
        raise NESTError(f"redraw needs min <= max, not {min} and {max}")

    def draw(rng: np.random.Generator, places: Places) -> NDArray[Any]:
        values = np.empty(places.size)
        outside = np.arange(places.size)
        for _ in range(MOST_REDRAWS):
            values[outside] = drawn = parameter.draw_at(rng, places.only(outside))
            outside = outside[(drawn < min) | (drawn > max)]
            if len(outside) == 0:
                return values
        raise NESTError(f"redraw found no value from {min} to {max} in {MOST_REDRAWS} draws")

    law = require_parameter(parameter).law
    text = f"redraw({parameter.text}, {float(min)}, {float(max)})"
    return Parameter(draw, text, law and law.bounded(float(min), float(max), clips=False), parameter.varies)


def _clipped(parameter: Parameter, low: float, high: float, form: str) -> Parameter:
    law = require_parameter(parameter).law
    law = law and law.bounded(low, high, clips=True)
    return parameter.mapped(lambda values: np.clip(values, low, high), form, law)
