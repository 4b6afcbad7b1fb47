"""Reads and checks the rule of a `Connect`."""

from collections.abc import Mapping
from numbers import Real
from typing import Any

import numpy as np

from ..model import Table
from .errors import NESTError, unsupported
from .nodes import Ids
from .pairs import RULES, expected_count
from .parameters import Parameter


def read_rule(conn_spec: Any) -> Table:
    """In the keys of a projection, with both flags."""
    if not (conn_spec is None or isinstance(conn_spec, str | Mapping)):
        raise TypeError("conn_spec must be a string or a dict")
    rule = dict(conn_spec) if isinstance(conn_spec, Mapping) else {"rule": conn_spec or "all_to_all"}
    if "rule" not in rule:
        raise NESTError("conn_spec must have a rule")
    if rule["rule"] not in RULES:
        raise unsupported(f"the connection rule {rule['rule']}")
    if rule.pop("make_symmetric", False):
        raise unsupported("make_symmetric")
    amount = RULES[rule["rule"]]
    for key in rule.keys() - {"rule", "allow_autapses", "allow_multapses", amount}:
        raise unsupported(f"{key} in a conn_spec of {rule['rule']}")
    for key in (key for key, value in rule.items() if isinstance(value, Parameter)):
        raise unsupported(f"a Parameter as {key}")
    if amount is not None:
        rule[amount] = _read_amount(amount, rule.get(amount))
    return rule | {key: bool(rule.get(key, True)) for key in ("allow_autapses", "allow_multapses")}


def _read_amount(key: str, value: Any) -> float:
    is_count = key in ("indegree", "outdegree", "N")
    if not isinstance(value, Real) or not 0 <= float(value) <= (1 if key == "p" else 1 << 48):
        raise NESTError(
            f"{key} in conn_spec must be a number{' from 0 to 1' if key == 'p' else ''}, not {value!r}"
        )
    if is_count and not float(value).is_integer():
        raise NESTError(f"{key} in conn_spec must be a whole number, not {value}")
    return int(float(value)) if is_count else float(value)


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
