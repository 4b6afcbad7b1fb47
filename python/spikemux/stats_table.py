"""The tables that `spikemux stats` and `weights` give as CSV, as NumPy arrays."""

import csv
import io
from typing import IO

import numpy as np
from numpy.typing import NDArray

COUNTS = ("neurons", "spikes", "count")


def read_csv(export: IO[bytes], texts: tuple[str, ...]) -> NDArray[np.void]:
    """Its first columns are `texts`, and the others hold numbers."""
    lines = csv.reader(io.StringIO(export.read().decode(), newline=""))
    titles: list[str] = next(lines, [])
    first = len(texts)
    # The program's apostrophe keeps a spreadsheet from taking a name for a formula.
    rows = [(*(name.removeprefix("'") for name in line[:first]), *line[first:]) for line in lines]
    longest = max((len(name) for row in rows for name in row[:first]), default=1)
    columns = [(title, "i8" if title in COUNTS else "f8") for title in titles[first:]]
    return np.array(rows, [*((title, f"U{longest}") for title in texts), *columns])
