# Bug 163: `--set` could not name a section with `=` in its name

**Found by.** Suspected by a model that tested 0.4.0 independently, and reproduced by the model that mended it.

**How it showed.** `--set population.g=4.params.I_e=500` was refused.

**Cause.** The assignment was split at its first `=`.

**Fix.** It is split at the first one after the longest name that fits.

**Test.** `tests/cli/models/test_unusual_names.py`.
