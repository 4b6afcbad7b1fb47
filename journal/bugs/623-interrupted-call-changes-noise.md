# Bug 623: a `Simulate` that Ctrl-C had undone changed the later noise

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** A session that mended a `rate` after an interrupted call got other spikes than the same lines without that call.

**Cause.** The stimuli were updated, and took their streams, before the call had succeeded.

**Fix.** A call updates a copy of the stimuli, and gives its streams back if it fails. That copies one number for each connection of a noise current
whenever a generator changes. [The design](../calls-that-happen-wholly.md) has the options.

**Test.** `tests/python/test_nest_failed_calls.py`: `an_interrupted_call_with_a_wrong_value_changes_no_later_noise`.
