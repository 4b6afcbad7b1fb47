"""Models that a script has defined in NESTML."""

import json
import tempfile
from pathlib import Path
from typing import Any

from ..errors import InputError
from ..model import Table
from ..program import call

# The program adds these parameters to a neuron that draws random numbers.
RNG_SHIFT, RNG_SEED_MASK = "rng_shift", "rng_seed_mask"


def describe_file(file: str, text: str, step_ms: float) -> dict[str, dict[str, Table]]:
    """What the program says of the text's models, by kind and name."""
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder, "model.nestml")
        copy.write_text(text, encoding="utf-8")
        try:
            return dict(json.loads(call("models", copy, "--step", repr(step_ms))))
        except InputError as error:
            raise InputError(str(error).replace(str(copy), file)) from None


class Definition(dict[str, Any]):
    """The `model` of a section in a model file. Beside its keys, it has the program's description."""

    def __init__(self, file: str, text: str, name: str, description: Table) -> None:
        super().__init__(file=file, text=text, name=name)
        self.description = description

    @classmethod
    def of_library(cls, name: str, description: Table) -> "Definition":
        """The program has the text."""
        made = cls(name, "", name, description)
        del made["text"], made["name"]
        return made

    @property
    def is_in_library(self) -> bool:
        return "text" not in self

    @property
    def is_synapse(self) -> bool:
        return "weight" in self.description

    @property
    def is_random(self) -> bool:
        return bool(self.description.get("is_random"))

    @property
    def aliases(self) -> dict[str, str]:
        """A synapse's own names for NEST's weight and delay."""
        own = {self.description.get(key): key for key in ("weight", "delay")}
        return {name: key for name, key in own.items() if name and name != key}

    def has_key_of_nestml(self, key: str) -> bool:
        """NESTML also gives a neuron its convolutions, and what it moves there from a paired synapse."""
        is_convolution = "__X__" in key and key in self.description.get("recordables", ())
        return not self.is_synapse and not self.is_in_library and (is_convolution or "__for_" in key)

    def typed(self, key: str, values: list[Any]) -> list[Any]:
        """As NEST gives them. The program has only floats."""
        if not all(isinstance(each, float) for each in values):  # A default may be a Parameter.
            return values
        if isinstance(self.description["parameters"].get(key), bool):
            return list(map(bool, values))
        is_whole = key in self.description.get("integers", ()) and all(each % 1 == 0 for each in values)
        return list(map(int, values)) if is_whole else values

    def defaults(self) -> Table:
        own = self.description["parameters"].items()
        given = [
            (key, value) for key, value in own if not (self.is_random and key in (RNG_SHIFT, RNG_SEED_MASK))
        ]
        return {key: value if isinstance(value, bool) else float(value) for key, value in given}
