# Bug 661: moving or adding a Poisson twin changes the others' trains

**Found by.** A model that had not written the code, testing the fix of bug 544. No release has it.

**How it showed.** With two twins swapped, `branch` said "with the same model" and gave other spikes. A twin that started at 200 ms changed the spikes from 1.3 ms on.

**Cause.** The fix of 544 keyed all twins by the delay of the first in the file.

**Fix.** The twin that starts first keeps its train, and the others send what they would with its delays, target by target. Among those that start together, one with a single delay goes first, and then the shortest.
A first fix kept only one delay for all targets, and had to refuse a later twin of a stimulus with a delay for each. A twin of such a stimulus is drawn neuron by neuron, which is slower.

**Test.** `test_a_twins_spikes_depend_neither_on_the_order_nor_on_later_twins` and `test_a_later_twin_may_join_one_with_a_delay_for_each_target`, in `tests/cli/models/test_draws.py`.
