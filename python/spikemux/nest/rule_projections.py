"""Turns one piece of a link that has a rule into a projection."""

from typing import Any

from ..model import Table
from ..toml_text import COMMENT
from .links import Link
from .nodes import Nodes
from .pairs import rule_keys
from .pieces import scattered


def projection_of(link: Link, number: int, nodes: Nodes) -> Table:
    assert link.rule is not None
    piece = link.pieces[number]
    sides = {"source": (piece.sources, link.sources), "target": (piece.targets, link.targets)}
    ends = {
        key: scattered(nodes.model_ids(ids))
        if piece.is_whole and span[1] - span[0] >= len(ids)
        else _neurons(span, nodes)
        for key, (span, ids) in sides.items()
    }
    values = {key: link.file_value(key, number) for key in ("weight", "delay")}
    return {
        COMMENT: link.line,
        **ends,
        **rule_keys(link.rule),
        **values,
        "draws": piece.draws and piece.draws.table(),
    }


def _neurons(span: tuple[int, int], nodes: Nodes) -> Any:
    population = nodes.population_of(span[0])
    is_whole = span == (population.first_id, population.first_id + population.size - 1)
    return population.name if is_whole else {"first": span[0], "last": span[1]}
