# Bug 343: a script could set a `min_delay` above `max_delay`, or below the resolution

**Found by.** A model that tried to break the fix of bug 82.

**How it showed.** Both were accepted, where NEST raises. The second became one step.

**Cause.** Nothing checked the two limits.

**Fix.** A `set` is refused if it leaves them so, also by a new resolution.

**Test.** `tests/python/test_nest_census.py`: `test_limits_that_hold_no_step_are_refused`.
