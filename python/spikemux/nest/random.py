"""`nest.random`."""

from ..plain_values import refuse_units
from .errors import NESTError
from .laws import Law
from .parameters import Parameter


def uniform(min: float = 0.0, max: float = 1.0) -> Parameter:
    _require_plain(min, max)
    if min >= max:
        raise NESTError(f"a uniform Parameter needs min < max, not {min} and {max}")
    law = Law("uniform", low=float(min), high=float(max))
    return Parameter(lambda rng, size: rng.uniform(min, max, size), law)


def uniform_int(max: int) -> Parameter:
    if max <= 0:
        raise NESTError(f"a uniform_int Parameter needs max > 0, not {max}")
    return Parameter(lambda rng, size: rng.integers(max, size=size).astype(float))


def normal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    return Parameter(lambda rng, size: rng.normal(mean, std, size), _law("normal", mean, std))


def lognormal(mean: float = 0.0, std: float = 1.0) -> Parameter:
    return Parameter(lambda rng, size: rng.lognormal(mean, std, size), _law("lognormal", mean, std))


def exponential(beta: float = 1.0) -> Parameter:
    _require_plain(beta)
    return Parameter(lambda rng, size: beta * rng.exponential(size=size))


def _require_plain(*values: float) -> None:
    for value in values:
        refuse_units(value)


def _law(kind: str, mean: float, std: float) -> Law:
    _require_plain(mean, std)
    if std < 0:
        raise NESTError(f"a {kind} Parameter needs std >= 0, not {std}")
    return Law(kind, float(mean), float(std))
