"""What recorders get from generators. It depends on no neuron, so it is made here and not by the program."""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .devices import precise_times, stimulus_of
from .errors import unsupported
from .generators import equal_generators, sending_steps
from .links import Link
from .model_files import content
from .nodes import Ids, Nodes
from .seeding import SALT, Train
from .settings import Settings
from .windows import Window, window_of

# Trains are drawn for so many steps at once, so they do not depend on where a Simulate ends.
CHUNK_STEPS = 1024


@dataclass(frozen=True)
class Tap:
    """Some connections of one link, between equal generators and recorders, as they were in one Run."""

    position: int  # Of the link.
    rows: Ids
    generators: Ids
    recorders: Ids
    keys: Table  # Of the generators' stimulus.
    train: Train | None  # If it sends random spikes to these recorders.


def taps_of(links: list[Link], role: str, nodes: Nodes, settings: Settings) -> Iterator[Tap]:
    for position, link in enumerate(links):
        if link.roles not in (("generator", role), (role, "generator")):
            continue
        ids, recorders = (link.sources, link.targets)[:: -1 if link.roles[0] == role else 1]
        for generators, values, packed in equal_generators(nodes, ids):
            rows = np.frombuffer(packed, np.int32)
            keys, train = stimulus_of(generators.model, values), None
            if role == "spike_recorder" and keys["model"] != "spike_generator":
                train = settings.train(link)
            if "spike_times" in values and not np.array_equal(precise_times(values), values["spike_times"]):
                raise unsupported("recording a spike_generator whose precise_times lie between two steps")
            yield Tap(position, rows, ids[rows], recorders[rows], keys, train)


def spikes_of(tap: Tap, steps: Window, settings: Settings) -> tuple[NDArray[Any], NDArray[Any]]:
    """For each spike in these steps: the position of its connection in the tap, and its step."""
    sends = (
        sending_steps(tap.keys["model"], window_of(tap.keys, settings)).after(steps.start).before(steps.stop)
    )
    if tap.train:
        positions, sent = np.concatenate(
            [np.empty((2, 0), int), *_own_trains(tap, tap.train, sends, settings)], axis=1
        )
        kept = (sent > sends.start) & (sent <= sends.stop)
        return positions[kept], sent[kept]
    sent = _in_steps(tap.keys["spike_times"], settings)
    sent = sent[(sent > sends.start) & (sent <= sends.stop)]
    return np.arange(len(tap.rows)).repeat(len(sent)), np.tile(sent, len(tap.rows))


def samples_of(keys: Table, steps: NDArray[Any], settings: Settings) -> NDArray[Any]:
    """Of a generator's one recordable. A rate goes on outside its window, and a current is 0 there."""
    if keys["model"] != "ac_generator":
        return _rates(keys, steps, settings)
    sends = sending_steps(keys["model"], window_of(keys, settings))
    return np.where(
        (steps > sends.start) & (steps <= sends.stop), keys["offset"] + _wave(keys, steps, settings), 0.0
    )


def _own_trains(tap: Tap, train: Train, sends: Window, settings: Settings) -> Iterator[NDArray[Any]]:
    """Draws the number of all spikes in a step, and deals them out. Other rates get other numbers."""
    rates = content([tap.keys | {"start": None, "stop": None, "rows": tap.rows}])
    first, last = ((step - train.first_step) // CHUNK_STEPS for step in (sends.start, sends.stop - 1))
    for chunk in range(first, last + 1) if sends else ():
        rng = np.random.default_rng([SALT, train.seed, train.stream, zlib.crc32(rates.encode()), chunk])
        steps = train.first_step + chunk * CHUNK_STEPS + np.arange(1, CHUNK_STEPS + 1)
        means = _rates(tap.keys, steps, settings) * (settings.file_ms(1) / 1000 * len(tap.rows))
        sent = steps.repeat(rng.poisson(means))
        yield np.array([rng.integers(len(tap.rows), size=len(sent)), sent])


def _rates(keys: Table, steps: NDArray[Any], settings: Settings) -> NDArray[Any]:
    """In Hz, whatever the window."""
    if keys["model"] == "poisson_generator":
        return np.full(len(steps), keys["rate"])
    if keys["model"] == "sinusoidal_poisson_generator":
        return np.asarray(np.maximum(keys["rate"] + _wave(keys, steps, settings), 0))
    passed = _in_steps(keys["rate_times"], settings).searchsorted(steps, "right")
    return np.asarray(np.append(0.0, keys["rate_values"])[passed])


def _wave(keys: Table, steps: NDArray[Any], settings: Settings) -> NDArray[Any]:
    turns = keys["frequency"] / 1000 * settings.file_ms(1) * steps + keys["phase"] / 360
    return np.asarray(keys["amplitude"] * np.sin(2 * np.pi * (turns - np.rint(turns))))


def _in_steps(times_ms: NDArray[Any], settings: Settings) -> NDArray[np.int64]:
    return np.asarray(np.rint(times_ms / settings.file_ms(1)), np.int64)
