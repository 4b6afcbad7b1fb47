# Bug 166: a `set` that raised took effect all the same

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** A refused delay was simulated, and `V_m` went back to its initial value.

**Cause.** Values were stored, and restarts noted, before all was checked.

**Fix.** The new values are worked out first, and then stored together.

**Test.** `tests/python/test_nest_interface.py`: `test_a_refused_value_changes_nothing`.
