# Bug 134: a parrot's burst took quadratic time

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** With `--sharing by-source`, 2^24 spikes of one parrot held an interval for minutes.

**Cause.** Each of thousands of claims walked spike by spike to the end of the source's run.

**Fix.** It bisects. The burst takes 2.1 s of processor time, beside 1.7 s by target.

**Test.** `test_the_most_spikes_that_one_parrot_may_fire_are_shared_out_in_seconds`.
