"""Runs a test once for each of some seeds. SPIKEMUX_SEEDS=FIRST-LAST gives others."""

import os
import random

import pytest
from lab import SANITIZED


def seeds(count, sanitized=0):
    """The test gets each seed's generator as `draw`."""
    chosen = range(sanitized if SANITIZED else count)
    if chosen and (asked := os.environ.get("SPIKEMUX_SEEDS")):
        first, _, last = asked.partition("-")
        chosen = range(int(first), int(last or first) + 1)
    return pytest.mark.parametrize(
        "draw", [pytest.param(random.Random(seed), id=str(seed)) for seed in chosen]
    )
