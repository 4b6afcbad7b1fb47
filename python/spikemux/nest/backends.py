"""The options of a recorder that NEST keeps in its backend, and so forgets with that."""

from ..model import Table
from .errors import NESTError

# NEST has the label twice. Only one that a recorder gets while it records to files names those.
FILE_LABEL = "file_label"
OPTIONS = {
    "memory": ("time_in_steps",),
    "ascii": ("time_in_steps", "precision", "file_extension"),
    "screen": ("time_in_steps", "precision"),
}
RESULTS = {"memory": ("events",), "ascii": ("filenames",), "screen": ()}
BACKENDS = tuple(OPTIONS)
ALL_KEYS = frozenset(key for table in (OPTIONS, RESULTS) for keys in table.values() for key in keys)


def foreign_keys(values: Table) -> frozenset[str]:
    """Those of other backends than that of a node with these values."""
    if (backend := values.get("record_to")) not in BACKENDS:
        return frozenset()
    return ALL_KEYS.difference(OPTIONS[backend], RESULTS[backend])


def _fresh_options(built_in: Table) -> Table:
    return {key: built_in[key] for key in OPTIONS["ascii"]}


def default_options(changes: Table, defaults: Table, built_in: Table) -> Table:
    """A model and all its copies have only those of the last SetDefaults or CopyModel for any of them."""
    own = OPTIONS[defaults["record_to"]]
    return _fresh_options(built_in) | {key: changes[key] for key in own if key in changes}


def with_side_effects(changes: Table, before: Table, built_in: Table, has_simulated: bool) -> Table:
    """All that these changes do to a recorder's values."""
    backend = changes.get("record_to", before["record_to"])
    forgotten = {} if backend == before["record_to"] else _fresh_options(built_in) | {FILE_LABEL: ""}
    if has_simulated and "time_in_steps" in changes:
        is_new = changes["time_in_steps"] != (before | forgotten)["time_in_steps"]
        if backend == "memory" or (backend == "ascii" and is_new):
            raise NESTError("time_in_steps cannot be set after Simulate")
    label = {FILE_LABEL: changes["label"]} if backend == "ascii" and "label" in changes else {}
    return forgotten | changes | label
