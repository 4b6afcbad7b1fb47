# Bug 307: the restart of a rank began the wait for an eviction anew

**Found** by the model that fixed the cluster, from a lead of an earlier test.

**How it showed.** With `--evict-after 10`, a machine died, and 7 s later a rank of another. The eviction came after 19.5 s.

**Cause.** Launchers count only while their ranks are held up. A restart begins a new epoch, and for a second nobody is named.

**Fix.** Ranks count as held up for 4 s more, unless they have simulated or written the report.

**Test.** `tests/cli/evictions/test_majorities.py`: `restarts_of_ranks_do_not_put_an_eviction_off`.
