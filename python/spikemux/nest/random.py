"""`nest.random`."""

from numbers import Integral
from typing import Any

from ..plain_values import refuse_units
from .errors import FailedCast, NESTError
from .laws import Law
from .parameters import Parameter

__all__ = ["exponential", "lognormal", "normal", "uniform", "uniform_int"]


def uniform(min: float = 0.0, max: float = 1.0) -> Parameter:
    low, high = _number(min), _number(max)
    if low >= high:
        raise NESTError(f"a uniform Parameter needs min < max, not {min} and {max}")
    return Parameter(
        lambda rng, places: rng.uniform(low, high, places.size),
        f"uniform({low}, {high})",
        Law("uniform", low=low, high=high),
    )


def uniform_int(max: int) -> Parameter:
    if not isinstance(max, Integral) or max <= 0:
        error = NESTError if isinstance(max, Integral) else FailedCast
        raise error(f"a uniform_int Parameter needs an integer max > 0, not {max}")
    return Parameter(
        lambda rng, places: rng.integers(max, size=places.size).astype(float),
        f"uniform_int({int(max)})",
        varies=max > 1,
    )


def normal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    law = _law("normal", mean, std)
    return Parameter(
        lambda rng, places: rng.normal(law.mean, law.std, places.size), f"normal({law.mean}, {law.std})", law
    )


def lognormal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    law = _law("lognormal", mean, std)
    return Parameter(
        lambda rng, places: rng.lognormal(law.mean, law.std, places.size),
        f"lognormal({law.mean}, {law.std})",
        law,
    )


def exponential(beta: float = 1.0) -> Parameter:
    scale = _number(beta)
    return Parameter(
        lambda rng, places: scale * rng.exponential(size=places.size),
        f"exponential({scale})",
        varies=scale != 0,
    )


def _number(value: Any) -> float:
    refuse_units(value)
    return float(value)


def _law(kind: str, mean: float, std: float) -> Law:
    if _number(std) < 0:
        raise NESTError(f"a {kind} Parameter needs std >= 0, not {std}")
    return Law(kind, _number(mean), _number(std))
