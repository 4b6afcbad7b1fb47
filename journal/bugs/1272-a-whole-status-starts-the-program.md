# Bug 1272: a whole status with a random value starts the program

**Found** in the tests of 0.8.2 by a model that had not written the code. It is the cost of the fix of bug [1214](1214-pandas-saves-a-placeholder.md).

**How it showed.** On a busy machine, `get()` of 100 singly made neurons with a random `V_m` took 24 s in place of 0.06 s. One `get()` among 4M neurons took 12 s and 1.5 GB.

**Cause.** The program draws the values of a whole `Create`, and a status no longer puts that off.

**Fix.** None: the cost is kept, since the alternative is a wrong file. The changelog says to ask for single keys.

**Test.** `the_program_is_asked_for_drawn_values_once` in `tests/python/test_nest_status.py` shows that other keys are free.
