# Bug 528: the dicts of `GetStatus` dropped NEST's keys without a refusal

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `GetStatus(node)[0].get("t_spike", -1)` gave -1, and `"t_spike" in node.get()` was false.

**Cause.** `GetStatus` made plain dicts, and `Status` guarded only `[]` and `get`.

**Fix.** Each row is a `Status`. It also refuses through `in`, `keys()` and `setdefault`, and its copies and unions keep the guard.
`local_spike_counter` is now simply in the kernel's dict. Every key that NEST 3.11 lists for our models, their defaults and the kernel was then either
given or refused.

`pop` with a default stays silent, since scripts strip the keys that cannot be set with it.

**Still open.** `dict(status)`, loops, JSON and pandas lack those keys. To index one there raises `KeyError`, but a script that allows for a missing key gets no refusal.
Stand-ins for the values were built and taken out again, since they did more harm. [The design](../statuses-with-true-values.md) has the options.

**Test.** `tests/python/test_nest_status.py`: `a_key_that_only_nest_has_is_refused_by_name` and `a_status_has_the_count_of_spikes_of_its_time`.
What remains is an expected failure there: `a_plain_copy_of_a_status_has_nests_key_or_refuses`.
