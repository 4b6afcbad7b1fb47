"""The table of `spikemux weights --histogram`, in the form that NumPy gives one."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, eq=False)
class WeightHistogram:
    """`counts` and `edges` are as from numpy.histogram()."""

    counts: NDArray[np.int64]
    edges: NDArray[np.float64]
    below: int  # The weights outside the edges.
    above: int
    at_bounds: dict[float, float]  # For each bound of the rule, the share of all weights that equal it.


def histogram_of(rows: NDArray[np.void]) -> WeightHistogram:
    bins, bounds = (rows[rows["kind"] == kind] for kind in ("bin", "at_bound"))
    below, above = (int(rows["count"][rows["kind"] == kind].sum()) for kind in ("below", "above"))
    at_bounds = dict(zip(bounds["low"].tolist(), bounds["share"].tolist(), strict=True))
    edges = np.append(bins["low"], bins["high"][-1:])
    return WeightHistogram(bins["count"].copy(), edges, below, above, at_bounds)
