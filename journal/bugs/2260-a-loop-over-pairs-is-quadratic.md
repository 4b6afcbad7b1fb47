# Bug 2260: a loop that sets the weights of single pairs takes quadratic time

**Found** by a model that timed each feature at two sizes.

**How it showed.** After a `Simulate`, `GetConnections(source, target).weight = w` took 3 ms for each of 100 pairs, and 18 ms for each of 1,000. The results were right.

**Cause.** Each such `set` is a block, and NumPy was asked of every earlier block whether the new one hides it. A read applied all blocks again, and the program tried each synapse against each block.

**Fix.** Four numbers rule out nearly every earlier block, a `set` updates the weights that were last read, and the program first picks the blocks that reach a target. The comparison of those numbers still grows, by about 0.1 µs for each earlier block.

**Test.** `test_a_loop_over_pairs_leaves_earlier_pairs_alone` in `tests/python/test_nest_single_weights.py`.
