# Bug 372: a reader gives a segment that was never saved, in place of a lost one (open)

**Found by.** [Bug 339](bug-339-unsaved-segment-stands-in.md) named it as a limit, and a model that fixed the library repeated it with a real host.

**How it showed.** A host was killed far beyond its checkpoint of step 40, and then computed the steps up to 50 otherwise, as one with input from outside may. When the segment
of those steps was removed, `RecordReader` gave the killed call's spikes, without an error. The next `run()` mends that. The simulator computes the same steps each time, so it is not affected.

**Cause.** Unsaved segments stay until the run has passed them, and the mark does not say from which epoch on a step counts.

**What was tried.** A recovery removed the earlier epochs' segments that begin at or after its step. The host still gave the wrong spikes, since the killed call had merged its unsaved
steps with the saved ones. And where the mark and the checkpoints were missing for one start, the recovery removed steps that had been reported as saved. That is worse, so it was not kept.

**What is left to try.** A mark could list, for each earlier segment that reaches beyond a recovery's step, the step after which it is void. That changes the marks' format. A recovery that goes on
from a checkpoint which has come back would have to take such an entry out again.

**Test.** `UnsavedSegment.IsNotReadInPlaceOfALostOne`, which is expected to fail.
