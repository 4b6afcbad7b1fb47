# Bug 71: the default delay was not NEST's where the step does not divide 1 ms

**Found by** the model that tested the files of 0.4.0.

**How it showed.** At a step of 0.3 ms, a connection without `delay` had 0.9 ms for NEST's 1.2. At 2.5 ms it was refused.

**Cause.** The default was rounded like a given delay, to the nearest step. NEST rounds its default up.

**Fix.** `default_delay_ms` rounds up, for runs of the new edition ([bug 23](23-default-period-of-noise.md)). Where both roundings agree, the value
stays 1, and the model's digest with it.

**Test.** `test_a_run_keeps_the_defaults_that_it_began_with_and_a_new_one_gets_nests`.
