"""Reads the `positions` of a `Create`."""

import math
from itertools import chain
from typing import Any

import numpy as np

from ..model import Table
from .conversion import by_position, converted, single
from .errors import NESTError, WrongType, WrongValue
from .laws import expression_law
from .layers import Layer
from .parameters import Parameter
from .places import AXES
from .settings import Settings
from .spatial import free, grid


def read_layer(positions: Any, n: int, first_node: int, settings: Settings) -> Layer:
    if not isinstance(positions, free | grid):
        raise WrongType("positions must be made by nest.spatial.free or nest.spatial.grid")
    keys = {
        "extent": vector("extent", positions.extent),
        "edge_wrap": single("edge_wrap", positions.edge_wrap, False),
    }
    if isinstance(positions, grid):
        if n > 1:
            raise WrongValue("a grid's shape gives the number of nodes, so Create takes no n")
        shape = np.ravel(converted("shape", by_position(positions.shape), 0)).tolist()
        keys |= {"shape": shape, "center": vector("center", positions.center)}
        return Layer(first_node, math.prod(shape), keys)
    if all(isinstance(each, Parameter) for each in positions.pos):
        return Layer(first_node, n, _drawn_axes(positions.pos, n, settings) | keys, settings.model_seed())
    points = _points(positions.pos)
    return Layer(first_node, len(points), dict(zip(AXES, np.transpose(points), strict=False)) | keys)


def _points(given: Any) -> Any:
    are_lists = set(map(type, given)) <= {list, tuple} and set(map(len, given)) in ({2}, {3})
    if are_lists and set(map(type, chain.from_iterable(given))) == {float}:
        return given
    points = [vector("a position", each) or [] for each in given]
    if len(set(map(len, points))) > 1:
        raise NESTError("all positions must have the same number of dimensions")
    return points


def vector(key: str, value: Any) -> list[float] | None:
    if value is None:
        return None
    numbers = converted(key, by_position(value), [])
    if len(numbers) not in (2, 3):
        raise NESTError(f"{key} must have 2 or 3 numbers, not {len(numbers)}")
    return list(numbers.tolist())


def _drawn_axes(axes: list[Parameter], size: int, settings: Settings) -> Table:
    def file_value(axis: Parameter) -> Any:
        if not axis.varies:
            return axis.only_value()
        law = axis.law or expression_law(axis.text)
        return law.file_value() if law else axis.draw(settings.rng, size)

    draws = settings.draws("value", 1)
    keys = dict(zip(AXES, map(file_value, axes), strict=False))
    return keys | {"draws": draws.table() | {"first_id": None}}
