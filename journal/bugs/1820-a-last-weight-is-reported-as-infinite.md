# Bug 1820: a NESTML weight that crosses 0 at the end is reported as infinite

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** A rule in NESTML took a weight across 0 within the run's last delay. The run finished, and `weights` gave `inf`. A paused run showed the same.

**Cause.** Such a weight is made infinite so that its target's sum stops the run, which ended before that sum was read. See [1766](1766-a-weight-crossed-zero-onto-a-parrot.md).

**Fix.** `Learner` notes that it has delivered such a weight, and `deliver_all` then throws. Everything that shows or stores a weight calls that first. This needs no target's sum, so a rule may now end on parrots.
`known_mistakes` has no entry: the model does not show whether a run met this, and nearly none did.

**Test.** `test_a_weight_that_crosses_zero_within_the_last_delay_stops_the_run`.
