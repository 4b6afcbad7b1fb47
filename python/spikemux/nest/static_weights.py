"""Reads and sets, after a Simulate, the weights that the program makes from the model.

Those are all that do not learn, and with --write-model the others too.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import unsupported
from .kernel import Kernel
from .links import Link, Scaling
from .listing import Snapshot
from .nodes import Ids
from .overrides import Block, Singles, pairs_with, with_block
from .parameters import Parameter
from .ratio import ratio_between

MOST_SET_ONE_BY_ONE = 1_000_000  # Of one link. Every process reads them as text.


def weights_of(kernel: Kernel, link: Link) -> NDArray[Any]:
    """The last link's are kept, since a loop may read them one by one. So they must be neither
    changed nor kept.
    """
    if type(link) is Link and len(link.overrides) == 1 and type(link.overrides[0]) is Singles:
        return link.overrides[0].sheet.weights
    if isinstance(link, Snapshot):
        link.scaling, link.overrides = link.whole.scaling, link.whole.overrides
    if link.learns and link.joins_neurons and kernel.passed_step > 0:
        kernel.require_results()
    listed = kernel.listing.listed_for_bounds(link)
    return kernel.memo.get(
        "weights", _inputs(link, listed), lambda: link.weights_now(kernel.listing.listed(link))
    )


def _inputs(link: Link, listed: Link) -> tuple[object, ...]:
    return link, listed, listed.sources, listed.value("weight"), link.scaling, link.overrides


def set_all(kernel: Kernel, link: Link, weight: float) -> None:
    old = link.value("weight")
    if link.learns and weight != 0 and kernel.passed_step > 0:
        kernel.require_results()
    if weight == 0 or isinstance(old, float):
        old = np.array([old if weight else 1.0])
    if isinstance(old, np.ndarray) and _scale(kernel, link, old, np.full(len(old), weight), slice(None)):
        link.overrides = ()
    else:
        set_between(kernel, link, link.sources, link.targets, weight)


def set_between(kernel: Kernel, link: Link, sources: Ids, targets: Ids, weight: float) -> None:
    _require_overrides(kernel, link)
    block = Block(kernel.nodes.present(sources), kernel.nodes.present(targets), weight)
    listed = kernel.listing.known(link)
    before = kernel.memo.known("weights", _inputs(link, listed)) if listed else None
    link.overrides = with_block(link.overrides, block)
    if (
        listed and before is not None
    ):  # Or a loop that reads and sets would apply all earlier blocks each time.
        weights = np.where(block.among(listed.sources, listed.targets), weight, before)
        kernel.memo.get("weights", _inputs(link, listed), lambda: weights)


def set_rows(kernel: Kernel, link: Link, rows: Any, weights: Any) -> None:
    """As few as possible are listed: the rest keep their factor, or get a new one."""
    new, listed = np.array(weights_of(kernel, link)), kernel.listing.listed_for_bounds(link)
    if isinstance(weights, Parameter):
        weights = weights.draw(kernel.settings.rng, len(new[rows]))
    new[rows] = weights
    is_plain = np.ones(len(new), bool)
    for each in link.overrides:
        is_plain[each.among(listed.sources, listed.targets)] = False
    old = listed.column("weight")
    if not _scale(kernel, link, old, new, slice(None)) and link.overrides:
        _scale(kernel, link, old, new, is_plain)
    link.overrides = ()
    if not (differs := new != link.weights_now(listed)).any():
        return
    _require_overrides(kernel, link)
    pairs = pairs_with(listed.sources, listed.targets, new, differs)
    if len(pairs.rows) > MOST_SET_ONE_BY_ONE:
        raise unsupported(
            f"more than {MOST_SET_ONE_BY_ONE:,} single weights of one Connect ({link.line}) after Simulate; "
            "set one number for all from some sources or onto some targets"
        )
    link.overrides = (pairs,)


def takes_overrides(kernel: Kernel, link: Link) -> bool:
    return not (kernel.writer or (link.may_go_by_source(kernel.settings.wiring) and not link.sketch))


def _require_overrides(kernel: Kernel, link: Link) -> None:
    if not takes_overrides(kernel, link):
        raise unsupported(
            f"new weights after Simulate with {'--write-model' if kernel.writer else '--wiring by-source'}, "
            f"unless all of one Connect ({link.line}) change by one factor >= 0"
        )


def _scale(kernel: Kernel, link: Link, old: NDArray[Any], new: NDArray[Any], rows: Any) -> bool:
    """False if no factor gives these rows their new weights."""
    ratio = ratio_between(old[rows], new[rows])
    # The program scales drawn weights before it rounds them, so their last digits are not known here.
    if ratio and not isinstance(link.value("weight"), Parameter):
        precision = np.float64 if kernel.nodes.take_jumps(link.targets) else np.float32
        ratio = ratio.exact_for(old[rows], new[rows], precision, link.scaling.ratio if link.scaling else None)
    if ratio is None:
        return False
    seen = ratio.times(old)
    is_exact = np.array_equal(seen[rows], new[rows])
    seen[rows] = new[rows]
    link.scaling = Scaling(ratio, kernel.passed_step, None if is_exact else seen)
    if not (link.learns and kernel.passed_step > 0):
        link.gain = ratio
    return True
