# Bug 371: a segment that a recovery wrote outranked the steps that its epoch then computed

**Found by.** [Bug 339](339-unsaved-segment-stands-in.md) named it as a limit, and a model that fixed the library repeated it with a real host.

**How it showed.** The newest checkpoint was lost, and the host computed its steps otherwise, as one with input from outside may. The call finished with status 0,
but the stored record kept the old steps, and fitted neither the state nor `record_digest`. The simulator computes the same steps each time, so it was not affected.

**Cause.** The record is kept beyond the loaded checkpoint. The recovery copied or merged those steps under its own epoch, and within an epoch the longer segment counts.

**Fix.** A recovery merges only up to the checkpoint. Its copies bear the epoch less one, which outranks all earlier epochs, since epochs are a counter above 24 random bits.
Ending the epoch after such a copy would have counted as a further recovery, and would never end beside a broken file that is copied each time.

**Test.** `UnsavedSegment.ThatARecoveryCopies*` and `UnsavedSegment.ThatARecoveryMerges*`.
