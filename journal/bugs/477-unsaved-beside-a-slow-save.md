# Bug 477: beside a slow save, more is unsaved than the 120 s allow for

**Found** by a model that checked the changed fault tests.

**How it showed.** The plan of a recovery counts 30 s of unsaved steps. The simulation went on beside a save for up to 270 s, and until that save is complete, a fault goes back to the one before.
So saves that took T each left up to 2 T unsaved. With the target's load on real machines, a lost disk cost 38 s of such steps.

**Cause.** The 30 s bounded only the time between the beginnings of saves, and not even that while one was under way.

**Fix.** Once a process has simulated for 30 s since the state of the last complete save, all wait for the save that is under way. Waiting does not count towards the 30 s, since a recovery does not repeat it.
So that this is rare, a save now begins early enough to be complete in time if it takes up to half as long again as the last.

**Cost.** Saves of more than 15 s now slow the run down. By calculation, it simulates for 15 s in each T. Waiting saves no step sooner, which is why [an earlier wait](../slices-on-a-slow-network.md) after 18 s had been dropped.
But the promise comes first. Sending the slices apart from the checkpoint would shorten T, and was not tried.

**Tests.** `test_a_learning_run_leaves_at_most_half_a_minute_unsaved`, `Running.LearnsBesideASlowSaveUntilHalfAMinuteIsUnsaved` and `Cadence.BeginsASlowSaveEarlyEnoughToEndWithinAShortBound`.
