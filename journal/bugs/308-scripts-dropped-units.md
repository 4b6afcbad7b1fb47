# Bug 308: scripts dropped the units of numbers in lists and in `nest.random`

**Found by.** A model that tested what a modeller gets from 0.5.0, as a lead.

**How it showed.** A list of numbers with units, such as Brian 2's, was taken as the bare numbers.

**Cause.** Only the list itself was asked for a unit, and the arguments of `nest.random` not at all.

**Fix.** Both are refused by name, as a single such number is.

**Test.** `tests/python/test_nest_refusals.py`: `test_no_unit_is_dropped_in_a_list_or_a_random_value`.
