# Bug 620: a `Parameter` past an expression's limits was not refused

**Found** in 0.7.1 by a model that had not written the code, in its test of the library and its inputs.

**How it showed.** A sum of 1,200 terms ended in a `RecursionError`, and `p = p + p`, 40 times, in a `MemoryError`.

**Cause.** Closures were nested, and texts joined, without a bound.

**Fix.** A text of over a million characters is refused where it is made, and the boundary turns a `RecursionError` into a refusal. The program's own
limits are lower, but NumPy draws what lies between, as before. `Model.load` raises `InputError` for such a file.

**Test.** `tests/python/test_nest_calls.py`: two cases of `what_only_nest_takes_is_a_refusal_that_cannot_be_swallowed`. `test_model_values.py`:
`a_file_that_is_nested_too_deeply_is_bad_input`.
