# Bug 830: silencing a later twin shifted the first one's train

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** A branch set the rates of an inhomogeneous twin to 0, and the untouched first twin kept 7 of its 244 spikes. No release has it.

**Cause.** The fix of [bug 794](794-changed-twin-shifts-the-others.md) gave a silent twin the turn of its `start`, whatever its `rate_times`.

**Fix.** Its turn is the first step in which it would send if no rate were 0.

**Test.** `test_a_silenced_later_twin_stays_behind_the_first` in `tests/cli/models/test_draws.py`.
