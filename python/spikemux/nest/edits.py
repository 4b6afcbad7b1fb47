"""Says how a model differs from the one before, in the form of src/simulator/changes/edit_text.hpp."""

from ..model import Table
from ..toml_text import COMMENT, format_document
from .model_files import DEVICES, NETWORK, content

NEW = -1


def edit_between(old: Table, new: Table, restarts: list[tuple[str, str]]) -> str:
    """Empty if nothing has changed. `restarts` are populations, each with an initial value to get again."""
    edit: Table = {"restart": [{"population": population, "name": name} for population, name in restarts]}
    orders = {}
    for kind in (kind for kind in NETWORK + DEVICES if new[kind] is not old[kind]):
        order = (
            _order_of_gains(old[kind], new[kind]) if kind == "projection" else _order(old[kind], new[kind])
        )
        if order != list(range(len(old[kind]))):
            orders[kind] = order
            edit[kind] = [section for section, at in zip(new[kind], order, strict=True) if at == NEW]
    edit["projection"] = [
        {COMMENT: each[COMMENT], "gain": _gain(each)} for each in edit.get("projection", [])
    ]
    return format_document(edit | {"order": orders}) if orders or restarts else ""


def _order(old: list[Table], new: list[Table]) -> list[int]:
    positions = {section["name"]: at for at, section in enumerate(old)}
    found = ((section, positions.get(section["name"], NEW)) for section in new)
    return [at if at != NEW and _are_alike(old[at], section) else NEW for section, at in found]


def _order_of_gains(old: list[Table], new: list[Table]) -> list[int]:
    pairs = enumerate(zip(old, new, strict=True))
    return [at if _are_alike({"gain": _gain(a)}, {"gain": _gain(b)}) else NEW for at, (a, b) in pairs]


def _are_alike(first: Table, second: Table) -> bool:
    return first is second or (
        first.get("stop") == second.get("stop") and content([first]) == content([second])
    )


def _gain(projection: Table) -> Table | float:
    return 1.0 if projection["gain"] is None else projection["gain"]  # type: ignore[no-any-return]
