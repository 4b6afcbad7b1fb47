# Bug 149: a branch that froze learning and cut another projection rounded the learned weights

**Found by** a model that tested the core of 0.4.0.

**How it showed.** Weights that were learned from 0 to 0.176 mV delivered 1 mV each, in a branch with `lambda=0` and another projection's `gain=0`.

**Cause.** The grid follows from the model's first weights, and frozen ones that began at 0 ask nothing of it.

**Fix.** Plastic deliveries no longer depend on the grid ([bug 62](62-digits-of-small-deliveries.md)), also where no weight asks for one. A run of an earlier release keeps its grid,
so such a branch of it is refused by name.

**Tests.** `test_frozen_weights_keep_their_digits_when_a_silent_projection_is_cut` and `test_a_branch_that_would_meet_a_flaw_of_its_origins_arithmetic_is_refused`.
