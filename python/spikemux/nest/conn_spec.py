"""Reads and checks the rule of a `Connect`."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.names import CONNECTION_RULES
from .conversion import single
from .errors import NESTError, WrongType, unaccessed, unsupported
from .nodes import Ids
from .pairs import RULES, expected_count
from .parameters import Parameter

FLAGS = ("allow_autapses", "allow_multapses")
SPATIAL_KEYS = ("mask", "use_on_source", "allow_oversized_mask", "p", "pairwise_avg_num_conns")


def read_rule(conn_spec: Any) -> Table:
    """In the keys of a projection, with both flags. Each key is taken out when it is read; none may stay."""
    if not (conn_spec is None or isinstance(conn_spec, str | Mapping)):
        raise WrongType("conn_spec must be a string or a dict")
    given = dict(conn_spec) if isinstance(conn_spec, Mapping) else {"rule": conn_spec}
    name = "all_to_all" if conn_spec is None else given.get("rule")
    given.pop("rule", None)
    if name not in CONNECTION_RULES:
        raise NESTError(f"conn_spec must have a rule that NEST knows, not {name!r}")
    if name not in RULES:
        raise unsupported(f"the connection rule {name}")
    if single("make_symmetric", given.pop("make_symmetric", False), False):
        raise unsupported("make_symmetric")
    rule: Table = {"rule": name}
    if amount := RULES[name]:
        rule[amount] = _read_amount(amount, given.pop(amount, None))
    rule |= {key: single(key, given.pop(key, True), True) for key in FLAGS}
    for key in given:
        raise (unsupported if key in SPATIAL_KEYS else unaccessed)(f"{key} in a conn_spec of {name}")
    if not rule["allow_multapses"] and name in ("pairwise_poisson", "fixed_total_number"):
        raise NESTError(f"{name} needs allow_multapses, as in NEST")
    return rule


def _read_amount(key: str, value: Any) -> float | Parameter:
    if key == "p" and isinstance(value, Parameter) and value.varies:
        return value
    is_count = key in ("indegree", "outdegree", "N")
    number = single(key, value, 0.0)
    if not 0 <= number <= (1 if key == "p" else 1 << 48):
        raise NESTError(f"{key} must be from 0 to {1 if key == 'p' else '2^48'}, not {number}")
    if is_count and not number.is_integer():
        problem = f"{key} that is no whole number, such as {number}"
        raise (
            unsupported(f"an {problem}")
            if isinstance(value, Parameter)
            else NESTError(f"no rule takes an {problem}")
        )
    return int(number) if is_count else float(number)


def connects_nothing(rule: Table, sources: Ids, targets: Ids) -> bool:
    only_pairs_itself = rule["rule"] == "one_to_one" or (rule["rule"] == "all_to_all" and len(sources) == 1)
    if only_pairs_itself and not rule["allow_autapses"] and np.array_equal(sources, targets):
        return True
    return expected_count(rule, len(sources), len(targets)) == 0


def check_sizes(rule: Table, sources: int, targets: int) -> None:
    name = rule["rule"]
    if sources == 0 or targets == 0:
        raise NESTError("Connect needs at least one source and one target")
    if name == "one_to_one" and sources != targets:
        raise NESTError(f"one_to_one needs as many sources as targets, not {sources} and {targets}")
    if not rule["allow_multapses"] and expected_count(rule, sources, targets) > sources * targets:
        raise NESTError(f"this {name} needs multapses: it asks for more connections than there are pairs")
