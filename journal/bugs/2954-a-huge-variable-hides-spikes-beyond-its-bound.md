# Bug 2954: a huge variable hid spikes that met it beyond its bound

**Found** by a model that tested the fix of [bug 2824](2824-a-variable-beyond-its-bound-gets-a-steps-spikes-as-one.md), and had not written it.

**How it showed.** With `x = max(0, x + get_weight(spikes, t))` and an `x` of −1e20 or `-inf`, two spikes of weight 1 left 0 in place of 1, and the run did not stop.

**Cause.** To learn which way the spikes move the variable, the check compared `x` with `x` plus their sum. Rounding made those equal.

**Fix.** It takes the sign of what they add.

**Test.** `test_spikes_meet_a_bound_as_if_one_by_one_or_the_run_stops` in `tests/cli/models/test_nestml_files.py`.
