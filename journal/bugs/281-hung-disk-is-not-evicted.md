# Bug 281: a machine whose ranks hung on their disk was not evicted

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** One of three disks hung in `fsync`. The healthy majority exited with 3 after `--progress-timeout`.

**Cause.** A launcher judged its ranks by their signs, which a thread of their own gives whatever the others do.

**Fix.** A rank knows for how long others have waited for it while it lacked nothing. From `--progress-timeout` less the time for an eviction, its launcher
reports it as hung. Evicting after only `--evict-after` was rejected: a rank that is slow is promised the longer limit, and a sync can take minutes.

**Test.** `tests/cli/evictions/test_majorities.py`: `a_machine_whose_disk_hangs_is_evicted_before_the_others_give_up`.
