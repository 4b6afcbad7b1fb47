# Bug 305: the guide's loop of calls ran on after a requested stop

**Found by** a model that tested the fix of bug 224, which had brought that loop. It was never released.

**How it showed.** After a stop, each further call simulated one interval and saved. The next start then skipped calls that none had finished.

**Cause.** The loop did not look at `RunResult::finished`.

**Fix.** It ends at a stop.

**Test.** `GuideLoop.EndsAtAStopAndMakesTheOtherCallsInTheNextStart` compiles the loop out of the guide.
