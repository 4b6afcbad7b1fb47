"""Lists the rules of many Connects that have other parameters each, so that they can share a type."""

from dataclasses import replace

import numpy as np

from ..interrupts import uninterrupted
from ..nest_rules.synapses import MOST_PARAMETER_SETS
from .connect import MOST_LISTED
from .links import Link
from .listing import Listing
from .pairs import draw_pairs
from .parameter_sets import may_be_individual, own_keys
from .parameters import Parameter
from .rewiring import MOST_LISTED_IN_AN_EDIT


def list_rules_of_many_sets(links: list[Link], listing: Listing) -> None:
    """Of links that the program does not have yet. Their connections stay the same."""
    varying = [
        link for link in links if any(may_be_individual(link.rules, key) for key in own_keys(link.rules))
    ]
    rules = [link for link in varying if link.rule is not None]
    sets = {(link.synapse, *map(link.values.get, own_keys(link.rules))) for link in rules}
    # Lists may take half of all sets, and other synapse models a few.
    reserved = MOST_PARAMETER_SETS // (2 if len(rules) < len(varying) else 64)
    if len(sets) + reserved <= MOST_PARAMETER_SETS:
        return
    room = float(MOST_LISTED)
    for link in sorted(rules, key=lambda link: link.expected):
        if link.expected > min(room, MOST_LISTED_IN_AN_EDIT):
            return
        room -= link.expected
        listed = listing.known(link) or _without_program(link) or listing.listed(link)
        if len(listed.sources) > 0:
            with uninterrupted():
                vars(link).update(vars(listed))
                listing.forget(link)


def _without_program(link: Link) -> Link | None:
    """None if anything about it is drawn."""
    assert link.rule is not None
    if link.pairing == "random" or any(isinstance(each, Parameter) for each in link.values.values()):
        return None
    sources, targets = draw_pairs(link.rule, link.sources, link.targets, np.random.default_rng(0))
    listed = replace(link, sources=sources, targets=targets, rule=None, pieces=[])
    return listed if link.rule["allow_autapses"] else listed.only(sources != targets)
