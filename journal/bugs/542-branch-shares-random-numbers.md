# Bug 542: a branch could give two populations the same random numbers

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** A branch gave random currents to two populations, of which one had `stream = 1`. Their potentials had a correlation of −0.5, and `run` refused the same model.

**Cause.** The check of streams was skipped for every branch, so that an old origin's values would stay.

**Fix.** It now skips only a parameter that both populations draw as in the origin. A script's edits need no such check, since a script gives no population a `stream`.

**Test.** `tests/cli/branches/test_branch_keys.py`: `a_branch_cannot_give_two_populations_the_same_random_numbers`.
