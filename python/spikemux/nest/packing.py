"""Long arrays as one string, which is many times quicker to write and to read than their numbers."""

import re
from base64 import b64decode, b64encode
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..toml_text import PlainText

LONGEST_PLAIN_ARRAY = 100
DOUBLES = re.compile(rb'"packed:8:([^"]*)"')


def packed(numbers: NDArray[Any]) -> Any:
    """As a model file takes a long array."""
    if len(numbers) <= LONGEST_PLAIN_ARRAY:
        return numbers
    kind = np.dtype(float) if numbers.dtype.kind == "f" else np.min_scalar_type(numbers.max())
    digits = b64encode(numbers.astype(kind.newbyteorder("<")).tobytes()).decode()
    return PlainText(f"packed:{kind.itemsize}:{digits}")


def with_packed_values(population: Table) -> Table:
    """For an edit. A refusal of a packed value does not name its line."""

    def may_pack(value: Any) -> bool:
        return type(value) is np.ndarray and value.ndim == 1 and value.dtype == np.float64

    params = population["params"]
    return population | {
        "params": params and {key: packed(each) if may_pack(each) else each for key, each in params.items()}
    }


def unpacked(edit: bytes) -> bytes:
    """As releases up to 0.11.0 have written a population's values."""
    return DOUBLES.sub(lambda text: repr(np.frombuffer(b64decode(text[1]), "<f8").tolist()).encode(), edit)
