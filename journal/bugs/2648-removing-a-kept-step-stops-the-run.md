# Bug 2648: removing a kept step stops the run

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A loop removed each kept step as soon as it showed, which the manual allows. The run exited with "cannot create" within about a hundred steps.

**Cause.** The folder was made outside the code that allowed for its removal. That code also guessed the cause of an error from whether the folder was there afterwards.

**Fix.** The disk now tells that a name was missing. Such an error ends the keeping of that step, which stays noted as incomplete, and the run goes on.

**Test.** `MayBeRemovedAtAnyCallThatKeepsThem` in `tests/checkpoint/kept_steps_test.cpp`.
