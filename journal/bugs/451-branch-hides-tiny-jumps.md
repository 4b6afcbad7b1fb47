# Bug 451: a branch went on with its origin's wrong spikes of bug 392

**Found by.** A model that tested the fix of bug 392.

**How it showed.** A branch of 0.5.0 that had set the tiny weights' gain to 0 resumed with status 0, while its origin was refused.

**Cause.** Only the last model was judged.

**Fix.** Every known model of the line is, with each set of gains. A run with one constant tiny weight for each population is refused too, although 0.5.0 happened to compute it rightly.

**Test.** `tiny-jumps-branch` in `tests/cli/releases/test_earlier_releases.py`, which failed before.
