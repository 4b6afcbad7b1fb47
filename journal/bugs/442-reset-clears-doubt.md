# Bug 442: an evicted host 0 whose script went on to `ResetKernel` still emptied its successor's files

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested the fix of bug 431.

**How it showed.** A sweep caught the error of the trial in which host 0 was evicted. Its next trial began anew the file that the other hosts had finished.

**Cause.** Each order of the first host replaced its doubt whether it is still the first. But it gives the order for an end, as at `ResetKernel`, without a majority.

**Fix.** Only the others' words settle that doubt. It is also looked at before any events are fetched.

**Test.** The case `resets` of `test_a_first_host_that_finishes_after_its_eviction_leaves_its_successors_file_alone` in `tests/python/test_nest_ousted_hosts.py`.
