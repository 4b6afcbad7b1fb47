"""An edit's `order`, in which `[first, last]` stands for a long run of old positions.

So a change of one section among thousands is a short text. See docs/builders/formats.md.
"""

import re
from collections.abc import Iterable, Iterator

import numpy as np

NEW = -1
SHORTEST_RUN = 16
RUN = re.compile(rb"\[(\d+), (\d+)\]")
LINE_WITH_RUNS = re.compile(rb"^(\w+ = \[)((?:[-\d, ]*\[\d+, \d+\])+[-\d, ]*\])$", re.MULTILINE)

Order = list[int | list[int]]


def with_runs(moved: dict[int, int], size: int) -> Order:
    """`moved` has, by ascending place, the sections that may not have kept theirs."""

    def runs() -> Iterator[range]:
        first = 0
        for at, source in moved.items():
            if source != at:
                yield from (range(first, at), range(source, source + 1))
                first = at + 1
        yield range(first, size)

    return _written(runs())


def in_runs(order: list[int]) -> Order:
    if len(order) < SHORTEST_RUN:
        return list(order)
    positions = np.array(order)
    cuts = np.flatnonzero((np.diff(positions) != 1) | (positions[:-1] == NEW)) + 1
    if len(cuts) > len(order) // SHORTEST_RUN:
        return list(order)
    bounds = [0, *cuts.tolist(), len(order)]
    return _written(range(order[a], order[b - 1] + 1) for a, b in zip(bounds, bounds[1:], strict=False))


def _written(runs: Iterable[range]) -> Order:
    order: Order = []
    for run in runs:
        if len(run) < SHORTEST_RUN:
            order += run
        else:
            order.append([run[0], run[-1]])
    return order


def keeps_all(order: Order, size: int) -> bool:
    return order == [[0, size - 1]] or (len(order) == size and order == list(range(size)))


def without_runs(edit: bytes) -> bytes:
    """As releases up to 0.11.0 have written it."""

    def listed(run: re.Match[bytes]) -> bytes:
        return ", ".join(map(str, range(int(run[1]), int(run[2]) + 1))).encode()

    before, head, rest = edit.partition(b"[order]")
    orders, gap, after = rest.partition(b"\n\n")
    orders = LINE_WITH_RUNS.sub(lambda line: line[1] + RUN.sub(listed, line[2]), orders)
    return before + head + orders + gap + after
