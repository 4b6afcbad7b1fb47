# Bug 528: the dicts of `GetStatus` dropped NEST's keys without a refusal

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `GetStatus(node)[0].get("t_spike", -1)` gave -1, and `"t_spike" in node.get()` was false.

**Cause.** `GetStatus` made plain dicts, and `Status` guarded only `[]` and `get`.

**Fix.** Each row is a `Status`. It also refuses through `in`, `keys()` and `setdefault`, and its copies and unions keep the guard.
`local_spike_counter` is now simply in the kernel's dict. Every key that NEST 3.11 lists for our models, their defaults and the kernel was then either
given or refused.

`pop` with a default stays silent, since scripts strip the keys that cannot be set with it.

**Second fix.** Keys whose value is a constant, or follows from the script, now have it. Among them are `node_uses_wfr`, `target_thread`, ten of the kernel's, and `t_spike` before the first `Simulate`.

**Third fix.** The keys of state [have their values](../statuses-with-true-values.md#true-values-for-the-state). What [a status still lacks](../../docs/pynest-reference.md#keys-that-statuses-lack) describes NEST's own tables, memory and timers, or is `Ca` under parameters that only structural plasticity needs.

**Test.** `tests/python/test_nest_status.py`: `a_key_that_only_nest_has_is_refused_by_name` and `a_status_has_the_count_of_spikes_of_its_time`.
`tests/data/pynest/calls.txt` has NEST's values for the new keys. Where NEST is installed, `statuses_lack_only_the_keys_of_nest_that_the_manual_names` checks the list of the rest.
`tests/data/pynest/state_keys.py` has NEST's values of all keys of state.
