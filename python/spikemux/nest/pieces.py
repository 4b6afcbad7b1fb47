"""Cuts a connection rule into projections, each of which takes consecutive neurons."""

from itertools import product

import numpy as np

from .neurons import Neurons
from .nodes import Ids, Nodes

MOST_PIECES = 1024

Span = tuple[int, int]  # The first and the last id, in the model.


def cut_rule(rule: str, sources: Ids, targets: Ids, nodes: Nodes) -> list[tuple[Span, Span]] | None:
    """None if no projections draw the same as the rule."""
    source_spans, target_spans = _spans(sources, nodes, False), _spans(targets, nodes, True)
    if source_spans is None or target_spans is None:
        return None
    if rule == "one_to_one":
        return _paired(source_spans, target_spans)
    pieces = len(source_spans) * len(target_spans)
    fits = {
        "all_to_all": pieces <= MOST_PIECES,
        "pairwise_bernoulli": pieces <= MOST_PIECES,
        "fixed_indegree": len(source_spans) == 1,
        "fixed_total_number": pieces == 1,
    }
    return list(product(source_spans, target_spans)) if fits.get(rule) else None


def _spans(ids: Ids, nodes: Nodes, of_one_model: bool) -> list[Span] | None:
    spans: list[Span] = []
    model = None
    for creation, part in nodes.split(ids):
        assert isinstance(creation, Neurons)
        own = ids[part]
        gaps = np.flatnonzero(np.diff(own) > 1) if own[-1] - own[0] >= len(own) else np.empty(0, int)
        if len(spans) + len(gaps) >= MOST_PIECES:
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
