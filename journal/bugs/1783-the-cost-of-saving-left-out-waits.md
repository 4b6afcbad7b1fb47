# Bug 1783: the cost of saving left out waits for a save

**Found by.** A model that timed 64 real machines before 0.9.0.

**How it showed.** `saving.cost_s` was 6 s, though saves had held the simulation up for 28 s of 149 s. The run did not say that saving was dear.

**Cause.** The estimate compares the pace during a save with that before it. A link that is sent apart slows the pace before it too, which then outweighs the waits.

**Fix.** The cost is at least the time for which saving has held the simulation up. It still misses what such a link takes from the pace.

**Test.** `Running.CountsAWaitForASaveAsItsCostThoughThePaceBeforeItWasSlow` in `tests/checkpoint/run_test.cpp`.
