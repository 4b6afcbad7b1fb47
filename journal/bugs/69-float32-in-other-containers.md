# Bug 69: a float32 outside a native array moved a delay by a step

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** A delay of 0.35 in a column of pandas, a big-endian array or a mixed list took 3 steps and not 4.

**Cause.** Only NumPy's own classes with a native dtype were widened by their digits.

**Fix.** Whatever NumPy can take as an array becomes one first, and a list's elements are widened one by one.

**Test.** `tests/python/test_model_values.py`: `test_a_float32_counts_as_it_prints_in_any_container`.
