# Bug 339: a segment that was never saved stood in for a later epoch's

**Found by.** A model that tested the fix of bug 251 had it as a lead, and another reproduced it with the tests' host.

**How it showed.** A crash left a segment of unsaved steps, and the host then computed those steps otherwise, as one with input from outside may. If the newer segment
was lost, the recovery kept the old one, although the copy was there (F7). A second crash did the same without any loss, if the newer steps were only in the checkpoint's tails.
The record then did not fit the state. The simulator computes the same steps each time, so it was not affected.

**Cause.** A recovery asked only whether a keeper had some segment of each step.

**Fix.** Where another series or disk has a later epoch's segment, their entries are compared by digest, and the later ones are copied if they differ. The tails count before segments of an
earlier epoch than their checkpoint's. Going by epochs alone would copy the record to and fro at each recovery, since a copy bears a later epoch too. Removing the
unsaved segments was not chosen: a paused process might remove what its successor relies on.

**Cost.** Once a disk has been replaced, or an earlier release's record has got its second series, each recovery decodes those steps twice, besides checking them.

**What it left.** [Bug 371](371-mended-segment-outranks-new-steps.md), and for readers [bug 372](372-reader-gives-unsaved-segment.md).

**Test.** `tests/checkpoint/unsaved_segment_test.cpp`.
