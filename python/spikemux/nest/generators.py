"""When a script's generators send, and which of them are alike."""

from collections.abc import Iterator

import numpy as np

from ..model import Table
from ..nest_rules.nodes import shares_train
from .devices import Devices
from .nodes import Ids, Nodes
from .windows import Window

# A section that stops so many steps after step s sends last in s, and one that starts there sends next.
LAGS = {
    "spike_generator": 0,
    "poisson_generator": -1,
    "inhomogeneous_poisson_generator": -1,
    "sinusoidal_poisson_generator": 1,
    "dc_generator": 1,
    "ac_generator": 1,
    "step_current_generator": 1,
    "noise_generator": 1,
    "ou_noise_generator": 1,
}


def sending_steps(model: str, window: Window) -> Window:
    """Those after the result's start, up to its stop."""
    return Window(window.start - LAGS[model], window.stop - LAGS[model])


def equal_generators(nodes: Nodes, ids: Ids) -> Iterator[tuple[Devices, Table, bytes]]:
    """The positions of those with the same values, which can share stimuli: each target has its own draws.

    One that sends the same train to all is like no other. The positions are the bytes of an int32 array.
    """
    all_rows = np.arange(len(ids), dtype=np.int32)
    for generators, part in nodes.group(ids):
        assert isinstance(generators, Devices)
        offsets = ids[part] - np.int32(generators.first_node)
        kinds = offsets if shares_train(generators.tables[0]) else generators.table_of[offsets]
        if (kinds == kinds[0]).all():
            yield generators, generators.values_of(int(ids[part][0])), all_rows[part].tobytes()
            continue
        order = np.argsort(kinds, kind="stable")
        firsts = np.flatnonzero(np.diff(kinds[order], prepend=-1))
        tables = generators.table_of[offsets[order[firsts]]].tolist()
        rows, cuts = all_rows[part][order].tobytes(), (firsts * all_rows.itemsize).tolist()
        for table, first, end in zip(tables, cuts, [*cuts[1:], len(rows)], strict=True):
            yield generators, generators.tables[table], rows[first:end]
