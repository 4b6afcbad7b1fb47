# Bug 1113: write errors that began while the program answered ended a script

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1073.

**How it showed.** 2 s of EIO in the temporary folder ended `GetPosition` with "cannot write to standard output", and a reading of drawn values with `RunStopped`.

**Cause.** Only Python's own errors were repeated. The program's answer lay in a temporary file too.

**Fix.** The answer lies in memory, where it was read into anyway. A question is also repeated if the program names that error.

**Test.** `tests/python/test_nest_passing_faults.py`: `the_programs_answers_need_no_disk` and `a_disk_error_that_the_program_meets_in_a_reading_costs_only_time`.
