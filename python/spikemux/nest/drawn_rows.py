"""Asks the program for the connections that it draws."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from ..binary import read_table
from ..interrupts import temporary_folder
from ..model import Model, save_temporary
from ..program import stream
from .patience import patient


@patient
def drawn_rows(
    model: Model,
    sources: NDArray[Any],
    targets: NDArray[Any],
    *,
    ask: Callable[..., AbstractContextManager[IO[bytes]]] = stream,
) -> NDArray[np.void]:
    """Those between these ids of the model, by target and source. The model may have any number of others."""
    choice = np.zeros(sum(each["size"] for each in model.document["population"]), np.uint8)
    choice[sources - 1] |= 1
    choice[targets - 1] |= 2
    with temporary_folder() as folder:
        choice.tofile(folder / "choice")
        with ask("connections", save_temporary(model, folder), "--among", folder / "choice") as output:
            return read_table(output)
