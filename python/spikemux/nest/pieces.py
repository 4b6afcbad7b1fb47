"""Cuts a connection rule into projections, each of which takes consecutive neurons."""

from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .neurons import Neurons
from .nodes import Ids, Nodes

MOST_PIECES = 1024
SHORTEST_RANGE = 8  # Fewer evenly spaced ids are shorter one by one.

Span = tuple[int, int]  # The first and the last id, in the model.


def cut_rule(
    rule: str, sources: Ids, targets: Ids, nodes: Nodes, most: float
) -> list[tuple[Span, Span]] | None:
    """None if no projections draw the same as the rule, or only more than `most`."""
    source_spans = _spans(sources, nodes, False, most)
    if source_spans is None or (target_spans := _spans(targets, nodes, True, most)) is None:
        return None
    if rule == "one_to_one":
        return pairs if len(pairs := _paired(source_spans, target_spans)) <= most else None
    pieces = len(source_spans) * len(target_spans)
    fits = {
        "all_to_all": pieces <= MOST_PIECES,
        "pairwise_bernoulli": pieces <= MOST_PIECES,
        "fixed_indegree": len(source_spans) == 1,
        "fixed_total_number": pieces == 1,
    }
    return list(product(source_spans, target_spans)) if fits.get(rule) and pieces <= most else None


def _spans(ids: Ids, nodes: Nodes, of_one_model: bool, most: float) -> list[Span] | None:
    spans: list[Span] = []
    model = None
    for creation, part in nodes.split(ids):
        assert isinstance(creation, Neurons)
        own = ids[part]
        gaps = np.flatnonzero(np.diff(own) > 1) if own[-1] - own[0] >= len(own) else np.empty(0, int)
        if len(spans) + len(gaps) >= MOST_PIECES or len(gaps) >= most:
            return None
        shift = creation.first_id - creation.first_node
        for first, last in zip(own[[0, *gaps + 1]].tolist(), own[[*gaps, -1]].tolist(), strict=True):
            goes_on = spans and spans[-1][1] + 1 == first + shift
            if goes_on and (creation.model.original == model or not of_one_model):
                spans[-1] = (spans[-1][0], last + shift)
            else:
                spans.append((first + shift, last + shift))
        model = creation.model.original
    return spans


def _paired(sources: list[Span], targets: list[Span]) -> list[tuple[Span, Span]]:
    """Cuts both sides wherever one has a gap."""
    pieces = []
    while sources:
        more = min(last - first for first, last in (sources[0], targets[0]))
        pieces.append(((sources[0][0], sources[0][0] + more), (targets[0][0], targets[0][0] + more)))
        for spans in (sources, targets):
            first, last = spans[0]
            spans[:1] = [(first + more + 1, last)] if first + more < last else []
    return pieces


def scattered(ids: NDArray[Any]) -> list[Any]:
    """Ascending ids as a model file lists them: evenly spaced ones as a range, and the others one by one."""
    steps = np.diff(ids)
    turns = np.concatenate([[0], np.flatnonzero(np.diff(steps)) + 1, [len(steps)]])
    entries: list[Any] = []
    done = 0
    for turn in np.flatnonzero(np.diff(turns) >= SHORTEST_RANGE):
        first, last = max(turns[turn], done), turns[turn + 1]
        entries += ids[done:first].tolist()
        entries.append({"first": int(ids[first]), "last": int(ids[last]), "step": int(steps[first])})
        done = last + 1
    return [*entries, *ids[done:].tolist()]
