# Bug 63: a replay turned a weight of -0.0 into 0.0

**Found by** the model that tested the disks of 0.4.0.

**How it showed.** `compare` found a sample of 0 where the reference had -0.

**Cause.** The replay's idle turns add a term of 0, which the simulation leaves out. Only -0 can tell those apart.

**Fix.** No synapse gets -0: it turns a drawn or given -0 into 0, as the model's digest always did. Doing that in the draws was [bug 203](203-clipped-weights-of-a-stored-run.md). Learning never makes one from 0. Masking the idle turns would have left
the same difference between the engine and the reference, which skip different terms. It costs one addition for each synapse that is built.

**Test.** `test_a_weight_of_minus_zero_is_replayed_to_the_references_samples`.
