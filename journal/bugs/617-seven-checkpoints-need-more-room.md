# Bug 617: the stated room is too small for some counts of checkpoints

**Found** by a model that had not written the code, testing saving and resuming.

**How it showed.** `7checkpoints` took 2.81 times the weights, and `10checkpoints` 2.62. The manual's 2 + 4/N is 2.57 and 2.4.

**Cause.** Each link had 64/N slices, rounded up. So the links of one cycle did not end where those of the last had, and one more had to stay.

**Fix.** The slices are cut into exactly N links, at the same places in each cycle. A link has whole slices, so the factor can still be 0.03 above the formula.

**Test.** `test_a_count_that_does_not_divide_the_slices_takes_the_stated_room`.
