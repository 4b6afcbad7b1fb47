# Bug 864: a refilled disk lacks the older checkpoint

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** A finished run lost one of two disks, which `resume` refilled. The run moved to that disk alone, and one damaged file then cost all its steps.

**Cause.** A recovery restored only the checkpoint that it chose.

**Fix.** A recovery that no save will follow also copies the lone files of the older checkpoint, and of what that builds on, if there is room (`recovery/fallback_mending`). It reads them all once for that. A run that goes on closes the gap only with its next save: copies in an earlier layout could take the room that this save needs. A second copy on the single disk was rejected, since that would need room for four checkpoints.

**Test.** `tests/cli/disks/test_refilled_disks.py`.
