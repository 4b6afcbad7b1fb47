# Bug 2832: a recorded variable had the name of a column

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** With a variable `id` or `time_ms` in a model file's multimeter, `traces` printed that name twice, and `Run.traces` raised NumPy's error.

**Cause.** The fix of bug 2821 covered only scripts.

**Fix.** A new run is refused by name. A stored one opens as before.

**Test.** `test_a_variable_with_the_name_of_a_column_is_not_recorded`.
