# Bug 2767: a kill left a draft in a kept step for good

**Found** by a model that tested the copies of kept steps. No release had it.

**How it showed.** After a kill during the writing of a kept step's copy, the finished run still held the draft, which can be as large as a part.

**Cause.** Drafts were removed only outside `kept`.

**Fix.** The mending of a kept step first removes the drafts of earlier epochs.

**Test.** `KeptSteps.LoseTheDraftsThatAKillHasLeft`.
