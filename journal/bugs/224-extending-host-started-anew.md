# Bug 224: a host that extends its run call by call could not be started anew

**Found by** a model that tested the fixes of the library. Release 0.4.0 had it too, but did not offer several calls.

**How it showed.** After a crash in a later call, every start ended in its first: "the run is saved up to step 300, and cannot end at step 150". Nothing is lost.

**Cause.** `run()` refused a last step below the saved one by aborting the group. On local disks the host could not know beforehand which calls to leave out.

**Fix.** The refusal is a `StepPassed`, which all processes get from the same call. It names the step, ends the call as a success would, and leaves the group
alive. The guide's loop catches it, and goes on from the last saved step. A host that does not catch it ends with status 2, as before.

**Why the call does not just return.** A host calls `run()` step by step in order to do something in between. After a return it may read its state, the
result's totals and the folder's record, all as of that step. The first two are gone, so a return would turn an error into wrong output in silence.
Recomputing them would cost the whole run in each start, and the folder's record would still be too long. Only the host knows that it may skip that work.

**Test.** `Calls.AProgramThatExtendsItsRunCanBeStartedAnew`.
