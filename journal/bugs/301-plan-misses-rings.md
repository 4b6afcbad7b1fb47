# Bug 301: with lognormal delays, a run took 4.7 times what `plan` said

**Found by** a model that tested the engine of 0.5.0. The finer planes of bug 62 made it show.

**How it showed.** 52 MB were planned and 243 taken, for double weights under `--sharing by-target`.

**Cause.** The plan went by the delays' bound, for which input goes through queues. The run goes by the longest delay that it has drawn, for which a ring of
up to 60 MB a worker fitted.

**Fix.** If a ring fits for a delay that the draws will surely reach, the plan counts the largest ring that fits. Making the run go by the bound would have
slowed such models.

**Test.** `test_delays_that_stay_far_below_their_bound_take_no_more_than_planned`.
