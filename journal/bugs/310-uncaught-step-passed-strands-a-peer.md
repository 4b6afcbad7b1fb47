# Bug 310: a host that did not catch `StepPassed` could leave its peer waiting

**Found by** a model that tested the fix of bug 224, which had caused it. It was never released.

**How it showed.** A link was reset under the call's last message. One process exited with status 2, and the other waited out its timeout.

**Cause.** Only `leave()` and `abort()` make a process wait until its peers need nothing more from it, and such a host calls neither.

**Fix.** A communicator that is destroyed after a `StepPassed`, without having waited for anything since, aborts with that error. A peer that hears of
this in the call's last barrier throws the same `StepPassed`. Waiting for acknowledgements in every destructor would have held each such end up for
seconds, since a peer that has all it needs exits without one.

**Test.** `tests/checkpoint/passed_step_test.cpp`.
