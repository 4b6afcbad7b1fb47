# Bug 234: a host's branch that was killed in its start is refused once the origin has gone on (open)

**Found by** a model that tested the fix of bug 177, which left it.

**How it showed.** The copied record "was saved for another model". Nothing saved is lost, but the folder must be removed.

**Cause.** A branch's first step is known from its first checkpoint, and the record is copied before that is saved, under a digest that holds the step.

**Fix.** Not tried. A branch without a saved step would have to drop a record that it can prove to be its own.

**Test.** `Branch.ThatWasKilledBeforeItsFirstCheckpointBeginsAnewIfTheOriginHasGoneOn`, which is expected to fail.
