"""Writes TOML, which Python's own library only reads."""

import json
import os
import re
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from .errors import InputError
from .plain_values import as_printed, own_copy, refuse_units

COMMENT = "#"  # In a section, the text under this key becomes a comment.
_QUOTER = json.JSONEncoder(ensure_ascii=False)


class PlainText(str):
    """It has no character to escape. To look for one would take longer than to make it."""


def format_value(value: Any) -> str:
    if type(value) in (int, float):
        return repr(value)
    if type(value) is list and (kinds := set(map(type, value))) in ({int}, {float}, {str}):
        return _QUOTER.encode(value) if kinds == {str} else repr(value)
    if type(value) is str:
        return _QUOTER.encode(value)
    if type(value) is PlainText:
        return f'"{value}"'
    if type(value) is np.ndarray and value.ndim == 1 and value.dtype == np.float64:
        return repr(value.tolist())
    if type(value) is not dict:
        refuse_units(value)
    if hasattr(value, "__array__"):
        value = as_printed(own_copy(value))
    if type(value) is np.ndarray and value.ndim == 1 and value.dtype.kind in "iuf" and value.itemsize <= 8:
        return repr(value.tolist())  # Python prints such a list as TOML does, and far faster than the below.
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, bool):
        return "true" if value else "false"
    if isinstance(value, int | float):
        return repr(value)
    if isinstance(value, str | os.PathLike):
        return _QUOTER.encode(os.fspath(value))
    if isinstance(value, Mapping):
        return "{ " + ", ".join(_format_entries(value)) + " }"
    if isinstance(value, Sequence):
        return "[" + ", ".join(map(format_value, value)) + "]"
    raise InputError(f"a model cannot hold {value!r}")


@lru_cache(1024)
def _format_key(key: str) -> str:
    return key if re.fullmatch(r"[\w-]+", key, re.ASCII) else format_value(key)


def _format_entries(table: Mapping[str, Any]) -> list[str]:
    return [
        f"# {value}" if key == COMMENT else f"{_format_key(key)} = {format_value(value)}"
        for key, value in table.items()
        if value is not None
    ]


def format_document(document: Mapping[str, Any]) -> str:
    plain = {}
    blocks = []
    for key, value in document.items():
        if isinstance(value, Mapping):
            blocks.append([f"[{_format_key(key)}]", *_format_entries(value)])
        elif isinstance(value, list) and all(isinstance(table, Mapping) for table in value):
            blocks += [[f"[[{_format_key(key)}]]", *_format_entries(table)] for table in value]
        else:
            plain[key] = value
    return "\n".join("\n".join(block) + "\n" for block in [_format_entries(plain), *blocks] if block)
