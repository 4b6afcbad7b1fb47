# Bug 19: a resume of a 0.3.0 run changed the method of `iaf_cond_exp` midway

**Found by** the model that tested the operator's tools of 0.4.0. The changelog had only warned of it.

**How it showed.** At a step above 0.1 ms, the record of such a run was partly 0.3.0's inexact one and partly 0.4.0's, with status 0.

**Cause.** Nothing in a folder said which release had simulated it.

**Fix.** `run.json` says so ([bug 1](1-copies-of-an-unused-type.md)), and `resume`, `run --resume` and `branch` refuse such a run by name before they
write. It can still be read. Raising `numerics_version` would have refused every stored run.

The same suspicion of 0.2.0, whose STDP with `mu` = 0 was rounded, was not followed up: its folders cannot be told from those of 0.2.1.

**Test.** `test_a_wrong_run_is_read_but_never_goes_on`, on a folder of 0.3.0.
