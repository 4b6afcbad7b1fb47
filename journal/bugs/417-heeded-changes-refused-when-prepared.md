# Bug 417: changes that NEST heeds were refused between `Prepare` and `Cleanup`

**Found by.** A model that tested the fixes of 0.5.1 in scripts. No release had it.

**How it showed.** Scripts ended with 2 that gave a `spike_generator` a new `origin` for each trial, changed a value after their last `Run`, or set `stop` to infinity again.

**Cause.** The fix of bug 368 refused at the `set`, by the key, and compared the raw value with the stored one, which is clamped or on the grid.

**Fix.** `Preparation` keeps the stored values from before a `set`, and notes a `Create` or `Connect`. The next `Run` is refused if something was added or a stored value differs. For a `spike_generator`,
only if its old and new windows differ on a spike of that `Run`. Other generators' new windows are refused even if that `Run` would not reach the difference.

**Tests.** `tests/data/pynest/harmless_changes_while_prepared.py`, beside what NEST prints for it, and `test_the_run_is_refused_in_which_nest_would_use_a_spike_generators_old_window`.
