# Bug 942: `has_connections` was true for neurons without a connection

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of branches and scripts.

**How it showed.** After a `pairwise_bernoulli` onto multisynapse or `glif_psc` neurons, the key was true for all of them. NEST 3.11 gives false for those that got no connection.

**Cause.** The second fix of [bug 528](528-status-dicts-drop-keys.md) reported a flag that `Connect` sets for every possible target.

**Fix.** The key is refused by name again, as in 0.8.0. Its true value would need the drawn connections of every rule, which only the program has. Two lines of `tests/data/pynest/calls.txt` no longer ask for it.

The same flag still refuses a new length of `tau_syn` for a possible target that got no connection, where NEST takes it.

**Test.** Two cases of `test_what_it_cannot_do_is_refused_by_name` in `tests/python/test_nest_interface.py`.
