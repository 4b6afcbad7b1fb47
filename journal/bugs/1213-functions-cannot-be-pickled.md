# Bug 1213: the functions of `nest` could not be pickled

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it showed.** `pool.map(nest.GetDefaults, ...)` failed, and so did saving settings that held `nest.Create`.

**Cause.** Each function is wrapped, but the wrapper named the module of the bare one, where pickle then found another object.

**Fix.** The wrapper names the module in which it stands.

**Test.** `the_functions_can_be_pickled` in `tests/python/test_nest_scripts.py`.
