# Bug 370: a stop in a later call let a host's branch begin before its origin's end

**Found by.** It was a lead from the fix of [bug 349](349-stop-in-a-repeated-call.md), and a model that fixed the library repeated it with a real host.

**How it showed.** A run had a checkpoint of step 40, and finished at 100 without another. A call for step 200 was stopped at 60. A branch, which had been refused
before, then began at 60 with status 0, although the origin's record reached 100. The same happened after a killed call, if only subfolders had the summary.

**Cause.** A summary counted only if it was of the mark's epoch, or lay in the top folder after a killed call. The epoch stood in for the question whether it was this run's.

**Fix.** Any summary beyond the saved step counts, unless its content shows another model. The mark is no longer asked.

**Test.** In `tests/checkpoint/first_step_test.cpp`: `IsNotBeforeAnEndThatALaterCallWasStoppedShortOf` and `IsNotBeforeAnEndThatOnlyALeaverKnowsOfAfterAKilledCall`.
