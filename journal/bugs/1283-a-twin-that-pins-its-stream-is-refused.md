# Bug 1283: a twin that gives its old position as `stream` is refused

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [1241](1241-an-inserted-stimulus-swaps-two-twins.md), and no release has it.

**How it shows.** Stimuli 0 and 2 are equal and have no names. A branch's file moves the second to the top with `stream = 2`, as the manual says. `branch` refuses, since the other one "keeps the stream 2".

**Cause.** `pair_heirs` put all twins in their old order, whatever their `stream`.

**Fix.** A twin whose `stream` is the old position of one of them is paired with that one, and only the others go by their order. Merely leaving it out of the ordering would not do: of three twins, the two that stay may already have taken its old position. If the origin's `--set` changed one of the twins, `branch` still asks.

**Test.** `ATwinThatGivesItsOldPositionAsItsStreamMayMoveAnywhere` in `tests/model/inheritance_test.cpp`.
