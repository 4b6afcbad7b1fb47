"""The factor by which a branch changes weights."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table


@dataclass(frozen=True)
class Ratio:
    """It turns `old` into exactly `new`, which no single number need do."""

    new: float = 1.0
    old: float = 1.0

    def times(self, weights: NDArray[Any]) -> NDArray[Any]:
        return weights / self.old * self.new

    def table(self) -> Table:
        return {"from": self.old, "to": self.new}


def ratio_between(old: NDArray[Any], new: NDArray[Any]) -> Ratio | None:
    """One that gives the new weights to the last bit, or else nearly. None if there is no factor >= 0."""
    sizes = np.abs(old)
    if not sizes.any():
        return None if new.any() else Ratio()
    largest, smallest = np.argmax(sizes), np.argmin(np.where(sizes > 0, sizes, np.inf))
    factor = float(new[largest]) / float(old[largest])
    tried = [Ratio(math.nextafter(factor, towards)) for towards in (factor, 0, math.inf)]
    tried += [Ratio(abs(float(new[at])), float(sizes[at])) for at in (smallest, largest)]
    tried = [each for each in tried if 0 <= each.new < math.inf]
    exact = (each for each in tried if np.array_equal(each.times(old), new))
    close = (each for each in tried if np.allclose(each.times(old), new, rtol=1e-12, atol=0))
    return next(exact, None) or next(close, None)
