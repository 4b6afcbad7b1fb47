"""The mistakes in a `Connect` that PyNEST finds before its kernel does anything. They are no NESTErrors."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ..model import Table
from .collection import NodeCollection, existing_ids, ids_of
from .conn_spec import DEGREES, check_shape
from .conversion import is_sequence
from .errors import NESTError, WrongIndex, WrongKey, WrongType, WrongValue
from .nodes import Ids
from .pairs import RULES, shape_of


def read_ends(pre: Any, post: Any, are_arrays: bool) -> tuple[Ids, Ids]:
    """Only the arrays of a one_to_one may have any order, and repeat an id."""

    def read(nodes: Any) -> Ids:
        if isinstance(nodes, NodeCollection):
            return ids_of(nodes)
        if are_arrays and len(_shape(nodes)) > 1:
            raise WrongValue("node ids must be a flat list of integers")
        if are_arrays:
            return existing_ids(nodes, if_negative=NESTError)
        ids = existing_ids(nodes)
        if len(np.unique(ids)) < len(ids):
            raise WrongValue("node ids must be distinct, unless the rule is one_to_one")
        return ids_of(NodeCollection(ids))

    sources, targets = read(pre), read(post)
    if are_arrays and len(sources) != len(targets):
        raise WrongValue(
            f"one_to_one needs as many sources as targets, not {len(sources)} and {len(targets)}"
        )
    if are_arrays and len(sources) == 0:
        are_integers = all(np.asarray(each).dtype.kind in "iu" for each in (pre, post))
        raise (WrongIndex if are_integers else WrongType)("Connect needs at least one source and one target")
    return sources, targets


def check_arrays_without_amount(conn_spec: Any, syn_spec: Any) -> None:
    """PyNEST looks at a syn_spec's arrays before its kernel misses the rule's indegree or the like."""
    given = conn_spec if isinstance(conn_spec, Mapping) else {"rule": conn_spec}
    amount = RULES.get(name := str(given.get("rule")))
    if amount in (None, "N", *given) or not isinstance(syn_spec, Mapping):
        return
    for shape in filter(None, map(_shape, syn_spec.values())):
        raise (WrongKey if amount in DEGREES and len(shape) == 2 else WrongType)(f"{name} needs its {amount}")


def check_collocated_arrays(syn_specs: Sequence[Any], rule: Table, pairs: int) -> None:
    """Beside arrays of ids, any CollocatedSynapses are a TypeError in NEST."""
    for syn_spec in syn_specs:
        for key, value in syn_spec.items() if isinstance(syn_spec, Mapping) else ():
            if shape := _shape(value):
                check_shape(key, shape, rule, (pairs, pairs), WrongType)


def check_syn_spec(
    syn_spec: Mapping[str, Any], rule: Table, sizes: tuple[int, int], are_arrays: bool
) -> None:
    if not isinstance(syn_spec.get("synapse_model", ""), str):
        raise WrongType("synapse_model must be a string")
    for key, value in syn_spec.items():
        if key != "weight_recorder" and (shape := _shape(value)):
            has_right_axes = len(shape) == len(shape_of(rule, *sizes) or ())
            check_shape(key, shape, rule, sizes, WrongValue if has_right_axes else WrongType)
    for key, value in syn_spec.items() if are_arrays else ():
        if key in ("weights", "delays", "dendritic_delays", "axonal_delays"):
            raise WrongValue(f"a syn_spec has no {key}; it calls them {key[:-1]}")
        if key != "synapse_model" and isinstance(value, str | Mapping | None):
            is_parsed = isinstance(value, str) and key not in ("weight", "delay")
            raise (WrongValue if is_parsed else WrongType)(
                f"a syn_spec takes only numbers besides synapse_model, not {value!r} as {key}"
            )


def _shape(value: Any) -> tuple[int, ...]:
    """By the first entries, since a long list is costly to convert."""
    if isinstance(value, np.ndarray):
        return value.shape
    return (len(value), *_shape(value[0] if value else None)) if is_sequence(value) else ()
