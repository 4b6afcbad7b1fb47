# Bug 661: moving or adding a Poisson twin changes the others' trains

**Found by.** A model that had not written the code, testing the fix of bug 544. No release has it.

**How it showed.** With two twins swapped, `branch` said "with the same model" and gave other spikes. A twin that started at 200 ms changed the spikes from 1.3 ms on.

**Cause.** The fix of 544 keyed all twins by the delay of the first in the file.

**Fix.** The shortest delay among the twins that start first now counts.

**Open.** If those all have the same delay for each target, they are keyed by arrival, and a later twin with other delays would need theirs, target by target. That is not built, and such a model is refused.

**Test.** `test_a_twins_spikes_depend_neither_on_the_order_nor_on_later_twins`, and the expected failure `test_a_later_twin_may_join_one_with_random_delays`, in `tests/cli/test_draws.py`.
