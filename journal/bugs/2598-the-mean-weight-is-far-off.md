# Bug 2598: the measured mean weight was off by half, or missing

**Found** by a model that tested 0.10.0.

**How it showed.** With a cue of 100 among 10,000 inputs, `status` had 0.14 to 0.40 for a true 0.28. An edge file with few sources among many ids had "no synapse in the sample".

**Cause.** The sample took about 256 sources from the range of ids, whether or not they had synapses, and often had only 256 synapses.

**Fix.** It now draws from all rows, by a sequence of low discrepancy in source and target, so each stretch of neurons gets its share. A projection has at least 1,024 probes, and a small model more.
The first reading after a build therefore passes over all learning synapses once.

**Test.** `tests/cli/results/test_true_weights.py`.
