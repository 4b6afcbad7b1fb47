# Bug 389: a script's `stop = 1e20` was refused as no multiple of the resolution

**Found by.** A model that tested PyNEST scripts beside NEST 3.10.

**Cause.** Only the largest double counted as never. NEST takes all beyond 2^60 tics for that.

**Fix.** So does a script's `stop`. Other times beyond 2^31 steps are still refused, as past the program's limit.

**Test.** `test_a_stop_beyond_nests_clock_is_never` in `tests/python/test_nest_refusals.py`.
