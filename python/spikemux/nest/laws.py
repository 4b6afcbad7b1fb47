"""The distributions that a model file can say, and what arithmetic makes of them."""

from __future__ import annotations

import json
import math
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np

from ..errors import InputError
from ..model import Table
from ..program import call
from .seeding import Draws

LARGEST_DEVIATE = 6.34  # No normal draw of the program lies further out.
LEAST_KEPT_SHARE = 1e-4  # The program refuses bounds that keep less.
NARROWEST_SPREAD = 1e-4  # Relative. It holds about a thousand values of a float32.


@dataclass(frozen=True)
class Law:
    """The keys of a distribution. A method returns None if no distribution describes its result."""

    kind: str
    mean: float = 0.0
    std: float = 0.0
    low: float = -math.inf
    high: float = math.inf
    clips: bool = False
    scale: float = 1.0  # Only a lognormal's differs from 1. It applies after the bounds.
    draws: Draws | None = None  # Without them, its section's count.
    text: str = ""  # Of the kind "expression", which takes no further arithmetic.

    def times(self, factor: float) -> Law | None:
        if not math.isfinite(factor):
            return None
        if factor == 0:
            return Law("normal")
        if self.kind == "lognormal":
            return replace(self, scale=self.scale * factor)
        low, high = sorted((self.low * factor, self.high * factor))
        return replace(self, mean=self.mean * factor, std=self.std * abs(factor), low=low, high=high)

    def plus(self, offset: float) -> Law | None:
        if self.kind == "lognormal":
            return None
        return replace(self, mean=self.mean + offset, low=self.low + offset, high=self.high + offset)

    def exp(self) -> Law | None:
        if self.kind != "normal" or 700 < self.high < math.inf or self.low > 700:
            return None
        low = -math.inf if self.low == -math.inf else math.exp(self.low)
        return replace(self, kind="lognormal", low=low, high=math.exp(self.high))

    def bounded(self, low: float, high: float, clips: bool) -> Law | None:
        low, high = sorted((low / self.scale, high / self.scale))
        low, high = max(low, self.low), min(high, self.high)
        if (low, high) == (self.low, self.high):
            return self
        has_bounds = math.isfinite(self.low) or math.isfinite(self.high)
        if low > high or (has_bounds and clips != self.clips):  # A uniform has bounds, and never clips.
            return None
        law = replace(self, low=low, high=high, clips=clips)
        return law if clips or law.kept_share() >= LEAST_KEPT_SHARE else None

    def kept_share(self) -> float:
        """Of the draws, by its bounds."""
        ends = [self.low, self.high]
        if self.kind == "lognormal":
            ends = [math.log(end) if end > 0 else -math.inf for end in ends]
        if self.kind == "uniform" or self.std == 0:
            return float(self.kind == "uniform" or ends[0] <= self.mean <= ends[1])
        low, high = (0.5 * (1 + math.erf((end - self.mean) / (self.std * math.sqrt(2)))) for end in ends)
        return high - low

    def extremes(self) -> tuple[float, float]:
        """No draw lies outside them."""
        ends = [self.mean + sign * LARGEST_DEVIATE * self.std for sign in (-1, 1)]
        if self.kind in ("uniform", "expression"):
            ends = [self.low, self.high]
        elif self.kind == "lognormal":
            ends = [math.exp(min(end, 700)) for end in ends]
        first, second = (min(max(end, self.low), self.high) * self.scale for end in ends)
        return min(first, second), max(first, second)

    def is_one_value(self) -> bool:
        least, most = self.extremes()
        return least == most and self.kind != "expression"

    def survives_float32(self) -> bool:
        """Whether rounding moves no value that is likely to be drawn, and so could equal a threshold."""
        least, most = self.extremes()
        bounds = [end * self.scale for end in (self.low, self.high) if self.clips]
        piles = [end for end in bounds if least <= end <= most]
        is_wide = most - least > NARROWEST_SPREAD * max(abs(least), abs(most))
        return is_wide and all(float(np.float32(end)) == end for end in piles)

    def as_delay(self) -> Law:
        """With the `min` that a delay needs."""
        return replace(self, low=self.extremes()[0] / self.scale)

    def file_value(self) -> Table | str:
        if self.kind == "expression":
            return {"expression": self.text, "draws": self.draws.table()} if self.draws else self.text
        bounds = {key: end for key, end in {"min": self.low, "max": self.high}.items() if math.isfinite(end)}
        shape = {} if self.kind == "uniform" else {"mean": self.mean, "std": self.std}
        rest = {"outside": "clip" if self.clips else None, "scale": None if self.scale == 1 else self.scale}
        return {
            "distribution": self.kind,
            **shape,
            **bounds,
            **rest,
            "draws": self.draws and self.draws.table(),
        }


@lru_cache(maxsize=1024)
def expression_law(text: str) -> Law | None:
    """With the bounds that the program works out. None if it refuses the text, as it does without bounds."""
    try:
        low, high = json.loads(call("bounds", f"--expression={text}"))
    except InputError:
        return None
    return Law("expression", low=low, high=high, text=text)
