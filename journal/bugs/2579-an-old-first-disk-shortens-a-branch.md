# Bug 2579: a branch from a kept step takes an old first disk's duration

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** It ended with status 0 at 300 ms, and its origin at 600 ms. From a step beyond the old disk's end, that machine refused for all.

**Cause.** The leader took the options of the machine with the latest first step. At a kept step all are equal, and the first won.

**Fix.** Each machine reports the epoch and the revision of its origin's folder, and [the newest wins](../spares-are-members.md#in-a-branch). A disk that has not come to the step leaves the model's check to the others.

**Test.** `an_old_first_disk_does_not_shorten_a_branch` in `tests/cli/evictions/test_spares_and_origins.py`.
