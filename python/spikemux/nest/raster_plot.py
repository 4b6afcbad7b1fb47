"""`nest.raster_plot`: spikes over time, above their rate."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .collection import NodeCollection
from .errors import WrongType, WrongValue
from .functions import GetDefaults
from .recording import read_files

__all__ = ["extract_events", "from_data", "from_device", "from_file", "from_file_numpy", "from_file_pandas"]


def from_device(detec: NodeCollection, **kwargs: Any) -> Any:
    if GetDefaults(detec.model, "type_id") != "spike_recorder":
        raise WrongType("raster_plot needs a spike_recorder")
    kwargs.setdefault("title", f"Raster plot from device '{detec.global_id}'")
    if detec.record_to == "ascii":
        return from_file(detec.filenames, **kwargs)
    kwargs.setdefault("xlabel", "Steps" if detec.time_in_steps else "Time (ms)")
    events = detec.events
    return from_data(np.column_stack([events["senders"], events["times"]]), **kwargs)


def from_file(fname: str | list[str], **kwargs: Any) -> Any:
    return from_data(read_files(fname), **kwargs)


from_file_numpy = from_file_pandas = from_file


def extract_events(data: NDArray[Any], time: list[float] | None = None, sel: Any = None) -> NDArray[Any]:
    """The rows of id and time with an id in `sel` and a time in `time`, which is [end] or [start, end]."""
    start, end = [0, *time][-2:] if time else (0, np.inf)
    is_chosen = np.isin(data[:, 0], sel or data[:, 0])
    return np.asarray(data[(data[:, 1] >= start) & (data[:, 1] < end) & is_chosen])


def from_data(
    data: NDArray[Any],
    sel: Any = None,
    hist: bool = True,
    hist_binwidth: float = 5.0,
    grayscale: bool = False,
    title: str = "Raster plot",
    xlabel: str = "Time (ms)",
) -> Any:
    """The rate counts all rows, and the neurons that have one."""
    import matplotlib.pyplot as plt

    if len(data) == 0:
        raise WrongValue("there are no spikes to plot")
    colour = "black" if grayscale else "tab:blue"
    heights = [3, 1] if hist else [1]
    _, panels = plt.subplots(len(heights), sharex=True, squeeze=False, gridspec_kw={"height_ratios": heights})
    raster, bottom = panels[0, 0], panels[-1, 0]
    shown = extract_events(data, sel=sel)
    lines = raster.plot(shown[:, 1], shown[:, 0], ".", color=colour)
    raster.set(title=title, ylabel="Neuron ID")
    bottom.set(xlabel=xlabel)
    if hist:
        times = data[:, 1]
        edges = times.min() + hist_binwidth * np.arange(np.ptp(times) // hist_binwidth + 2)
        rates = np.histogram(times, edges)[0] * 1000 / (hist_binwidth * len(np.unique(data[:, 0])))
        bottom.stairs(rates, edges, fill=True, color=colour)
        bottom.set(ylabel="Rate (spikes/s)")
    return lines
