"""The table of `spikemux stats` as a NumPy array."""

import csv
import io
from typing import IO

import numpy as np
from numpy.typing import NDArray

COUNTS = ("neurons", "spikes")


def read_statistics(export: IO[bytes]) -> NDArray[np.void]:
    lines = csv.reader(io.StringIO(export.read().decode(), newline=""))
    titles: list[str] = next(lines, [])
    # The program's apostrophe keeps a spreadsheet from taking a name for a formula.
    rows = [(name.removeprefix("'"), *numbers) for name, *numbers in lines]
    longest = max((len(row[0]) for row in rows), default=1)
    columns = [(title, "i8" if title in COUNTS else "f8") for title in titles[1:]]
    return np.array(rows, [("population", f"U{longest}"), *columns])
