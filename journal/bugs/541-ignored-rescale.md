# Bug 541: `rescale` was accepted and ignored

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools, and by another in its test of models.

**How it showed.** A plain run with the key left its weights alone. So did a branch from it at that time, and a branch from a run of no steps.

**Cause.** Only a branch with saved weights looked at the key, and it took an equal key of its origin as one that had acted.

**Fix.** A run that starts at step 0 refuses the key, by its line. It has nothing learned to multiply, and `gain` does that job. `plan` accepts it, since it also checks the files of branches.
Whether an origin's key has acted now follows from that run's own first step (`has_idle_rescale`), so a branch from a run of 0.7.1 that stopped at that time applies it.

**Test.** `tests/cli/branches/test_rescale.py`: the last two tests. They replace one that demanded the bug.
