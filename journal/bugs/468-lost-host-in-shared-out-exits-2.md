# Bug 468: a script's host that is lost in a shared `--out` makes the others exit with 2

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 456.

**How it shows.** One host alone has set a run's folder up, and then gets SIGTERM, or dies without `--evict-after`. The others exit with 2 and "already holds a run", and name neither
the stop nor the lost host. The script would have ended anyway, but with 3.

**Cause.** `may_mend` accepts the refusal, but `regroup` cannot go on, and `Runner._timed` then raises the `InputError` as it is.

**Why it is open.** No fix was tried.

**Test.** `a_host_that_dies_in_a_shared_folder_is_no_bad_input_without_evictions` in `tests/python/test_nest_lost_starts.py`, which is expected to fail.
