# Bug 309: `run()` returned as finished without the host's state

**Found by** a model that tested the library. Releases 0.4.0 and 0.5.0 have it.

**How it showed.** A host with `When::never` was killed in its second call, and started anew. Its first call returned `finished`, and the host
reported its untouched state as that of step 300, with status 0.

**Cause.** A run that has finished without a checkpoint leaves a summary. The recovery gave the result from that, and neither loaded nor reset
anything. That suits the program, which knows of it since bug 21, but no host was told.

**Fix.** The summary alone is enough only if `RunOptions::needs_final_state` is cleared, as the program does. Otherwise the steps since the last checkpoint are
simulated again, without storing them (bugs 349 and 352). That costs such a host the time of those steps.
A `StepPassed` would have cost nothing, but a host that was killed while it wrote its final weights could then never have got them.

**Test.** `tests/checkpoint/final_state_test.cpp`.
