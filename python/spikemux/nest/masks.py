"""NEST's `Mask`."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from ..model import Table
from .boundary import entries
from .conversion import serialize_data
from .errors import NESTError, unsupported
from .layer_spec import vector
from .layers import Layer
from .nodes import Ids
from .places import AXES
from .seeding import Draws
from .sketch import Sketch

SOLID_SHAPES = ("box", "ellipsoidal", "spherical")

Selection = Callable[[Layer, Ids, Layer], Ids]  # Of some nodes of a layer, around another's only node.


@entries
class Mask:
    def __init__(self, select: Selection, dimensions: int, keys: Table | None = None) -> None:
        self.select = select
        self.dimensions = dimensions
        self.keys = keys  # Of a projection's `mask`. One that is combined from others has none.

    def __or__(self, other: Mask) -> Mask:
        return self._combined(other, np.union1d)

    def __and__(self, other: Mask) -> Mask:
        return self._combined(other, np.intersect1d)

    def __sub__(self, other: Mask) -> Mask:
        return self._combined(other, np.setdiff1d)

    def _combined(self, other: Mask, combine: Callable[[Ids, Ids], Ids]) -> Mask:
        if not isinstance(other, Mask):
            raise NotImplementedError("a Mask can only be combined with another")  # As in NEST.
        if self.dimensions != other.dimensions or any("grid" in (each.keys or ()) for each in (self, other)):
            raise NESTError("masks that are combined must have the same dimensions, and be no grids")
        return Mask(lambda *where: combine(self.select(*where), other.select(*where)), self.dimensions)

    def Inside(self, point: Any) -> bool:
        node = layer_at(point)
        return len(self.select(node, node.ids, layer_at([0.0] * self.dimensions))) > 0


def new_mask(shape: str, specs: Mapping[str, Any], anchor: Any) -> Mask:
    keys = mask_keys({shape: specs, "anchor": anchor})
    rule = {"rule": "pairwise_bernoulli", "mask": keys, "use_on_source": True}

    def select(layer: Layer, ids: Ids, middle: Layer) -> Ids:
        sketch = Sketch((layer, middle), (ids, middle.ids), rule, Draws(None, 0, 1), {}, len(ids))
        return np.unique(sketch.pairs[0])

    dimensions = len(specs.get("shape", ())) or (3 if shape in SOLID_SHAPES else 2)
    node = Layer(1, 1, {"shape": [1] * dimensions})
    select(node, node.ids, node)  # The program checks the keys.
    return Mask(select, dimensions, keys)


def layer_at(point: Any) -> Layer:
    """Of one node."""
    numbers = vector("a position", point) or []
    return Layer(1, 1, {**dict(zip(AXES, numbers, strict=False)), "extent": [1.0] * len(numbers)})


def mask_keys(mask: Any) -> Table:
    """A copy, since the script may change its dict for the next Connect."""
    if isinstance(mask, Mask):
        if mask.keys is None:
            raise unsupported("a Connect with a mask that is combined by |, & or -")
        return mask.keys
    if not isinstance(mask, Mapping):
        raise NESTError(f"a mask must be a dict, not {mask!r}")
    return dict(serialize_data(mask))
