# Bug 373: a script that had lengthened `tau_plus` ended with 2 when two neighbours were evicted

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested scripts on several hosts.

**How it showed.** The repetition from step 0 was refused, for another `longest_tau_plus` than its origin's.

**Cause.** The stored past stages kept the old value, which only the repetition of bug 188 replaced.

**Fix.** They take it from the stage that follows them, as they take the edges.

**Test.** `test_the_past_is_repeated_with_the_spikes_that_a_longer_tau_plus_needs` in `tests/python/test_nest_lost_hosts.py`.
