# Bug 568: `GetDefaults` gave lists for arrays

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `3 * GetDefaults(model, "tau_syn")` made three ports, and not a longer time constant.

**Cause.** The built-in defaults are lists, and were handed out as they are. So were those of a new generator.

**Fix.** `as_reported` makes an array of every list of numbers that a script reads from defaults or devices.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines that multiply such a default, or add to
it.
