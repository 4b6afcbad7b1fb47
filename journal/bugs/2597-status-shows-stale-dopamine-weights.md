# Bug 2597: `status` and `plot` showed stale dopamine weights

**Found** by a model that tested 0.10.0.

**How it showed.** With a reward after the sources had stopped firing, `status` had a mean of 1, and `weights` 8.4.

**Cause.** A probe read the stored weight, which is as of the source's last spike.

**Fix.** It catches the synapse up to the present, as a `weight_sampler` does.

**Test.** `tests/cli/results/test_true_weights.py`.
