"""Takes a script's values in the types of their defaults. None is bent to fit, and none is out of range."""

import json
from collections.abc import Collection, Iterable, Mapping, Set
from copy import copy
from numbers import Integral, Real
from typing import Any

import numpy as np

from ..nest_rules.values import RANGES
from ..plain_values import refuse_units
from .errors import NESTError, WrongIndex, WrongKey, WrongObject, WrongType, unsupported
from .parameters import Parameter

SEQUENCES = (list, tuple, range)


def is_sequence(value: Any) -> bool:
    return isinstance(value, SEQUENCES) or (isinstance(value, np.ndarray) and value.ndim > 0)


def require_plain(value: Any) -> None:
    """NumPy would drop a unit or a mask without a word."""
    refuse_units(value)
    if np.ma.isMaskedArray(value) and np.ma.is_masked(value):
        raise unsupported("an array with masked entries; fill them in, or leave them out")
    if isinstance(value, list | tuple) and not set(map(type, value)) <= {int, float}:
        for each in value:
            require_plain(each)


def by_position(value: Any) -> Any:
    """Any other container of values, such as a DataFrame's column, as an array or a list."""
    if type(value) is float or type(value) is np.float64:
        return value
    require_plain(value)
    if is_sequence(value) or isinstance(value, str | np.ndarray) or not isinstance(value, Collection):
        return value
    if isinstance(value, Mapping) and 0 not in value:
        return value
    labels = np.asarray(value.index if hasattr(value, "iloc") else [])  # type: ignore[attr-defined]
    has_other_labels = labels.dtype.kind in "iuf" and not np.array_equal(labels, np.arange(len(labels)))
    if has_other_labels or isinstance(value, Mapping | Set):  # NEST asks for `value[0]`, and so on.
        raise unsupported(f"a {type(value).__name__} whose values go by label or have no order; give a list")
    return np.asarray(value) if hasattr(value, "__array__") else list(value)


def require_entries(key: str, value: Any, members: int) -> None:
    """In place of a number, NEST's `set` indexes even a text or a dict, before it sets anything."""
    if isinstance(value, Mapping) or (isinstance(value, str) and len(value) < members):
        error = WrongIndex if isinstance(value, str) else WrongKey
        raise error(f"{key} must be a number, a Parameter or a list of numbers, not {value!r}")


def refuse_matrices(values: Mapping[str, Any]) -> None:
    """For the values of one node or model. What NEST makes of these depends on the version of NumPy."""
    for key, value in values.items():
        if isinstance(value, np.ndarray) and value.ndim > 1:
            raise unsupported(f"an array of the shape {value.shape} as {key}")


def without_labels(value: Any) -> Any:
    """For a Series of pandas where NEST goes by position."""
    return value.reset_index(drop=True) if hasattr(value, "iloc") else value


def converted(key: str, value: Any, default: Any, is_signed: bool = False) -> Any:
    """A flag or a number may also be an array of them, and a float a Parameter that varies."""
    if value is None or isinstance(value, complex):
        raise WrongObject(f"{key} cannot be {value!r}")
    if isinstance(default, str):
        if not isinstance(value, str):
            raise NESTError(f"{key} must be a string, not {value!r}")
        return value
    if key == "record_from":
        if not is_sequence(value) or not all(isinstance(name, str) for name in value):
            raise NESTError(f"record_from must be a list of names, not {value!r}")
        return [str(name) for name in value]
    if isinstance(value, Parameter):
        if not (isinstance(default, float) or (key == "receptor_type" and value.varies)):
            raise unsupported(f"a Parameter as {key}")
        if value.varies:
            return value
        value = value.only_value()
    if isinstance(default, dict | tuple):  # These are fixed, and were found empty.
        return default
    result = _numbers(key, value, default)
    if (
        key in RANGES
        and not is_signed
        and (holds := RANGES[key].holds(result)) is not True
        and not np.all(holds)
    ):
        if np.isnan(result).any():  # It passes NEST's checks.
            raise unsupported(f"nan as {key}")
        raise NESTError(f"{key} must be {RANGES[key].text}, not {value}")
    return result


def single(key: str, value: Any, default: Any) -> Any:
    """The same where neither an array nor a Parameter that varies has a meaning."""
    if isinstance(value, Parameter) and value.varies:
        raise unsupported(f"a Parameter as {key}")
    if is_sequence(value):
        raise NESTError(f"{key} must be a single value, not {value!r}")
    return converted(key, value, default)


def _numbers(key: str, value: Any, default: Any) -> Any:
    if type(value) is np.float64 and type(default) is float:
        return float(value)
    is_list = is_sequence(default)
    if type(value) is type(default) and not is_list:
        return value
    kind: Any = int if key == "spike_multiplicities" else float if is_list else type(default)
    codes, name = {bool: ("b", "True or False"), int: ("iu", "an integer"), float: ("biuf", "a number")}[kind]
    is_other_real = isinstance(value, Real) and not isinstance(value, Integral)
    numbers = np.array(float(value) if is_other_real else value)
    if (numbers.dtype.kind not in codes and numbers.size > 0) or (is_list and numbers.ndim != 1):
        raise NESTError(f"{key} must be {'a list, each ' if is_list else ''}{name}, not {value!r}")
    return numbers.astype(kind) if numbers.ndim > 0 else kind(numbers)


def as_reported(key: str, value: Any) -> Any:
    """A copy for the script. NEST gives a list of numbers as an array."""
    if is_sequence(value) and not isinstance(value, tuple) and key != "record_from":
        return np.array(value, int if key == "spike_multiplicities" else float)
    return copy(value)


def key_list(keys: Any) -> list[str]:
    """Of a `get` that takes one key or several."""
    if not isinstance(keys, Iterable):
        raise WrongType(f"keys must be a string or several, not {keys!r}")
    return [keys] if isinstance(keys, str) else list(keys)


def serialize_data(data: Any) -> Any:
    """In the types that JSON has."""
    if hasattr(type(data), "tolist"):  # NumPy's, and a NodeCollection
        return data.tolist()
    if hasattr(type(data), "sources"):  # A SynapseCollection
        return data.get()
    if isinstance(data, Mapping):
        return {serialize_data(key): serialize_data(value) for key, value in data.items()}
    return [serialize_data(each) for each in data] if isinstance(data, list | tuple) else data


def to_json(data: Any, **kwargs: Any) -> str:
    return json.dumps(serialize_data(data), **kwargs)
