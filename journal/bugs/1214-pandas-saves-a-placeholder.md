# Bug 1214: pandas saved a placeholder in place of a random value

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it showed.** With `neuron.get()` in a cell of a DataFrame, `to_json` wrote `"V_m":{}` for a random `V_m`.

**Cause.** Such a value takes a start of the program to learn, so the status held a placeholder until it was read. Code in C reads a dict past its methods.

**Fix.** The placeholder is gone. A `get` without keys now costs that start at once, for each random parameter of each `Create`, and only the first time. Asking for other keys costs none.

**Test.** `a_status_has_the_values_of_its_time_however_it_is_read` in `tests/python/test_nest_status.py`. The test of how often the program is asked no longer demands that a whole status is free.
