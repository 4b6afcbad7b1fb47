"""A `set` of one static weight after a Simulate, in a time that does not grow with its link.

It leaves the link as `static_weights.set_rows` would. So it declines where that might find a new factor.
"""

from dataclasses import replace
from typing import Any

from numpy.typing import NDArray

from ..model import Table
from .kernel import Kernel
from .links import Link
from .overrides import Block, Sheet, Singles, pair_order
from .patches import Patch
from .static_weights import MOST_SET_ONE_BY_ONE, takes_overrides, weights_of

NEAR = 1e-6  # Relative, and far more than `ratio_between` lets pass.
LARGEST = 1e30  # And the inverse of the smallest. Products of two then neither overflow nor vanish.


class SingleWeight(Patch):
    __slots__ = ("_is_new", "_kernel", "_link", "_pair", "_row", "_sheet", "_weight")

    def __init__(self, kernel: Kernel, link: Link, sheet: Sheet, row: int, weight: float) -> None:
        self._kernel, self._link, self._sheet, self._row, self._weight = kernel, link, sheet, row, weight
        self._is_new = weight != sheet.weights.item(row)
        self._pair = sheet.rows_beside(row) if self._is_new else []

    @classmethod
    def before_set(cls, kernel: Kernel, link: Link, row: int, weight: float) -> "SingleWeight | None":
        if not (weight == 0 or 1 / LARGEST < abs(weight) < LARGEST):
            return None
        if (sheet := _sheet_of(kernel, link)) is None or sheet.listed >= MOST_SET_ONE_BY_ONE // 2:
            return None
        change = cls(kernel, link, sheet, row, weight)
        return None if change._is_new and change._might_give_a_factor() else change

    def _might_give_a_factor(self) -> bool:
        """To all rows, or to those that are not listed."""
        sheet, row, weight = self._sheet, self._row, self._weight
        if _are_near(weight, sheet.plain.item(row)):
            return True
        is_plain = sheet.is_plain.item(row)
        if sheet.witnesses > (is_plain and sheet.first.item(row) != 0):
            return False
        if is_plain or not self._link.gain.is_one:
            return True
        return _are_near(
            weight * sheet.first.item(row - 1), sheet.weights.item(row - 1) * sheet.first.item(row)
        )

    def make(self) -> None:
        if self._is_new:
            self._kernel.memo.forget("unused sheet")
            try:
                self._sheet.set(self._row, self._weight, self._pair)
            finally:
                self._link.overrides = (Singles(self._sheet),)

    def text(self, latest: Table, arrays: object) -> str | None:
        if not self._is_new:
            return ""
        if not (positions := self._kernel.whole_projections_of(self._link)):
            return None
        sheet, row, size = self._sheet, self._row, len(self._pair)
        entry = (
            f"{{ source = {[sheet.sources.item(row)] * size}, target = {[sheet.targets.item(row)] * size}, "
            f"weight = {list(map(sheet.weights.item, self._pair))} }}"
        )
        return "".join(f"\n[[weights]]\nof = {at}\nset = [{entry}]\n" for at in positions)


def _are_near(first: float, second: float) -> bool:
    return not abs(first - second) > NEAR * abs(first) + LARGEST**-3


def _sheet_of(kernel: Kernel, link: Link) -> Sheet | None:
    overrides = link.overrides
    if len(overrides) == 1 and type(overrides[0]) is Singles:
        return overrides[0].sheet
    is_static = type(link) is Link and kernel.is_built(link) and not link.learns and not link.synapse.aliases
    if not (is_static and "weight" in link.values and "weight" not in link.rules.common):
        return None
    if not takes_overrides(kernel, link) or any(isinstance(each, Block) for each in overrides):
        return None

    def make() -> Sheet:
        order: tuple[NDArray[Any], NDArray[Any]] = kernel.memo.get(
            (link, "pairs"), [listed.sources], lambda: pair_order(listed.sources, listed.targets)
        )
        plain = replace(link, overrides=()).weights_now(listed)
        return Sheet(listed.sources, listed.targets, order, listed.column("weight"), plain, weights)

    listed, weights = kernel.listing.listed_for_bounds(link), weights_of(kernel, link)
    return kernel.memo.get("unused sheet", [link, weights], make)
