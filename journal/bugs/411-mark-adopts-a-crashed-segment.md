# Bug 411: a crashed call's segment stood in for one that was lost during a call

**Found by.** A model that tested the fix of [bug 372](372-reader-gives-unsaved-segment.md).

**How it showed.** A host computed steps otherwise after a crash than before it. If their segment was lost while a later call ran, that call finished, and the record had the crashed call's spikes. The simulator was not affected.

**Cause.** Each mark listed the epochs that the folder had then, and pruning, merging and the final check took any segment of a step. So the loss became the rule.

**Fix.** No listing decides any more. The recovery, which has read and compared the segments, gives the epoch that it chose for each step and series (`RecordEpochs`), and all later steps are its own epoch's.
The archive, the marks and the readers share that one rule. An earlier segment is a gap, and so damage that the next recovery mends from the copy.

**Cost.** A lost segment causes a recovery even if its unsaved twin is equal.

**Test.** `UnsavedSegment.DoesNotStandInForOne*`, `IsNotMergedInPlaceOf*` and `IsNotReadInPlaceOfOneThatWasLostBeforeAMark`.
