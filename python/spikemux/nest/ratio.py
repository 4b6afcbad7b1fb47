"""The factor by which a branch changes weights."""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table


@dataclass(frozen=True, eq=False)
class Ratio:
    """It turns `old` into exactly `new`, which no single number need do."""

    new: float = 1.0
    old: float = 1.0
    # Ascending magnitudes whose last digits it would miss, and what they become.
    exact: tuple[NDArray[Any], NDArray[Any]] | None = None

    def times(self, weights: NDArray[Any]) -> NDArray[Any]:
        scaled = weights / self.old * self.new
        if self.exact is None:
            return scaled
        olds, news = self.exact
        at = np.minimum(olds.searchsorted(np.abs(weights)), len(olds) - 1)
        return np.where(olds[at] == np.abs(weights), np.copysign(news[at], weights), scaled)

    def exact_for(self, old: NDArray[Any], new: NDArray[Any], precision: type) -> "Ratio | None":
        """With the weights that it misses in this precision. None if equal ones are to differ."""

        def misses(ratio: Ratio) -> NDArray[np.bool_]:
            with np.errstate(over="ignore"):  # The program refuses such a weight.
                return np.asarray(ratio.times(old).astype(precision) != new.astype(precision))

        missed = misses(self)
        if not missed.any():
            return self
        olds, firsts = np.unique(np.abs(old[missed]), return_index=True)
        mended = replace(self, exact=(olds, np.abs(new[missed][firsts])))
        return None if misses(mended).any() else mended

    def table(self) -> Table:
        exact = self.exact and {"from": self.exact[0], "to": self.exact[1]}
        return {"from": self.old, "to": self.new, "exact": exact}

    def as_gain(self) -> Table | float | None:
        if self.old != 1 or self.exact:
            return self.table()
        return None if self.new == 1 else self.new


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
