# Bug 197: a stored branch of a refused branch went on

**Found by** a model that tested the fixes of the engine.

**How it showed.** Release 0.4.0 had made the branch of bug 149, and a further branch from it. The second was resumed, with weights six times too large.

**Cause.** The check for earlier releases' flaws compared a branch only with its nearest origin.

**Fix.** It goes through every set of gains that the line has had, and through the origin's parameters. Parameters from further back are not stored.

**Test.** `frozen-branch` in `test_a_wrong_run_is_read_but_never_goes_on`.
