# Bug 368: a change between two `Run`s acted where NEST ignores it

**Found by.** A model that tested what a modeller gets from 0.5.0, with [bug 284](284-small-differences-from-nest.md).

**How it showed.** A new `rate` or `tau_m` acted at once. NEST goes on with what it computed in `Prepare`, and its manual calls the result undefined.

**Cause.** `Run` was a `Simulate`.

**Fix.** The neurons' and generators' parameters were set in NEST 3.10 one by one, with and without a new `Prepare`. Those for which that matters are refused by name while the kernel is prepared,
and so are `Create` and `Connect`. The others act as before. [Bug 417](417-heeded-changes-refused-when-prepared.md) moved the refusal to the next `Run`.

**Tests.** `tests/data/pynest/changes_between_runs.py`, beside what NEST prints for it, and `test_a_change_that_nest_needs_a_prepare_for_is_refused_between_runs`.
