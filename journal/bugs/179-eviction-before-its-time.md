# Bug 179: a machine was evicted before `--evict-after`

**Found** by a model that tested the running cluster of 0.4.0.

**How it showed.** Just after a start, a pause of 2.4 s was enough with `--evict-after 3`.

**Cause.** Launchers took their ranks for hung before the first sign, so they were calling each other for some seconds, and the count began
without its usual delay. It began at the last answer, not at the pause. And a machine that woke first answered that its ranks hung, since
their signs were as old as its own pause.

**Fix.** A launcher gives its ranks 2 s from its own start or waking, and the count allows one more tick.

**Test.** `Agreement.AMachineIsGivenAllItsTime` for the count. `tests/cli/evictions/test_majorities.py`: `a_machine_that_wakes_in_time_stays`.
