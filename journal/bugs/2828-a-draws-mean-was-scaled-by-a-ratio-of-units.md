# Bug 2828: a draw's mean was scaled by a ratio of units

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** `random_normal(t / s, 0.001)` had a mean that was 1,000 times too large, also in 0.10.0. `random_normal(5, t / s)` had the mean 0.005.

**Cause.** Only the second argument was converted to the result's unit.

**Fix.** Both are converted, and a ratio beside another unit becomes a plain number. `status` names the stored runs.

**Test.** `Nestml.ARatioOfUnitsInADrawKeepsItsFactor`, `test_a_misread_run_needs_acceptance`.
