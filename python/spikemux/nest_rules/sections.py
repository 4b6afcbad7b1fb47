"""Turns the values of NEST's nodes into the keys of a model file's sections."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import UnsupportedError
from ..model import Table
from .nodes import IDLE_ENTRIES, LIST_GROUPS, UNLIMITED, node_rules

MOST_LISTED_SPIKES = 10_000_000


def neuron_params(model: str, values: Mapping[str, Any]) -> Table:
    params = {key: values[key] for key in node_rules()[model].carried}
    if isinstance(params.get("V_min"), float) and params["V_min"] <= -UNLIMITED:
        params["V_min"] = -math.inf
    return params


def list_params(lists: Mapping[str, Sequence[Sequence[float] | NDArray[Any]]]) -> Table:
    """A population's list parameters, from its neurons' lists. A shorter one gets idle entries."""
    params = {}
    for key, rows in lists.items():
        alike = next(group.keys() & lists.keys() for group in LIST_GROUPS if key in group)
        length = max(len(own) for other in alike for own in lists[other])
        table = np.full((len(rows), length), IDLE_ENTRIES[key])
        for row, own in zip(table, rows, strict=True):
            row[: len(own)] = own
        params[key] = [merged(column) for column in table.T]
    return params


def window(values: Mapping[str, Any]) -> Table:
    """A model file has no `origin`. In NEST it moves the window and spike times, but no other times."""
    return _window(values["origin"], values["start"], values["stop"]).copy()


@lru_cache(1024, typed=True)
def _window(origin: float, start: float, stop: float) -> Table:
    start, stop = origin + start, origin + stop
    if start >= UNLIMITED:
        return {"start": 0.0, "stop": 0.0}
    return {"start": round(start, 3)} | ({} if stop >= UNLIMITED else {"stop": round(stop, 3)})


def multimeter_keys(values: Mapping[str, Any], step_ms: float) -> Table:
    """Only the default interval can be off the grid. NEST rounds it up, unless it is less than a step."""
    interval_us, step_us = round(values["interval"] * 1000), round(step_ms * 1000)
    if interval_us > step_us:
        interval_us += -interval_us % step_us
    names = np.atleast_1d(values["record_from"]).tolist()
    return {
        "model": "multimeter",
        "record_from": names,
        "interval": interval_us / 1000,
        **window(values),
    }


def stimulus_keys(model: str, values: Mapping[str, Any]) -> Table:
    keys: Table = {"model": model}
    for key, is_list in _sent_keys(model):
        keys[key] = np.array(values[key], ndmin=1) if is_list else values[key]
    if model == "spike_generator":
        times = (values["origin"] + keys["spike_times"]).round(3)
        weights, repeats = keys["spike_weights"], keys["spike_multiplicities"]
        if len(weights) not in (0, len(times)):
            raise UnsupportedError("spike_weights that were set for another number of spike_times")
        is_sent = _repeated(keys["spike_times"] > 0, repeats)  # No window includes its origin.
        keys = {"model": model, "spike_times": _repeated(times, repeats)[is_sent]}
        keys |= {"spike_weights": _repeated(weights, repeats)[is_sent]} if len(weights) > 0 else {}
    keys |= window(values)
    return keys


@cache
def _sent_keys(model: str) -> list[tuple[str, bool]]:
    """With whether each is a list."""
    defaults = node_rules()[model].carried.items()
    return [(key, isinstance(each, list)) for key, each in defaults if key not in ("origin", "start", "stop")]


def require_on_grid(times_ms: Any, step_ms: float) -> None:
    """Only then has `precise_times` no effect. NEST drops an offset that is within a few roundings."""
    times = np.atleast_1d(times_ms)
    nearest = np.rint(times / step_ms) * round(step_ms * 1000) * 0.001
    if (is_off := np.abs(times - nearest) > 4 * np.spacing(np.abs(times))).any():
        raise UnsupportedError(
            f"precise_times with a spike time between two steps, such as {times[is_off][0]}"
        )


def _repeated(times: NDArray[Any], repeats: NDArray[Any]) -> NDArray[Any]:
    if len(repeats) == 0:
        return times
    if len(repeats) != len(times) or repeats.min() < 0 or repeats.sum(dtype=float) > MOST_LISTED_SPIKES:
        raise UnsupportedError(
            f"spike_multiplicities that are negative, do not match the times, or pass {MOST_LISTED_SPIKES:,}"
        )
    return np.repeat(times, repeats.astype(int))


def chosen_neurons(ids: NDArray[Any], first_id: int, size: int) -> Any:
    """The key `neurons` for distinct, ascending ids in the population of `size` that begins at `first_id`."""
    if len(ids) == size:
        return None
    return len(ids) if ids[-1] - first_id + 1 == len(ids) else ids


def stimulus_targets(ids: NDArray[Any], weight: Any, delay: Any, first_id: int, size: int) -> Iterator[Table]:
    """The keys for one generator's connections onto a population.

    `weight` and `delay` are arrays beside `ids`, or values for all. A stimulus reaches a neuron once, so a
    neuron's second connection goes into a second stimulus.
    """
    for rows in rounds_of(ids):
        yield target_keys(ids[rows], weight, delay, rows, first_id, size)


def rounds_of(ids: NDArray[Any]) -> Iterator[Any]:
    """The positions of each id's first occurrence, by ascending id; then those of the second, and so on."""
    left: Any = slice(None) if (ids[1:] > ids[:-1]).all() else np.argsort(ids, kind="stable")
    while len(targets := ids[left]) > 0:
        is_first = np.concatenate([[True], targets[1:] != targets[:-1]])
        yield left if is_first.all() else left[is_first]
        left = slice(0) if is_first.all() else left[~is_first]


def target_keys(ids: NDArray[Any], weight: Any, delay: Any, rows: Any, first_id: int, size: int) -> Table:
    """The same for one round. Its `rows` pick from the weights and delays, and have these `ids`."""
    values = {"weight": _merged(weight, rows), "delay": _merged(delay, rows)}
    return {"neurons": chosen_neurons(ids, first_id, size), **values}


def _merged(values: Any, taken: Any) -> Any:
    return merged(values[taken]) if isinstance(values, np.ndarray) else values


def merged(values: NDArray[Any]) -> Any:
    """One number where all agree."""
    return values[0].item() if (values == values[0]).all() else values


def synapse_type_names(nest_names: Sequence[str]) -> list[str]:
    """One for each set of parameters. Several sets of one NEST model are numbered."""
    uses = Counter(nest_names)
    seen: Counter[str] = Counter()
    names = []
    for name in nest_names:
        seen[name] += 1
        names.append(name if uses[name] == 1 else f"{name} {seen[name]}")
    return names
