# Bug 728: a later twin still changed earlier spikes

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** A branch added a twin that overlapped two earlier ones, or an inhomogeneous one whose rate rose only later. The branch then differed from a run of its own model from 3 ms on. No release has it.

**Cause.** The fix of [bug 661](661-twins-depend-on-their-order.md) chose one first twin for each chain of overlapping ones, and went by `start`.

**Fix.** The first twin is chosen for each target, among those that reach its counterpart, by the first step in which they send.

**Test.** `test_a_late_twin_changes_no_earlier_spike` in `tests/cli/models/test_draws.py`.
