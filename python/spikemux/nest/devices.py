"""The generators or recorders of one `Create`."""

import math
from collections.abc import Sequence
from itertools import accumulate, chain, pairwise
from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.names import RECORDING_BACKENDS
from ..nest_rules.nodes import UNLIMITED, neuron_recordables
from ..nest_rules.sections import stimulus_keys
from .backends import BACKENDS, with_side_effects
from .catalog import NestModel
from .conversion import as_reported, is_sequence
from .errors import NESTError, script_line, unsupported
from .freezing import SILENCE
from .layers import Layer
from .ou_clock import OU_NOISE, next_draw
from .parameters import Parameter
from .settings import Settings, in_tics

LAST_TIME_MS = 2**60 / 1000  # NEST takes any later one for infinite.
LEVELS = {"rate", "amplitude", "offset", "frequency", "phase", "mean", "std"}
MOST_UNUSED_TABLES = 100
GENERATOR_RECORDABLES = {"sinusoidal_poisson_generator": "rate", "ac_generator": "I"}
SCHEDULES = {"amplitude_times": "amplitude_values", "rate_times": "rate_values"}
PAST_LEVELS = 3  # A new section begins at most a step before the present, so no earlier level matters to it.

_timing_of = itemgetter("origin", "start", "stop", "precise_times", "allow_offgrid_times", "shift_now_spikes")


class Devices:
    """Devices that were set alike share a table of values, and their generators can share a stimulus."""

    def __init__(self, model: NestModel, first_node: int, size: int, settings: Settings) -> None:
        self.model = model
        self.first_node = first_node
        self.size = size
        self.layer: Layer | None = None
        values = model.defaults | {"line": script_line()}
        for times in SCHEDULES.keys() & values.keys():  # Its defaults' times may be past by now.
            values |= _schedule({times: [], SCHEDULES[times]: []}, values, times, settings)
        if model.original == OU_NOISE:
            values["clock"] = settings.step, 0
        self.tables: list[Table] = [values]
        self.table_of = np.zeros(size, np.int32)
        self.version = object()  # Another after each change.

    def values_of(self, node: int) -> Table:
        return self.tables[int(self.table_of[node - self.first_node])]

    def takes_levels(self, values: Table) -> bool:
        """Whether these have no bearing on a device's other values, so that many can be set at once."""
        return values.keys() <= LEVELS and self.model.original != OU_NOISE

    def set(self, offsets: NDArray[Any], values: Table, settings: Settings) -> None:
        if "individual_spike_trains" in values:
            raise NESTError("individual_spike_trains can only be set by SetDefaults or CopyModel")
        values = {
            key: value.draw(settings.rng, len(offsets)) if isinstance(value, Parameter) else value
            for key, value in values.items()
        }
        own = [
            key
            for key, value in values.items()
            if is_sequence(value) != is_sequence(self.model.defaults[key])
        ]
        if own and not self.takes_levels(values):
            for i in range(len(offsets)):
                self.set(offsets[i : i + 1], values | {key: values[key][i].item() for key in own}, settings)
            return
        tables, line = self.table_of[offsets], {"line": script_line()}
        if own:
            self._give_own(offsets, values | line, {key: values[key].tolist() for key in own})
            return
        before = {table: self.tables[table] for table in sorted(set(tables.tolist()))}
        for table, old in before.items():
            if not self._is_idle(table, len(offsets), values):
                self._give(offsets[tables == table], [self._changed(old, values, settings) | line])

    def _is_idle(self, table: int, devices: int, values: Table) -> bool:
        """A loop may silence each generator in each turn. One that has no table of its own gets one."""
        if devices > 1 or table == 0 or values.keys() != {"spike_times"} or len(values["spike_times"]) > 0:
            return False
        return len(self.tables[table]["spike_times"]) == 0 and np.count_nonzero(self.table_of == table) == 1

    def _changed(self, old: Table, changes: Table, settings: Settings) -> Table:
        if "record_to" in old:
            changes = with_side_effects(changes, old, self.model.rules.harmless, settings.step > 0)
        return changed(self.model, old, changes, settings)

    def set_spike_times(self, offsets: NDArray[Any], trains: Sequence[Any], settings: Settings) -> bool:
        """Gives each its own list of numbers, or none. False if they would not all read them alike."""
        before = [self.tables[table] for table in self.table_of[offsets].tolist()]
        if len(set(map(_timing_of, before))) > 1 or any(len(each["spike_multiplicities"]) for each in before):
            return False
        first = changed(self.model, before[0], {"spike_times": np.empty(0)}, settings)
        given = self.model.checked({"spike_times": list(chain.from_iterable(trains))})
        cuts = [0, *accumulate(map(len, trains))]
        on_grid = _spike_times(first | given, settings, cuts)
        columns = {
            key: [times[start:end] for start, end in pairwise(cuts)]
            for key, times in (("given_times", given["spike_times"]), ("spike_times", on_grid))
        }
        self._give_own(offsets, {"stop": first["stop"], "line": script_line()}, columns)
        return True

    def _give_own(self, offsets: NDArray[Any], common: Table, columns: Table) -> None:
        new = [self.tables[table] | common for table in self.table_of[offsets].tolist()]
        for key, column in columns.items():
            for each, value in zip(new, column, strict=True):
                each[key] = value
        self._give(offsets, new)

    def _give(self, offsets: NDArray[Any], tables: list[Table]) -> None:
        """One for all, or one for each. It may renumber all tables."""
        self.version = object()
        self.tables += tables
        self.table_of[offsets] = np.arange(len(self.tables) - len(tables), len(self.tables))
        if len(self.tables) > 2 * self.size + MOST_UNUSED_TABLES:
            used, table_of = np.unique(self.table_of, return_inverse=True)
            self.tables, self.table_of = [self.tables[each] for each in used], table_of.astype(np.int32)

    def get(self, offsets: NDArray[Any], key: str, settings: Settings) -> list[Any]:
        tables = (self.tables[table] for table in self.table_of[offsets])
        values = (precise_times(each) if key == "spike_times" else each[key] for each in tables)
        return [as_reported(key, value) for value in values]


def precise_times(values: Table) -> Any:
    """A spike_generator's times as NEST reports them. It drops an offset that is within a few roundings."""
    times = values["spike_times"]
    if not values["precise_times"] or len(times) == 0:
        return times
    given = values["given_times"]
    return np.where(times - given > 4 * np.spacing(given), given, times)


def changed(model: NestModel, before: Table, changes: Table, settings: Settings) -> Table:
    """A device's values after a `set`, with its times on the grid."""
    values = before | changes
    if values["stop"] > LAST_TIME_MS:
        values["stop"] = UNLIMITED
    for key in changes.keys() & {"origin", "start", "stop", "interval", "dt"}:
        values[key] = min(values[key], UNLIMITED)
        if values[key] < UNLIMITED:
            values[key] = settings.nest_ms(settings.steps_in(values[key], key))
    if values["stop"] < values["start"]:
        raise NESTError("stop must not be before start")
    if values.get("record_to", "memory") not in RECORDING_BACKENDS:
        raise NESTError(f"record_to must be one of {', '.join(BACKENDS)}, not {values['record_to']!r}")
    if values.get("record_to", "memory") not in BACKENDS:
        raise unsupported(f"record_to {values['record_to']!r}; it has {', '.join(BACKENDS)}")
    if "clock" in before:  # The step since which the values hold, and the next draw that was due then.
        values["clock"] = settings.step, next_draw(before, settings)
    if len(changes.get("spike_weights", [])) not in (0, len(values.get("spike_times", []))):
        raise NESTError("spike_weights must be as many as spike_times, or none")
    _check_options(before, changes)
    if "spike_times" in changes:
        values["given_times"] = values["spike_times"]
        values["spike_times"] = _spike_times(values, settings)
    for times, levels in SCHEDULES.items():
        if times in changes or levels in changes:
            values |= _schedule(
                before, changes | {"allow_offgrid_times": values["allow_offgrid_times"]}, times, settings
            )
    if model.rules.role == "generator":
        # It refuses now what it would refuse in Simulate. The weights for new times may yet follow.
        stimulus_keys(model.original, values | {"spike_weights": []})
    return values


def _check_options(before: Table, changes: Table) -> None:
    """They say how times are read, so they would have no effect on those that are set already."""
    values = before | changes
    if values.get("precise_times") and (values["allow_offgrid_times"] or values["shift_now_spikes"]):
        raise NESTError("precise_times excludes allow_offgrid_times and shift_now_spikes")
    for times in before.keys() & {"spike_times", *SCHEDULES} - changes.keys():
        for key in changes.keys() & {"precise_times", "allow_offgrid_times", "shift_now_spikes"}:
            if len(before[times]) > 0 and changes[key] != before[key]:
                raise NESTError(f"{key} can only change together with {times}, or while there are none")


def stimulus_of(model: NestModel, values: Table) -> Table:
    if values["frozen"]:
        values = values | SILENCE[model.original]
    return stimulus_keys(model.original, values | values["in_force"] if "in_force" in values else values)


def recordables(model: NestModel) -> list[str]:
    if model.original in GENERATOR_RECORDABLES:
        return [GENERATOR_RECORDABLES[model.original]]
    if model.rules.definition:
        return list(model.rules.definition.description["recordables"])
    return neuron_recordables(model.original)


def _steps(times_ms: NDArray[Any], key: str, values: Table, settings: Settings) -> NDArray[np.int64]:
    if not (np.isfinite(times_ms) & (np.abs(times_ms) < 1e15)).all():
        raise NESTError(f"{key} must be finite")
    if values.get("precise_times"):  # A neuron on the grid gets the spike at the end of its step.
        before = (times_ms * 1000).astype(np.int64) // settings.step_us
        # In NEST's order of operations, whose last bit decides for a time on the grid.
        start_ms = before * settings.step_us * (1 / settings.step_us) * (settings.step_us / 1000)
        return np.asarray(before + (start_ms < times_ms))
    steps, rest = np.divmod(in_tics(times_ms).astype(np.int64), settings.step_us)
    if rest.any() and not values["allow_offgrid_times"]:
        raise NESTError(f"{key} has {times_ms[rest != 0][0]}, which is no multiple of the resolution")
    return np.asarray(steps + (rest != 0))


def _spike_times(values: Table, settings: Settings, cuts: Sequence[int] = ()) -> NDArray[Any]:
    """At the `cuts`, another generator's times begin."""
    if len(values["spike_times"]) == 0:
        return np.empty(0)
    steps = _steps(values["spike_times"], "spike_times", values, settings)
    if values["shift_now_spikes"] and math.isfinite(values["origin"]):
        steps[steps + settings.steps_in(values["origin"], "origin") == settings.step] += 1
    is_early = (steps <= 0) & (values["spike_times"] <= 0)  # NEST takes one that only rounds to 0.
    if is_early.any() or set((np.flatnonzero(steps[1:] < steps[:-1]) + 1).tolist()).difference(cuts):
        raise NESTError("spike_times must be above 0 and must not decrease")
    return np.asarray(settings.nest_ms(steps))


def _schedule(before: Table, changes: Table, times: str, settings: Settings) -> Table:
    """NEST skips new times that are past, and holds the old level until the first that is not."""
    levels = SCHEDULES[times]
    if times not in changes or levels not in changes or len(changes[times]) != len(changes[levels]):
        raise NESTError(f"{times} and {levels} must be set together, and be equally long")
    steps = _steps(np.asarray(changes[times], float), times, changes, settings)
    if (np.diff(steps, prepend=0) <= 0).any():
        raise NESTError(f"{times} must be above 0 and increase")
    if times == "rate_times" and (steps <= settings.step).any():
        raise NESTError("rate_times must lie in the future")
    old = before.get("in_force", before)
    is_past = np.rint(np.asarray(old[times]) / settings.file_ms(1)) <= settings.step
    past = np.flatnonzero(is_past)[-PAST_LEVELS:]
    to_come = steps > settings.step
    in_force = {
        times: np.concatenate([np.asarray(old[times])[past], steps[to_come] * settings.step_us / 1000]),
        levels: np.concatenate([np.asarray(old[levels])[past], np.asarray(changes[levels])[to_come]]),
    }
    return {times: settings.nest_ms(steps), "in_force": in_force}
