# Bug 438: peers gave a `StepPassed` that all had caught as the cause of a later exit

**Found by.** A model that tested the library of 0.5.1 before its release.

**How it showed.** A host caught `StepPassed` and then failed outside `run()`. Its peers ended with status 2 and the old message.

**Cause.** A communicator that is destroyed right after that exception tells its peers, since one may still wait in the call. It cannot know whether the host caught it, but spoke as if it did.

**Fix.** It says what it knows: that the process has exited without `leave()`, and what its last call had said. That is a fault. A peer that is still in the call throws its own `StepPassed`, as before.

**Test.** `PassedStep.IsNotGivenAsTheCauseOfALaterExitToAPeerThatHasCaughtIt`, which failed before.
