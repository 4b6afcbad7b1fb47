# Bug 10: recomputing removed the anchor of the saved checkpoints

**Found by.** A model that tested saves and disks of 0.4.0 independently.

**How it showed.** With two disks absent, the run recomputed. Once it had passed the anchor's step, bringing the disks
back no longer helped.

**Cause.** Later checkpoints stayed, but only the two newest saved ones kept their anchors and bases.

**Fix.** Each recovery reads the anchor's step from what is left of every later checkpoint. That step's checkpoints and
the bases since then stay until the run has passed it; if no description is left, all earlier ones do. Keeping
everything of that epoch was simpler, but left too much on the disks in 14 of 10,000 seeds of the fault simulation. The
two newest checkpoints now name their anchors by epoch too, so another epoch's of the same step goes when it is no
longer needed.

**Test.** `Retention.ALostCheckpointKeepsItsAnchorWhileItsStepsAreRecomputed` in `tests/checkpoint/retention_test.cpp`.
