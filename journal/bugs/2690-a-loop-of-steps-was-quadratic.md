# Bug 2690: a loop of new steps took quadratic room and time

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** With one new value for a `step_current_generator` before each call, calls 1 to 1,000 logged 7 MB, and calls 2,001 to 3,000 logged 37 MB.

**Cause.** A generator kept all its past levels, and each edit listed them.

**Fix.** It keeps the last three, which covers the steps that a new section can reach back.

**Test.** `test_nest_long_loops.py`: `a_generators_change_does_not_repeat_its_past_levels`.
