"""NEST's `Parameter`: a recipe for random values."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace
from numbers import Real
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import unknown_name, unsupported
from .laws import Law
from .seeding import Draws

Draw = Callable[[np.random.Generator, int], NDArray[Any]]


class Parameter:
    """The program draws one that has a `law`, at any size. NumPy draws any other, into a list."""

    __array_ufunc__ = None  # A NumPy number on the left leaves the operator to this class.

    def __init__(self, draw: Draw, law: Law | None = None) -> None:
        self.draw = draw
        self.law = law

    def mapped(self, function: Callable[[NDArray[Any]], Any], law: Law | None = None) -> Parameter:
        return Parameter(lambda rng, size: function(self.draw(rng, size)), law)

    def with_draws(self, draws: Draws) -> Parameter:
        """For one that has a law. Its values are then settled, though the program has yet to draw them."""
        assert self.law is not None
        return Parameter(self.draw, replace(self.law, draws=draws))

    def __getattr__(self, name: str) -> Any:
        raise unknown_name(f"Parameter.{name}")

    def _combined(self, function: Callable[[Any, Any], Any], other: Any, law: Law | None = None) -> Parameter:
        """Both sides are drawn on their own, as in NEST, even if they are the same object."""
        draw = as_parameter(other).draw
        return Parameter(lambda rng, size: function(self.draw(rng, size), draw(rng, size)).astype(float), law)

    def __add__(self, other: Any) -> Parameter:
        law = self.law.plus(float(other)) if self.law and isinstance(other, Real) else None
        return self._combined(np.add, other, law)

    def __mul__(self, other: Any) -> Parameter:
        law = self.law.times(float(other)) if self.law and isinstance(other, Real) else None
        return self._combined(np.multiply, other, law)

    __radd__ = __add__
    __rmul__ = __mul__

    def __pos__(self) -> Parameter:
        return self

    def __neg__(self) -> Parameter:
        return self * -1

    def __sub__(self, other: Any) -> Parameter:
        return self + -other

    def __rsub__(self, other: Any) -> Parameter:
        return -self + other

    def __truediv__(self, other: Any) -> Parameter:
        law = self.law.times(1 / float(other)) if self.law and isinstance(other, Real) and other else None
        return self._combined(np.divide, other, law)

    def __rtruediv__(self, other: Any) -> Parameter:
        return as_parameter(other) / self

    def __pow__(self, exponent: float) -> Parameter:
        return self._combined(np.power, float(exponent))

    def __lt__(self, other: Any) -> Parameter:
        return self._combined(np.less, other)

    def __le__(self, other: Any) -> Parameter:
        return self._combined(np.less_equal, other)

    def __gt__(self, other: Any) -> Parameter:
        return self._combined(np.greater, other)

    def __ge__(self, other: Any) -> Parameter:
        return self._combined(np.greater_equal, other)

    def __eq__(self, other: Any) -> Parameter:  # type: ignore[override]
        return self._combined(np.equal, other)

    def __ne__(self, other: Any) -> Parameter:  # type: ignore[override]
        return self._combined(np.not_equal, other)

    def is_spatial(self) -> bool:
        return False

    def GetValue(self) -> float:
        from .kernel import current  # The kernel's modules import this one.

        return float(self.draw(current().settings.rng, 1)[0])


def as_parameter(value: Any) -> Parameter:
    if isinstance(value, Parameter):
        return value
    if not isinstance(value, Real):
        raise unsupported(f"arithmetic of a Parameter with {type(value).__name__}")
    return Parameter(lambda _, size: np.full(size, float(value)))
