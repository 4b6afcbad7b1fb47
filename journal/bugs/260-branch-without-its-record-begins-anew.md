# Bug 260: a host's branch that had lost its record became another branch

**Found by** a model that fixed bug 234, with a test of what that fix must not remove. It repeats with a real host of 0.5.0.

**How it showed.** A branch lost its folder `record`, and its origin went on. The next start began at the origin's later step, removed the
branch's checkpoints, and gave another record with status 0.

**Cause.** The fix of bug 177 took a first checkpoint for saved only on the word of the mark, which lies beside the record.

**Fix.** A file of a later step shows it too. The branch then takes its record from the origin again, and recomputes the rest.

**Test.** `Branch.ThatHasLostItsRecordAndItsMarkKeepsItsFirstStep`.
