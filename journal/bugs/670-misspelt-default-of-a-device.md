# Bug 670: `SetDefaults` of a device dropped a misspelt key with a list

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 570 had caused it.

**How it showed.** `SetDefaults("spike_generator", {"spike_time": [5.0]})` gave a generator that never fired. NEST raises `KeyError`.

**Cause.** All unknown keys of devices were ignored. NEST does that only in `CopyModel`, or for a single value.

**Fix.** Any other value raises `KeyError` before a default changes. Twelve kinds of value were tried on four devices in NEST 3.11. For `None` and a `Parameter` it raises other classes, which we do not copy.

**Test.** `tests/python/test_nest_calls.py`: `a_list_under_an_unknown_key_changes_no_default_of_a_device`.
