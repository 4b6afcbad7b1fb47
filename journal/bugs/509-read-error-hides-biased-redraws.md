# Bug 509: one read error gave a branch of a run of 0.7.0 other values

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** The branch had 2,767 spikes in place of 2,735, and no warning about its origin.

**Cause.** The search for nested redraws got an empty text.

**Fix.** `read_file` throws, as part of [the reading layer](../reading-layer.md).

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_hides_no_biased_redraws`. On 0.7.1 it fails by the lost warning, since that release refuses the stored run's branch for its other weights.
