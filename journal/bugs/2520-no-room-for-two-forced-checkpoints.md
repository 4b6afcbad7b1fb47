# Bug 2520: a script outgrew the room that the manual named for it

**Found** by a test of [slices for scripts](../slices-for-scripts.md). No release has it.

**How it showed.** The manual gave a script that changes its synapses the room of `plan --branch`. On two disks with that budget, a script that set weights in two trials in a row was stopped: "Disk quota exceeded". No saved step was lost.

**Cause.** A branch holds two whole checkpoints beside its chain. A script can hold three: the one that the chain builds on, and two forced ones, since the last brief checkpoint stays until the second is saved. On one disk the forced ones have no copies, so it fitted there.

**Fix.** `plan --script` counts all three with their copies. A larger `--branch` would have made every branch ask for room that it never uses.

**Test.** `test_forced_checkpoints_fit_the_planned_room` in `tests/python/test_nest_slices.py`.
