# Bug 439: a crashed call's segment stood in for one that was lost with its copy

**Mended in 0.6.0:** samples have a digest too; see [stored facts](../stored-facts.md).

**Found by.** The model that mended [bug 411](411-mark-adopts-a-crashed-segment.md), with the tests' host.

**How it showed.** A host computed steps otherwise after a crash than before it, and later both files of their segment were lost. The next call took the crashed call's segment, where it should have
recomputed, and finished with a record that did not fit its state. The simulator computes the same steps each time, so it was not affected.

**Cause.** A recovery compared the segments of a step only with each other.

**Fix.** A checkpoint's parts and a summary already hold the digest of all spikes up to their step. A recovery now compares the record with it, and takes a checkpoint that does not fit for lost.
It skips that if all segments are of the checkpoint's own epoch. The marks' epochs would not do: they rise with each merge, so they would refuse a right backup, and a fallback forgets them.

**Cost.** Most recoveries after the first decode the record's spikes once, on one process: 0.5 to 1 s for 158 million spikes, on an overloaded machine.

**What it cannot see.** No digest of the samples is stored, so the crashed call's segment still stands in if all its spikes are equal, and only its samples differ.

**Test.** `UnsavedSegment.*LostWithItsCopy*` and `DoesNotStandInForOneOfARunThatFinishedWithoutACheckpoint`. `DoesNotStandInWithOtherSamplesAlone` is expected to fail.
