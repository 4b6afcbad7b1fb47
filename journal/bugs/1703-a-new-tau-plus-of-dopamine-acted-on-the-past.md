# Bug 1703: a dopamine synapse's new `tau_plus` acted on the past

**Found by.** A model that tested the learning rules before their release, against NEST 3.11.

**How it showed.** After `SetDefaults` between two `Simulate`s, a weight was 24.54 where NEST has 24.88.

**Cause.** We keep a source's trace as of its last spike, so the new value counted from there. NEST lets the trace decay at each visit, with the value of that time.

**Fix.** The change is refused. To give NEST's result, the catch-up would have to rescale each source's trace.

**Test.** `tests/python/test_nest_dopamine.py`: `test_a_default_that_would_part_from_nest_is_refused_and_changes_nothing`.
