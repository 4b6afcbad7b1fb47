"""NEST's `Parameter`: a recipe for values that are random or depend on positions."""

from __future__ import annotations

import re
from collections.abc import Callable
from dataclasses import replace
from numbers import Real
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from .boundary import entries
from .errors import Mistake, NESTError, WrongObject, WrongType, WrongValue, missing_name, unsupported
from .laws import Law
from .layers import Layer
from .places import Places
from .seeding import Draws

Draw = Callable[[np.random.Generator, Places], NDArray[Any]]

# NumPy draws one that is too long for the program. But `p = p + p` doubles the work each time.
MOST_CHARACTERS = 1_000_000
# In the text of an expression.
SPATIAL_INPUT = re.compile(r"distance|(\b|_)[xyz]\b")
RANDOM_FUNCTION = re.compile("uniform|normal|exponential")

OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "+": np.add,
    "*": np.multiply,
    "/": np.divide,
    "**": np.power,
    "<": np.less,
    "<=": np.less_equal,
    ">": np.greater,
    ">=": np.greater_equal,
    "==": np.equal,
    "!=": np.not_equal,
}


@entries
class Parameter:
    """The program draws it by its `law`, or else by its `text`. NumPy draws a few values faster, into a list.

    One that has only one value is not drawn at all, but taken as that number, with all its digits.
    """

    __array_ufunc__ = None  # A NumPy number on the left leaves the operator to this class.
    _kernels_rng: ClassVar[Callable[[], np.random.Generator]]  # The kernel, which imports this, gives it.
    _nodes_of: ClassVar[Callable[[Any], tuple[Layer | None, NDArray[Any]]]]  # So does the NodeCollection.

    def __init__(self, draw: Draw, text: str, law: Law | None = None, varies: bool = True) -> None:
        if len(text) > MOST_CHARACTERS:
            raise unsupported(f"a Parameter whose expression has more than {MOST_CHARACTERS:,} characters")
        self.draw_at = draw
        self._text = text
        self.varies = varies and not (law and law.is_one_value())
        self.law = law if self.varies else None

    @property
    def text(self) -> str:
        """As an expression of a model file, which can stand as an operand."""
        if self.varies:
            return self._text
        number = repr(self.only_value())
        return f"({number})" if number.startswith("-") else number

    @property
    def is_random(self) -> bool:
        return bool(RANDOM_FUNCTION.search(self.text))

    def draw(self, rng: np.random.Generator, size: int) -> NDArray[Any]:
        return self.draw_at(rng, Places(size))

    def only_value(self) -> float:
        """Of one that does not vary."""
        return float(self.draw(np.random.default_rng(0), 1)[0])

    def mapped(self, function: Callable[[NDArray[Any]], Any], form: str, law: Law | None = None) -> Parameter:
        """`form` is the text of the result, with {} for this one's."""
        return Parameter(
            lambda rng, places: function(self.draw_at(rng, places)), form.format(self.text), law, self.varies
        )

    def with_law(self, law: Law | None) -> Parameter:
        return Parameter(self.draw_at, self._text, law)

    def with_draws(self, draws: Draws) -> Parameter:
        """For one that has a law. Its values are then settled, though the program has yet to draw them."""
        assert self.law is not None
        return self.with_law(replace(self.law, draws=draws))

    def __getattr__(self, name: str) -> Any:
        raise missing_name(f"Parameter.{name}", is_in_nest=name == "_datum")

    def _combined(self, sign: str, other: Any, law: Law | None = None) -> Parameter:
        """Both sides are drawn on their own, as in NEST, even if they are the same object."""
        function, second = OPERATORS[sign], as_parameter(other)

        def draw(rng: np.random.Generator, places: Places) -> NDArray[Any]:
            return np.asarray(function(self.draw_at(rng, places), second.draw_at(rng, places)), float)

        return Parameter(draw, f"({self.text} {sign} {second.text})", law, self.varies or second.varies)

    def _law_with(self, other: Any, combine: Callable[[Law, float], Law | None]) -> Law | None:
        """For an operation whose sides may be swapped, if one has a law and the other one value."""
        first, second = sorted([self, as_parameter(other)], key=lambda each: not each.varies)
        return combine(first.law, second.only_value()) if first.law and not second.varies else None

    def __add__(self, other: Any) -> Parameter:
        return self._combined("+", other, self._law_with(other, Law.plus))

    def __mul__(self, other: Any) -> Parameter:
        return self._combined("*", other, self._law_with(other, Law.times))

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
        divisor = as_parameter(other)
        number = 0.0 if divisor.varies else divisor.only_value()
        law = self.law.times(1 / number) if self.law and number else None
        return self._combined("/", other, law)

    def __rtruediv__(self, other: Any) -> Parameter:
        return as_parameter(other) / self

    def __pow__(self, exponent: float) -> Parameter:
        return self._combined("**", float(exponent))

    def __lt__(self, other: Any) -> Parameter:
        return self._combined("<", other)

    def __le__(self, other: Any) -> Parameter:
        return self._combined("<=", other)

    def __gt__(self, other: Any) -> Parameter:
        return self._combined(">", other)

    def __ge__(self, other: Any) -> Parameter:
        return self._combined(">=", other)

    def __eq__(self, other: Any) -> Parameter:  # type: ignore[override]
        return self._combined("==", other)

    def __ne__(self, other: Any) -> Parameter:  # type: ignore[override]
        return self._combined("!=", other)

    def is_spatial(self) -> bool:
        return self.varies and bool(SPATIAL_INPUT.search(self._text))

    def apply(self, spatial_nc: Any, positions: Any = None) -> tuple[float, ...]:
        """At each node, or from the only one to each of the positions."""
        (layer, ids), rng = Parameter._nodes_of(spatial_nc), Parameter._kernels_rng()
        if positions is None:
            return tuple(self.draw_at(rng, layer.at(ids) if layer else Places(len(ids))).tolist())
        if len(ids) != 1:
            raise WrongValue("with positions, apply takes only one node")
        if not (isinstance(positions, list | tuple) and all(np.ndim(each) == 1 for each in positions)):
            raise WrongType("apply takes a list of positions, each of which is a list of numbers")
        if len(set(map(len, positions))) > 1:
            raise WrongValue("all positions must have the same number of dimensions")
        if layer is None or any(len(each) != len(layer.frame["extent"]) for each in positions):
            raise NESTError("the node must have a position with as many dimensions as all the others")
        sources = layer.points(ids.repeat(len(positions)))
        return tuple(self.draw_at(rng, layer.between(sources, np.reshape(positions, sources.shape))).tolist())

    def GetValue(self) -> float:
        return float(self.draw(Parameter._kernels_rng(), 1)[0])


def as_parameter(value: Any) -> Parameter:
    if isinstance(value, Parameter):
        return value
    if not isinstance(value, Real):
        raise unsupported(f"arithmetic of a Parameter with {type(value).__name__}")
    return Parameter(lambda _, places: np.full(places.size, float(value)), "", varies=False)


def require_parameter(value: Any, error: type[Mistake] = WrongObject) -> Parameter:
    if not isinstance(value, Parameter):
        raise error(f"this function takes a Parameter, not {value!r}")
    return value
