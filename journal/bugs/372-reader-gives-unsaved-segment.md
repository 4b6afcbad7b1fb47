# Bug 372: a reader gives a segment that was never saved, in place of a lost one

**Found by.** [Bug 339](339-unsaved-segment-stands-in.md) named it as a limit, and a model that fixed the library repeated it with a real host.

**How it showed.** A host was killed far beyond its checkpoint of step 40, and then computed the steps up to 50 otherwise, as one with input from outside may. When the segment
of those steps was removed, `RecordReader` gave the killed call's spikes, without an error. On several machines it needed no loss: a save's mark may come before its steps
reach the record. The next `run()` mends both. The simulator computes the same steps each time, so it is not affected.

**Cause.** Unsaved segments stay until the run has passed them, and the mark does not say from which epoch on a step counts.

**What failed.** A recovery removed the earlier epochs' segments that begin at or after its step. The host still gave the wrong spikes, since the killed call had merged its unsaved
steps with the saved ones. And where the mark and the checkpoints were missing for one start, the recovery removed steps that had been reported as saved. That is worse, so it was not kept.

**Fix.** A mark lists the epochs of the segments that make up its folder's record when it is written. Steps that are still on their way get the mark's epoch. To a reader, a segment of an earlier epoch is a gap. Merging and copying only raise
a step's epoch, and no list is carried from one mark to the next. It stands in the mark's body, which 0.5.0 ignores, so the format's version stays.

**Cost.** Twelve bytes in a mark for each epoch that still has a segment. A reader now also refuses a lost segment whose unsaved twin was equal, until the next `run()`.

**Test.** `UnsavedSegment.IsNotReadInPlaceOf*`.
