# Bug 347: three cases in which the table of evictions was false

**Found** by a model that tested the fixes of bugs 151 and 281.

**How it showed.** The majority exited with 3: when host 0's disk hung at the run's end; when a disk hung and `--evict-after` was longer than
`--progress-timeout`; and when a copy of the run had been resumed on the same machines.

**Cause.** At the end a slow rank is named only after a minute, and a call from a lower machine woke nobody. The whole `--evict-after` follows the verdict that
ranks hang. The copy had replaced the note in `/dev/shm`.

**Fix.** A call from any machine whose ranks hang wakes a member. `--progress-timeout` is raised above `--evict-after`, as `--timeout` is. The third is right,
and the manual now says it: the copy has voted for the same run, so the original is an old disk.

**Test.** `Agreement.AFirstMachineWhoseRanksHangWakesTheOthers`, and `tests/cli/disks/test_slow_disks.py`. The raise takes the edge off bug 274's test, so one
without `--evict-after` stands beside it.
