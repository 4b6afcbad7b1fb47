"""Turns what a caller passes into numbers, lists, dicts and NumPy arrays that nobody else holds."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import InputError

WITHOUT_UNITS = {bool, int, float, str, list, tuple, np.int64, np.float64}  # These need no search for one.


def refuse_units(value: Any) -> None:
    """NumPy would drop a unit without a word, and leave the number in whatever unit it was stored."""
    if type(value) not in WITHOUT_UNITS and _has_unit(value):
        raise InputError(f"give {value!r} as a plain number in ms, mV, pA, pF, nS or Hz")


def _has_unit(value: Any) -> bool:
    if hasattr(value, "dim") and not callable(value.dim):  # Brian 2, whose indices have a dimension too
        return not getattr(value.dim, "is_dimensionless", False)
    if getattr(getattr(value, "dtype", None), "kind", None) in ("m", "M"):  # NumPy's times
        return True
    return any(getattr(value, name, None) is not None for name in ("dimensionality", "units", "unit"))


def digits_of(values: Any) -> Any:
    """The fewest that tell each value from all others of its type, whatever NumPy's print options say."""
    with np.printoptions(legacy=False):
        return values.astype(str)


def as_printed(value: Any) -> Any:
    """Widens a float32 by its digits: a delay of 0.35 must not become 0.3499999940."""
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind == "f" and value.itemsize < 8:
        return digits_of(value).astype(float)
    return value


def own_copy(value: Any) -> Any:
    """What a model cannot hold is returned as it is, and refused when the model is written."""
    if isinstance(value, int | float | str):
        return value
    if isinstance(value, Mapping):
        return {key: own_copy(each) for key, each in value.items()}
    refuse_units(value)
    if hasattr(value, "__array__"):
        array = _array_from(value)
        return own_copy(array.tolist()) if array.dtype == object else array if array.ndim else array[()]
    if isinstance(value, Sequence):  # NumPy would widen a float32 beside a float by its bits
        return [each if isinstance(each, int | float) else as_printed(own_copy(each)) for each in value]
    return value


def _array_from(value: Any) -> NDArray[Any]:
    if np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        raise InputError("values cannot be masked; select the wanted ones")
    # A column of pandas that may have gaps would otherwise give Python's floats.
    dtype = getattr(getattr(value, "dtype", None), "numpy_dtype", None)
    try:
        return np.asarray(value, dtype).copy()
    except (TypeError, ValueError) as error:
        raise InputError(f"a model cannot hold {value!r}: {error}") from None
