# Bug 255: a host's branch began before the end of its origin

**Found by.** It was a lead of a model that tested the library, and a model that fixed it repeated it with a real host of 0.5.0.

**How it showed.** A run had a checkpoint of step 150, and finished at 450 without another. Every branch that runs with `When::never` is such a run.
A branch from it began at 150, so its changes acted 300 steps early, with status 0. The command `branch` refuses such an origin.

**Cause.** `origin_in` gave the last saved step, and nothing said that the run had finished later.

**Fix.** `origin_in` notes that end in `Origin::unsaved_end`, and `run()` begins no branch then, if any process has seen one. Throwing in `origin_in`
would have locked out branches that had begun before their origin went on in that way. The summary of the mark's epoch shows such an end; the
mark alone does not, since the record is also ahead after a stop while lost steps are recomputed.

**Test.** `Branch.DoesNotBeginBeforeTheEndOfAnOriginThatFinishedWithoutACheckpoint`.
