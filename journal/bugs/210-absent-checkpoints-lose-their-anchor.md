# Bug 210: recomputing removed the anchor of saved checkpoints that were wholly absent

**Found by.** A model that tested the fix of bug 10.

**How it showed.** The kept brief checkpoints were moved away, and the run recomputed. When they came back, their anchor
was gone, and with it all saved steps.

**Cause.** Anchors were reserved only for checkpoints that some disk lists. The mark's lost step was forgotten when the
mark went back.

**Fix.** Before that, each disk gets an empty file `stepN-epochE.lost`. It counts as a later checkpoint without a
description, so all checkpoints up to its epoch stay until the run has passed it.

**Test.** `Retention.AnAnchorStaysAlthoughNoFileIsLeftOfWhatBuildsOnIt` in `tests/checkpoint/retention_test.cpp`.
