"""`nest.spatial`: where nodes lie, and Parameters of their positions."""

from dataclasses import dataclass
from numbers import Integral
from typing import Any

from .boundary import entries
from .conversion import is_sequence
from .errors import FailedCast, NESTError, WrongType, WrongValue, unsupported
from .parameters import Parameter
from .places import AXES

__all__ = ["distance", "free", "grid", "pos", "source_pos", "target_pos"]


@dataclass
class grid:
    shape: Any
    center: Any = None
    extent: Any = None
    edge_wrap: bool = False


@entries
class free:
    """`pos` becomes a Parameter for each axis, or stays a list of points."""

    def __init__(
        self, pos: Any, extent: Any = None, edge_wrap: bool = False, num_dimensions: int | None = None
    ) -> None:
        if not (isinstance(pos, Parameter) or is_sequence(pos)):
            raise WrongType("pos must be a list of positions, a Parameter, or one for each axis")
        if bool(num_dimensions) != (isinstance(pos, Parameter) and extent is None):
            raise WrongType("give num_dimensions if, and only if, pos is one Parameter and has no extent")
        if isinstance(pos, Parameter):
            pos = [pos] * (num_dimensions or len(extent))
        if all(isinstance(each, Parameter) for each in pos) and len(pos) not in (2, 3):
            raise WrongValue(f"positions have 2 or 3 dimensions, not {len(pos)}")
        self.pos = pos
        self.extent = extent
        self.edge_wrap = edge_wrap


class _Input(Parameter):
    def __init__(self, name: str) -> None:
        super().__init__(lambda _, places: places[name], name)


@entries
class _Axes:
    def __init__(self, prefix: str, first: int = 0) -> None:
        self.x, self.y, self.z = axes = [_Input(prefix + axis) for axis in AXES]
        self._numbered = dict(enumerate(axes, first))

    def n(self, dimension: int) -> Parameter:
        if dimension in self._numbered:
            return self._numbered[dimension]
        if isinstance(dimension, Integral) and dimension > 0:  # NEST minds it only where it is used.
            raise unsupported(f"the dimension {dimension}, which is not one of {sorted(self._numbered)}")
        error = NESTError if isinstance(dimension, Integral) else FailedCast
        raise error(f"the dimension must be one of {sorted(self._numbered)}, not {dimension}")


class _Distance(_Input, _Axes):
    def __init__(self) -> None:
        _Input.__init__(self, "distance")
        _Axes.__init__(self, "distance_", first=1)
        self._numbered[0] = self


distance = _Distance()
pos = _Axes("")
source_pos = _Axes("source_")
target_pos = _Axes("target_")
