# Bug 224: a host that extends its run call by call cannot be started anew as it is (open)

**Found by** a model that tested the fixes of the library. Release 0.4.0 had it too, but did not offer several calls.

**How it showed.** After a crash in a later call, every start ended in its first: "the run is saved up to step 300, and cannot end at step 150". Nothing is lost.

**Cause.** `run()` refuses a last step below the saved one.

**Fix.** None yet. Returning at once would leave the host with a later step's state than it asked for. The refusal would have to leave the group alive, and tell all processes the saved step.
The guide now says which calls to leave out.

**Test.** `Calls.AProgramThatExtendsItsRunCanBeStartedAnew`, which is expected to fail.
