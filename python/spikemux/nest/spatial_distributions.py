"""`nest.spatial_distributions`. Each uses its `x` once where it can, which gives the tightest bounds."""

import math
from typing import Any

from .conversion import single
from .errors import NESTError, unsupported
from .math import cos, exp
from .math import max as at_least
from .parameters import Parameter, require_parameter

__all__ = ["exponential", "gabor", "gamma", "gaussian", "gaussian2D"]


def exponential(x: Parameter, beta: float = 1.0) -> Parameter:
    return exp(require_parameter(x, NESTError) * (-1 / _positive("beta", beta)))


def gaussian(x: Parameter, mean: float = 0.0, std: float = 1.0) -> Parameter:
    return exp(_from(require_parameter(x, NESTError), mean) ** 2 * (-0.5 / _positive("std", std) ** 2))


def gaussian2D(
    x: Parameter,
    y: Parameter,
    mean_x: float = 0.0,
    mean_y: float = 0.0,
    std_x: float = 1.0,
    std_y: float = 1.0,
    rho: float = 0.0,
) -> Parameter:
    if not -1 < rho < 1:
        raise NESTError(f"rho must lie between -1 and 1, not {rho}")
    u = _from(require_parameter(x, NESTError), mean_x) / _positive("std_x", std_x)
    v = _from(require_parameter(y, NESTError), mean_y) / _positive("std_y", std_y)
    free_part = u - _repeatable(v) * rho if rho else u
    return exp(free_part**2 * (-0.5 / (1 - rho**2)) + v**2 * -0.5)


def gamma(x: Parameter, kappa: float = 1.0, theta: float = 1.0) -> Parameter:
    kappa, theta = _positive("kappa", kappa), _positive("theta", theta)
    return _repeatable(x) ** (kappa - 1) * exponential(x, theta) * (theta**-kappa / math.gamma(kappa))


def gabor(
    x: Parameter,
    y: Parameter,
    theta: float = 0.0,
    gamma: float = 1.0,
    std: float = 1.0,
    lam: float = 1.0,
    psi: float = 0.0,
) -> Parameter:
    x, y = _repeatable(x), _repeatable(y)
    cosine, sine = math.cos(math.radians(theta)), math.sin(math.radians(theta))
    along, across = x * cosine + y * sine, y * cosine - x * sine
    std = _positive("std", std)
    envelope = gaussian2D(along, across, std_x=std / _positive("gamma", gamma), std_y=std)
    return envelope * at_least(cos(across * (2 * math.pi / lam) + math.radians(psi)), 0)


def _from(x: Parameter, mean: float) -> Parameter:
    return x - mean if mean else x


def _positive(key: str, value: Any) -> float:
    if not (number := single(key, value, 0.0)) > 0:
        raise NESTError(f"{key} must be above 0, not {value}")
    return float(number)


def _repeatable(x: Parameter) -> Parameter:
    """NEST draws it once for all its uses in a formula, and an expression would draw for each."""
    if require_parameter(x, NESTError).is_random:
        raise unsupported("a random Parameter within gamma, gabor, or a gaussian2D that has a rho")
    return x
