"""Says how a model differs from the one before, as an edit of docs/builders/formats.md."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, compress, count, repeat
from operator import is_not

import numpy as np

from ..model import Table
from ..nest_rules.definitions import RNG_SEED_MASK, RNG_SHIFT
from ..nest_rules.nodes import node_rules
from ..toml_text import COMMENT, format_document
from .model_files import content
from .neurons import state_of
from .nodes import Nodes
from .orders import NEW, Order, in_runs, keeps_all, with_runs
from .packing import with_packed_values
from .rewiring import rewiring_between
from .settings import Settings
from .stimuli import Section, signals
from .windows import Window
from .written_ids import with_nest_ids


def edit_between(
    old: Table, new: Table, state: Table, settings: Settings, nodes: Nodes, is_brief: bool
) -> str:
    """Empty if nothing has changed. `state` has the edit's `restart` and `state`.

    A brief one is far quicker to write and to read, but its refusal does not name the script's lines.
    """
    edit: Table = defaultdict(list, state)
    rewiring, old = rewiring_between(old, new, settings, nodes)
    if is_brief:
        new = new | {
            "population": [
                _patched(*each, edit) for each in zip(old["population"], new["population"], strict=True)
            ]
        }
    orders: dict[str, Order] = {}
    for kind in ("population", "synapse_type", "projection", "recorder"):
        if new[kind] is not old[kind]:
            moved = (_order_of_gains if kind == "projection" else _order)(old[kind], new[kind])
            edit[kind] = [new[kind][at] for at, source in moved.items() if source == NEW]
            orders[kind] = with_runs(moved, len(new[kind]))
    if is_brief:
        edit["population"] = list(map(with_packed_values, edit["population"]))
    positions = {id(section): at for at, section in enumerate(old["synapse_values"])}
    orders["synapse_values"] = [positions.get(id(section), NEW) for section in new["synapse_values"]]
    edit["synapse_values"] = [each for each in new["synapse_values"] if id(each) not in positions]
    if new["stimulus"] is not old["stimulus"]:
        order = _order_of_stimuli(old["stimulus"], new["stimulus"], edit, settings, is_brief)
        orders["stimulus"] = in_runs(order)
    edit["projection"] = [{COMMENT: each[COMMENT], "gain": _gain(each)} for each in edit["projection"]]
    edit |= {key: edit[key] + more if key in orders else more for key, more in rewiring.items()}
    edit["order"] = {kind: order for kind, order in orders.items() if not keeps_all(order, len(old[kind]))}
    if not any(edit.values()):
        return ""
    return format_document(with_nest_ids(edit, nodes)) + settings.listed_draws.end_of_edit(new)


def _patched(old: Table, new: Table, edit: Table) -> Table:
    """The old population, if the `values` that this adds to the edit make it the new one."""
    if new is old or str(new["record"]) != str(old["record"]):  # True is not 1 here.
        return new
    if not np.array_equal(new["frozen"], old["frozen"]):
        return new
    before, now, patches = old["params"] or {}, new["params"] or {}, []
    if (before.keys() ^ now.keys()) & {RNG_SHIFT, RNG_SEED_MASK}:
        return new
    for key in before | now:
        pair = [
            each[key] if key in each else node_rules()[new["model"]].carried[key] for each in (before, now)
        ]
        if not all(isinstance(each, float) or getattr(each, "dtype", None) == np.float64 for each in pair):
            if not _are_alike({key: pair[0]}, {key: pair[1]}):
                return new
        elif np.any(differs := pair[0] != pair[1]):
            places = np.flatnonzero(np.broadcast_to(differs, new["size"]))
            if key in state_of(new["model"]) or 2 * len(places) > new["size"]:
                return new
            values = np.broadcast_to(pair[1], new["size"])[places]
            others = None if np.ndim(pair[0]) else pair[0]
            patches.append({"name": key, "neurons": places, "values": values, "others": others})
    edit["values"] += [{"population": new["name"], **each} for each in patches]
    return old


def _order_of_stimuli(
    old: dict[Section, Window], new: dict[Section, Window], edit: Table, settings: Settings, is_brief: bool
) -> list[int]:
    positions = dict(zip(old, range(len(old)), strict=True))
    by_reach = {section.reach: at for section, at in positions.items()} if is_brief else {}
    endings, variants = defaultdict(list), defaultdict(list)
    for section, window in new.items():
        if section in old:
            if window is not old[section]:
                endings[window.stop].append(positions[section])
        elif section.reach in by_reach:
            keys = section.keys
            variants[keys["model"], len(keys) - ("stop" in keys)].append(section)
        else:
            edit["stimulus"].append(section.table(window, settings))
    edit["ending"] = [{"of": of, "stop": settings.file_ms(stop)} for stop, of in endings.items()]
    for alike in variants.values():
        for sections, columns in _in_columns(alike, new, settings):
            positions.update(zip(sections, count(len(positions))))
            edit["variants"].append({"of": [by_reach[each.reach] for each in sections], **columns})
    return list(map(positions.get, new, repeat(NEW)))


def _in_columns(
    sections: list[Section], windows: dict[Section, Window], settings: Settings
) -> Iterator[tuple[list[Section], Table]]:
    """A column can have no gaps, so the sections that lack a value make a group of their own."""
    parts: Table = {"all": {}, "each": {}}
    columns = signals(sections, [windows[each] for each in sections], settings)
    if (gaps := _divide(columns, parts["all"], parts["each"])) is None:
        yield sections, parts
        return
    for side in (gaps, [not each for each in gaps]):
        yield from _in_columns(list(compress(sections, side)), windows, settings)


def _divide(columns: Table, common: Table, varying: Table) -> list[bool] | None:
    """It stops at the first column with gaps, and gives those."""
    for key, column in columns.items():
        if isinstance(column, dict):
            if gaps := _divide(column, common.setdefault(key, {}), varying.setdefault(key, {})):
                return gaps
        elif len(kinds := set(map(type, column))) > 1 and type(None) in kinds:
            return [each is None for each in column]
        elif isinstance(column[0], np.ndarray) or column.count(column[0]) < len(column):
            varying[key] = column
        else:
            common[key] = column[0]
    return None


def _order(old: list[Table], new: list[Table]) -> dict[int, int]:
    """The old position of each new section, but for those that are the very same in the same place."""
    differing = list(compress(count(), map(is_not, old, new)))
    positions = {old[at]["name"]: at for at in chain(differing, range(len(new), len(old)))}
    found = ((at, positions.get(new[at]["name"], NEW)) for at in chain(differing, range(len(old), len(new))))
    return {at: was if was != NEW and _are_alike(old[was], new[at]) else NEW for at, was in found}


def _order_of_gains(old: list[Table], new: list[Table]) -> dict[int, int]:
    pairs = enumerate(zip(old, new, strict=True))
    return {at: NEW for at, (a, b) in pairs if not _are_alike({"gain": _gain(a)}, {"gain": _gain(b)})}


def _are_alike(first: Table, second: Table) -> bool:
    return first is second or content([first]) == content([second])


def _gain(projection: Table) -> Table | float:
    return 1.0 if projection["gain"] is None else projection["gain"]  # type: ignore[no-any-return]
