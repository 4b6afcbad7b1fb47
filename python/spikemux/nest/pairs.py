"""Draws the connections of a rule with NumPy, where they are few or a model file cannot say the rule."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from .errors import NESTError
from .nodes import Ids
from .parameters import Parameter

PROBABILITIES_AT_ONCE = 1 << 14
FLAGS = ("allow_autapses", "allow_multapses")

# For each rule, the key that says how many connections it makes.
RULES = {
    "all_to_all": None,
    "one_to_one": None,
    "fixed_indegree": "indegree",
    "fixed_outdegree": "outdegree",
    "fixed_total_number": "N",
    "pairwise_bernoulli": "p",
    "pairwise_poisson": "pairwise_avg_num_conns",
}


def rule_keys(rule: Table) -> Table:
    """As a model file has them."""
    return {
        key: value.text if isinstance(value, Parameter) else value
        for key, value in rule.items()
        if not (key in FLAGS and value)  # That is their default.
    }


def pairing_of(rule: Table) -> str:
    if rule["rule"] == "pairwise_bernoulli" and isinstance(rule["p"], float) and rule["p"] == 1:
        return "all_to_all"
    return "random" if RULES[rule["rule"]] else str(rule["rule"])


def shape_of(rule: Table, sources: int, targets: int) -> tuple[int, ...] | None:
    """Of an array with a value for each connection. None if their number is random."""
    return {
        "all_to_all": (targets, sources),
        "one_to_one": (sources,),
        "fixed_indegree": (targets, rule.get("indegree", 0)),
        "fixed_outdegree": (sources, rule.get("outdegree", 0)),
        "fixed_total_number": (rule.get("N", 0),),
    }.get(rule["rule"])


def expected_count(rule: Table, sources: int, targets: int) -> float:
    """With any autapses that all_to_all, one_to_one and the pairwise rules leave out."""
    shape = shape_of(rule, sources, targets)
    if shape is not None:
        return float(math.prod(shape))
    per_pair = rule[str(RULES[rule["rule"]])]
    if isinstance(per_pair, Parameter):
        sample = per_pair.draw(np.random.default_rng(0), PROBABILITIES_AT_ONCE)
        per_pair = max(np.fmin(sample, 1).clip(0).sum(), 1) / len(sample)
    return float(sources * targets * per_pair)


def as_total_number(rule: Table, sources: Ids, targets: Ids, rng: np.random.Generator) -> Table:
    """For pairwise_poisson. Once their sum is drawn, its connections fall on the pairs independently."""
    banned = 0 if rule["allow_autapses"] else len(np.intersect1d(sources, targets))
    count = int(rng.poisson((len(sources) * len(targets) - banned) * rule["pairwise_avg_num_conns"]))
    return {
        "rule": "fixed_total_number",
        "N": count,
        "allow_autapses": rule["allow_autapses"],
        "allow_multapses": True,
    }


def draw_pairs(rule: Table, sources: Ids, targets: Ids, rng: np.random.Generator) -> tuple[Ids, Ids]:
    """In the order of an array of `shape_of`, so all_to_all and one_to_one still have their autapses."""
    name = rule["rule"]
    if name == "one_to_one":
        return sources, targets
    if name == "all_to_all" and len(sources) == 1:  # One device for millions of neurons needs no memory.
        return np.broadcast_to(sources, len(targets)), targets
    if name == "all_to_all" and len(targets) == 1:
        return sources, np.broadcast_to(targets, len(sources))
    if name == "all_to_all":
        return np.tile(sources, len(targets)), np.repeat(targets, len(sources))
    if name == "fixed_indegree":
        return _partners(rule, rule["indegree"], targets, sources, rng), np.repeat(targets, rule["indegree"])
    if name == "fixed_outdegree":
        return np.repeat(sources, rule["outdegree"]), _partners(
            rule, rule["outdegree"], sources, targets, rng
        )

    if name == "pairwise_poisson":
        rule = as_total_number(rule, sources, targets, rng)
    pairs = len(sources) * len(targets)
    _, in_sources, in_targets = np.intersect1d(sources, targets, return_indices=True)
    banned = (in_targets * len(sources) + in_sources)[: 0 if rule["allow_autapses"] else None]
    if name == "pairwise_bernoulli":
        count, repeats = _successes(pairs - len(banned), rule["p"], rng), False
    else:
        count, repeats = rule["N"], rule["allow_multapses"]
    in_targets, in_sources = np.divmod(_sample(pairs, banned, count, repeats, rng), len(sources))
    return sources[in_sources], targets[in_targets]


def _successes(trials: int, probability: float | Parameter, rng: np.random.Generator) -> int:
    if not isinstance(probability, Parameter):
        return rng.binomial(trials, probability)
    sizes = np.diff([*range(0, trials, PROBABILITIES_AT_ONCE), trials])
    return trials - sum(int((rng.random(size) >= probability.draw(rng, size)).sum()) for size in sizes)


def _partners(rule: Table, count: int, nodes: Ids, pool: Ids, rng: np.random.Generator) -> Ids:
    partners = np.empty((len(nodes), count), np.int32)
    is_banned = np.isin(nodes, pool) & (not rule["allow_autapses"])
    for row, own, bans in zip(partners, pool.searchsorted(nodes), is_banned, strict=True):
        row[:] = pool[_sample(len(pool), np.full(int(bans), own), count, rule["allow_multapses"], rng)]
    return partners.ravel()


def _sample(
    size: int, banned: NDArray[Any], count: int, repeats: bool, rng: np.random.Generator
) -> NDArray[Any]:
    """So many numbers below `size` that are not among the ascending `banned`."""
    free = size - len(banned)
    if count > free and not (repeats and free > 0):
        raise NESTError(f"{count} connections cannot be chosen among {free}")
    ranks = rng.choice(free, count, replace=repeats) if count > 0 else np.empty(0, int)
    return np.asarray(ranks + (banned - np.arange(len(banned))).searchsorted(ranks, "right"))
