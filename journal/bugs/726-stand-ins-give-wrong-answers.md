# Bug 726: the stand-in `unsupported` gave wrong answers

**Found** before 0.8.0 was released, by a model that had not written the code, in its test of the fixes to models and scripts.

**How it showed.** `drop_duplicates(["source", "port"])` kept 3 of 9 connections, and `t_spike != -1` over a status in JSON said that every neuron had fired. 0.7.1 raised `KeyError`.

**Cause.** An attempt at [bug 528](528-status-dicts-drop-keys.md) put a guarded text under each key without a value. JSON, NumPy and pandas passed by the guard.

**Fix.** The stand-ins are gone, so such scripts end with `KeyError` again. The cost is that bug 528 is open again. The tester's fifth case belongs to it: a loop that compares
two statuses never meets `t_spike`. See [the design](../statuses-with-true-values.md).

**Test.** `tests/python/test_nest_status.py`: `a_copy_of_a_status_has_no_other_value_where_nest_has_a_number`.
