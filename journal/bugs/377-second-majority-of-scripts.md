# Bug 377: hosts that a run had evicted in turn formed a second majority

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** It was a lead of a model that tested scripts on several hosts.

**How it showed.** Of five hosts, 3 and 4 were frozen while the network was built, and after their eviction 2. Hosts 0 and 1 finished. The three woke and finished too, so two scripts had rank 0.

**Cause.** After a run that never began to simulate, the scripts counted their majority without regard to that run's evictions.

**Fix.** A host neither follows nor admits one that its run's latest generation lacks. Whoever was evicted later has entered each generation before, so those who can meet were evicted together, and are a minority.
On the real programs the three now exit with 3.

**Test.** `test_hosts_that_a_run_evicted_in_turn_form_no_second_majority` in `tests/python/test_nest_regrouping.py`.
