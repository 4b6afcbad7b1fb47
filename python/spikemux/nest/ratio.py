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
    # For the last digits: ratios that act in its place, and ascending magnitudes with what they become.
    steps: tuple["Ratio", ...] = ()
    exact: tuple[NDArray[Any], NDArray[Any]] | None = None

    @property
    def is_one(self) -> bool:
        return self.as_gain() is None

    def times(self, weights: NDArray[Any]) -> NDArray[Any]:
        scaled = weights
        for step in self.steps or (self,):
            scaled = scaled / step.old * step.new
        if self.exact is None:
            return scaled
        olds, news = self.exact
        at = np.minimum(olds.searchsorted(np.abs(weights)), len(olds) - 1)
        return np.where(olds[at] == np.abs(weights), np.copysign(news[at], weights), scaled)

    def exact_for(
        self, old: NDArray[Any], new: NDArray[Any], precision: type, before: "Ratio | None"
    ) -> "Ratio | None":
        """One that misses no weight in this precision. None if equal ones are to differ.

        A list of weights is slow to read, so it first tries one more step after the ratio that held `before`.
        """

        def misses(ratio: Ratio) -> NDArray[np.bool_]:
            with np.errstate(over="ignore"):  # The program refuses such a weight.
                return np.asarray(ratio.times(old).astype(precision) != new.astype(precision))

        missed = misses(self)
        if not missed.any():
            return self
        if before and (step := ratio_between(before.times(old), new)):
            chained = replace(self, steps=(*(before.steps or (Ratio(before.new, before.old),)), step))
            if not misses(chained).any():
                return chained
        olds, firsts = np.unique(np.abs(old[missed]), return_index=True)
        listed = replace(self, exact=(olds, np.abs(new[missed][firsts])))
        return None if misses(listed).any() else listed

    def table(self) -> Table:
        steps = {"from": [each.old for each in self.steps], "to": [each.new for each in self.steps]}
        exact = self.exact and {"from": self.exact[0], "to": self.exact[1]}
        return {"from": self.old, "to": self.new, "steps": steps if self.steps else None, "exact": exact}

    def as_gain(self) -> Table | float | None:
        if self.old != 1 or self.steps or self.exact:
            return self.table()
        return None if self.new == 1 else self.new


def ratio_between(old: NDArray[Any], new: NDArray[Any]) -> Ratio | None:
    """One that gives the new weights to the last bit, or else nearly. None if there is no factor >= 0."""
    sizes = np.abs(old)
    if not sizes.any():
        return None if new.any() else Ratio()
    largest = sizes.argmax()
    factor = float(new[largest]) / float(old[largest])
    with np.errstate(all="ignore"):  # These two spare a loop over single weights the search.
        misses = np.abs(factor * old - new)
        if factor == 1 and not misses.any():
            return Ratio()
        if 1e-100 < factor < 1e100 and (misses > 1e-9 * np.abs(new) + 1e-100).any():
            return None
    smallest = np.argmin(np.where(sizes > 0, sizes, np.inf))
    tried = [Ratio(math.nextafter(factor, towards)) for towards in (factor, 0, math.inf)]
    tried += [Ratio(abs(float(new[at])), float(sizes[at])) for at in (smallest, largest)]
    if factor > 0:
        divisor = float(old[largest]) / float(new[largest])
        tried += [Ratio(1.0, math.nextafter(divisor, towards)) for towards in (divisor, 0, math.inf)]
    tried = [each for each in tried if 0 <= each.new < math.inf and 0 < each.old < math.inf]
    exact = (each for each in tried if np.array_equal(each.times(old), new))
    close = (each for each in tried if np.allclose(each.times(old), new, rtol=1e-12, atol=0))
    return next(exact, None) or next(close, None)
