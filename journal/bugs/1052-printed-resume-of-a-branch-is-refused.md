# Bug 1052: the `resume` that a set-up branch printed was refused

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [860](860-evicted-machines-branch-from-their-old-step.md), and no release has it.

**How it showed.** `branch` on one machine timed out, since the others were late. The `resume` that it printed was given on all. That said that the other machines' folders were missing, and advised `--accept-lost-steps`.

**Cause.** A member without a folder of the branch knew no path of the origin, so it sent no standings.

**Fix.** Each member sends the path at which it has looked. One that lacks a path takes the first that it hears of, looks there, and sends its state again. The leader drafts no terms until all have done so.
Skipping the check for such members was rejected, since evicted machines could then branch beside new ones.

**Cost.** One more exchange of states, only in such a start. The new fields are part of protocol 9.

**Test.** `a_branch_that_one_machine_has_set_up_is_resumed_with_the_others` in `tests/cli/machines/test_forgotten_machines.py`.
