# Bug 624: a new learned weight was checked against the old `Wmax`

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** After `SetDefaults` had made `Wmax` negative, a negative weight was refused.

**Cause.** The weights reached the program before the edit that the script had made earlier.

**Fix.** The present synapse types go ahead of any new weights. [The design](../calls-that-happen-wholly.md) has the options.

**Test.** `tests/python/test_nest_history.py`: `a_new_weight_is_checked_against_the_present_wmax`.
