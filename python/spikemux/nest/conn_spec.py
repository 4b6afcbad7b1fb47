"""Reads and checks the rule of a `Connect`."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.names import CONNECTION_RULES
from .conversion import is_sequence, single
from .errors import Mistake, NESTError, WrongIndex, WrongKey, WrongType, WrongValue, unaccessed, unsupported
from .masks import mask_keys
from .nodes import Ids
from .pairs import FLAGS, RULES, expected_count, shape_of
from .parameters import Parameter

DEGREES = ("indegree", "outdegree")
# For each rule that can use positions, the key of its kernel.
KERNELS = dict.fromkeys(("pairwise_bernoulli", "fixed_indegree", "fixed_outdegree"), "p") | {
    "pairwise_poisson": "pairwise_avg_num_conns"
}
SPATIAL_SYNAPSE_KEYS = {"synapse_model", "weight", "delay", "receptor_type", "synapse_label"}


def uses_positions(conn_spec: Any, syn_specs: Sequence[Any]) -> bool:
    """As NEST decides it. Such a Connect takes other keys."""
    tables = [each for each in (conn_spec, *syn_specs) if isinstance(each, Mapping)]
    if any(isinstance(each, Parameter) and each.is_spatial() for table in tables for each in table.values()):
        return True
    if not isinstance(conn_spec, Mapping):
        return False
    keys = {"mask", "use_on_source", *KERNELS.values()} - {RULES.get(conn_spec.get("rule", ""), "p")}
    return not keys.isdisjoint(conn_spec)


def check_spatial_synapse(syn_spec: Any) -> None:
    for key, value in syn_spec.items() if isinstance(syn_spec, Mapping) else ():
        if key not in SPATIAL_SYNAPSE_KEYS and not key.endswith("_delay"):
            raise WrongValue(f"a Connect that uses positions takes no {key}; give it to CopyModel")
        if is_sequence(value):
            raise NESTError(f"a Connect that uses positions takes no array as its {key}")


def read_rule(conn_spec: Any, is_spatial: bool) -> Table:
    """In the keys of a projection, with both flags. Each key is taken out when it is read; none may stay."""
    if not (conn_spec is None or isinstance(conn_spec, str | Mapping)):
        raise WrongType("conn_spec must be a string or a dict")
    given = dict(conn_spec) if isinstance(conn_spec, Mapping) else {"rule": conn_spec}
    name = "all_to_all" if conn_spec is None else given.get("rule")
    if "rule" not in given:
        raise WrongKey("conn_spec must have a rule")
    del given["rule"]
    if name not in CONNECTION_RULES:
        error = WrongValue if is_spatial else NESTError
        raise error(f"conn_spec must have a rule that NEST knows, not {name!r}")
    if name not in RULES:
        raise unsupported(f"the connection rule {name}")
    if single("make_symmetric", given.pop("make_symmetric", False), False):
        raise unsupported("make_symmetric")
    rule: Table = {"rule": name}
    if is_spatial:
        rule |= _read_spatial_keys(name, given)
    elif amount := RULES[name]:
        if amount not in given:
            raise WrongIndex(f"{name} needs its {amount}")
        rule[amount] = _read_amount(amount, given.pop(amount))
    rule |= {key: single(key, given.pop(key, True), True) for key in FLAGS}
    for key in given:
        if is_spatial and key not in (*DEGREES, *KERNELS.values()):
            raise WrongValue(f"a Connect that uses positions takes no {key} in a conn_spec of {name}")
        raise unaccessed(f"{key} in a conn_spec of {name}")
    # In these two cases NEST does not heed the flag.
    rule["allow_autapses"] |= name == "fixed_indegree" and "mask" in rule and "p" not in rule
    rule["allow_multapses"] |= name == "pairwise_poisson" and is_spatial
    if not rule["allow_multapses"] and name in ("pairwise_poisson", "fixed_total_number"):
        raise NESTError(f"{name} needs allow_multapses, as in NEST")
    return rule


def _read_spatial_keys(name: str, given: Table) -> Table:
    if name not in KERNELS:
        raise WrongValue(
            f"masks, kernels and positions need one of the rules {', '.join(KERNELS)}, not {name}"
        )
    flags = ["allow_oversized_mask", *(["use_on_source"] if name == "pairwise_bernoulli" else [])]
    keys: Table = {key: single(key, given.pop(key), False) for key in flags if key in given}
    if "mask" in given:
        keys["mask"] = mask_keys(given.pop("mask"))
    if (amount := str(RULES[name])) in DEGREES:
        if amount not in given:
            raise WrongKey(f"{name} needs its {amount}")
        keys[amount] = _read_amount(amount, given.pop(amount))
    if (kernel := KERNELS[name]) in given or kernel == amount:
        value = given.pop(kernel, 1.0 if kernel == "p" else None)
        if not (isinstance(value, Parameter) and value.varies):
            value = max(single(kernel, value, 0.0), 0.0)
            value = min(value, 1.0) if kernel == "p" else value
        keys[kernel] = value
    return keys


def _read_amount(key: str, value: Any) -> float | Parameter:
    if key in ("p", *DEGREES) and isinstance(value, Parameter) and value.varies:
        return value
    is_count = key in ("indegree", "outdegree", "N")
    number = single(key, value, 0.0)
    if key == "p" and isinstance(value, Parameter):  # NEST checks only a number.
        number = min(max(number, 0.0), 1.0)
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


def check_shape(
    key: str, shape: tuple[int, ...], rule: Table, sizes: Sequence[int], error: type[Mistake] = NESTError
) -> None:
    if shape != (right := shape_of(rule, *sizes)):
        wanted = f"the shape {right}" if right else "no array"
        raise error(f"{key} has the shape {shape}, but this {rule['rule']} takes {wanted}")


def check_sizes(rule: Table, sources: int, targets: int) -> None:
    name = rule["rule"]
    if sources == 0 or targets == 0:
        raise NESTError("Connect needs at least one source and one target")
    if name == "one_to_one" and sources != targets:
        raise NESTError(f"one_to_one needs as many sources as targets, not {sources} and {targets}")
    if not rule["allow_multapses"] and math.prod(shape_of(rule, sources, targets) or [0]) > sources * targets:
        raise NESTError(f"this {name} needs multapses: it asks for more connections than there are pairs")
