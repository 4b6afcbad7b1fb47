"""Reads the program's binary exports: a line of JSON, and then rows of equal size."""

import json
import math
from collections.abc import Iterator
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from .errors import SpikemuxError

FORMAT_VERSION = 1
ROWS_PER_READ = 1 << 17


def read_header(export: IO[bytes]) -> dict[str, Any] | None:
    """None if the export is empty because the program failed."""
    line = export.readline()
    if not line.endswith(b"\n"):
        return None
    header = dict(json.loads(line))
    if header["version"] != FORMAT_VERSION:
        raise SpikemuxError(f"the program's export has format {header['version']}, not {FORMAT_VERSION}")
    return header


def read_portions(export: IO[bytes], row: np.dtype[np.void], most: float) -> Iterator[NDArray[np.void]]:
    """Of `most` rows in all."""
    while data := export.read(int(min(ROWS_PER_READ, most)) * row.itemsize):
        portion = np.frombuffer(data, row, len(data) // row.itemsize)
        most -= len(portion)
        yield portion


def extend(array: NDArray[Any], values: NDArray[Any]) -> None:
    """The array grows in place, so that the export is never held beside it."""
    first = len(array)
    array.resize(first + len(values), refcheck=False)
    array[first:] = values


def read_table(export: IO[bytes]) -> NDArray[np.void]:
    """Of weights or traces."""
    header = read_header(export) or {"ids": [], "reals": []}

    def row(id_type: str) -> np.dtype[np.void]:
        return np.dtype(
            [(name, id_type) for name in header["ids"]] + [(name, "<f8") for name in header["reals"]]
        )

    table = np.empty(0, row("<i8"))
    for portion in read_portions(export, row("<u4"), math.inf):
        extend(table, portion)
    return table
