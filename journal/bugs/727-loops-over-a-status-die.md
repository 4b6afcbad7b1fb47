# Bug 727: scripts that loop over a status were refused

**Found** before 0.8.0 was released, by a model that had not written the code, in its test of the fixes to models and scripts.

**How it showed.** `{k: n.get(k) for k in n.get()}` and four like it ran in 0.7.1, and now ended with status 2.

**Cause.** After an attempt at [bug 528](528-status-dicts-drop-keys.md), a status listed keys that `get` refuses, with values that refused to be used.

**Fix.** A status lists only the keys that have values, at the cost that bug 528 is open again. See [the design](../statuses-with-true-values.md).

**Test.** `tests/python/test_nest_status.py`: `each_key_and_value_that_a_status_lists_can_be_used`.
