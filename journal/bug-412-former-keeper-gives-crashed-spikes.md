# Bug 412: a machine that no longer keeps the record gives a crashed call's spikes (open)

**Found by.** A model that tested the fix of bug 372.

**How it shows.** After a crash the first machine becomes the third, and the host computes the steps otherwise. A reader on that machine gives the crashed call's spikes. The first two machines have the right ones,
and the simulator is not affected.

**Cause.** Segments that reach beyond the recovery's step stay there, and each mark lists them.

**Fix.** None was tried. Its marks could rule out those steps, but must not hide the keepers' segments once the folders are merged.

**Test.** `FormerKeeper.GivesNoUnsavedSegment`, which is expected to fail.
