# Bug 411: a crashed call's segment stands in for one that is lost during a call (open)

**Found by.** A model that tested the fix of bug 372.

**How it shows.** A host computes steps otherwise after a crash than before it. If their segment is lost while a call runs, that call finishes, and the record has the crashed call's spikes. The simulator is not affected.

**Cause.** Each mark lists the epochs that the folder has then, and the final check and merging take any segment of a step.

**Fix.** None was tried. The archive would have to remember each step's epoch during a call, and take a fall for damage.

**Test.** `UnsavedSegment.DoesNotStandInForOneThatIsLostDuringACall`, which is expected to fail.
