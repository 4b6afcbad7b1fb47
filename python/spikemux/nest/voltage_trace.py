"""`nest.voltage_trace`: membrane potentials over time."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .collection import NodeCollection
from .errors import WrongType, WrongValue
from .functions import GetDefaults, GetKernelStatus
from .recording import read_files

__all__ = ["from_device", "from_file"]


def from_device(
    detec: NodeCollection,
    neurons: Any = None,
    title: str | None = None,
    grayscale: bool = False,
    timeunit: str = "ms",
) -> list[Any]:
    if len(detec) == 1 and GetDefaults(detec.model, "type_id") not in ("voltmeter", "multimeter"):
        raise WrongType(f"voltage_trace needs a voltmeter or a multimeter, not a {detec.model}")
    if len(detec) != 1 or "V_m" not in detec.record_from:
        raise WrongValue("voltage_trace needs one voltmeter, or one multimeter that records V_m")
    if detec.record_to == "ascii":
        rows = read_files(detec.filenames)
        senders, times, potentials = (
            rows[:, 0],
            rows[:, 1],
            rows[:, detec.record_from.index("V_m") - len(detec.record_from)],
        )
    else:
        senders, times, potentials = detec.get("events", ["senders", "times", "V_m"]).values()
    times = (
        times
        * (GetKernelStatus("resolution") if detec.time_in_steps else 1)
        / (1000 if timeunit == "s" else 1)
    )
    return _plot(np.column_stack([senders, times, potentials]), neurons, title, grayscale, timeunit)


def from_file(fname: str | list[str], title: str | None = None, grayscale: bool = False) -> list[Any]:
    return _plot(read_files(fname), None, title, grayscale, "ms")


def _plot(rows: NDArray[Any], neurons: Any, title: str | None, grayscale: bool, timeunit: str) -> list[Any]:
    """Into the current axes. Each row has an id, a time and a potential."""
    import matplotlib.pyplot as plt

    if len(rows) == 0:
        raise WrongValue("there are no samples to plot")
    lines = []
    for neuron in np.unique(rows[:, 0] if neurons is None else neurons).astype(int):
        own = rows[rows[:, 0] == neuron]
        lines.append(
            plt.plot(own[:, 1], own[:, 2], color="black" if grayscale else None, label=f"Neuron {neuron}")
        )
    plt.gca().set(
        title=title or "Membrane potential", xlabel=f"Time ({timeunit})", ylabel="Membrane potential (mV)"
    )
    plt.legend()
    return lines
