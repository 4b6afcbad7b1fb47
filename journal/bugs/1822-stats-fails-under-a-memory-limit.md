# Bug 1822: `stats` fails under a limit on the address space

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** On 32 cores, `stats` fails under a `ulimit -v` of about 2 GB, as it does in 0.8.2.

**Cause.** `stats` started a thread for each core, and each reserves about 70 MB, as in bug 1743. So did `weights`, `connections` and `verify`.

**Fix.** All take their number of threads from `affordable_threads`.

**Test.** `test_statistics_need_no_address_space_for_each_core`.
