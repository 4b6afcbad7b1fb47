# Bug 234: a host's branch that was killed in its start was refused once the origin has gone on

**Found by** a model that tested the fix of bug 177, which left it.

**How it showed.** The copied record "was saved for another model". Nothing saved is lost, but the folder must be removed.

**Cause.** A branch's first step is known from its first checkpoint, and the record is copied before that is saved, under a digest that holds the step.

**Fix.** Where the mark says that nothing is saved, the site's leader looks for the first step at which this branch has the files' digest. If there is
one, and no file is of a later step, they are only copies of the origin's: it removes them, and the branch begins anew. That needs no new file, so it
mends stored folders too. Going on from the earlier step would not do, since the origin may have removed that checkpoint. Another model's files are
refused as before.

**Test.** `Branch.ThatDiedAtAnyPointOfItsStartGoesOnOnceTheOriginHasGoneOn` and `LeavesTheUnsavedStartOfAnotherAlone`.
