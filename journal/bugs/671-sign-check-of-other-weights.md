# Bug 671: a valid `set` on `stdp_synapse` was refused for the signs of other weights

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 573 had caused it.

**How it showed.** Inhibitory synapses that began at 0 could not get a negative weight after a `Simulate`. A loop could not give the negative weights of one `Connect` their `Wmax`.

**Cause.** The check read all values of the `Connect`, and after a `Simulate` those are the initial ones.

**Fix.** It reads only the connections that were set. After a `Simulate` only weights can change, and those already have a check of their own as they are sent.

**Test.** `tests/python/test_nest_calls.py`: `a_new_weight_is_not_judged_by_the_initial_one` and `a_new_bound_is_not_judged_by_other_connections`.
