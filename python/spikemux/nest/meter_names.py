"""Gives the sections of multimeters names that the program can tell apart."""

import json

from ..model import Table
from ..program import call


class MeterNames:
    """A sample has only 32 bits of a hash of its section's name, and a script may have 100,000 sections."""

    def __init__(self) -> None:
        self._keys: set[str] = set()  # One for each section that is settled.

    def make_distinct(self, tables: list[Table]) -> None:
        """Takes all sections so far, and renames each new one whose key an earlier one has."""
        if len(tables) <= max(len(self._keys), 1):
            return
        keys, left = set(self._keys), tables[len(self._keys) :]
        while left:
            question = json.dumps([(each["name"], each["record_from"]) for each in left])
            asked, left = left, []
            for table, key in zip(asked, call("sample-keys", "--multimeters", question).split(), strict=True):
                if key in keys:
                    table["name"] += "_"
                    left.append(table)
                keys.add(key)
        self._keys = keys
