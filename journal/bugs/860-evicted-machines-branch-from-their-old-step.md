# Bug 860: evicted machines branch from their old step

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** Two of five machines were evicted, and the others saved on. `branch` on the two began at their old step, with status 0, though `resume` was refused there.

**Cause.** Only the standings of the new folder are judged, and not those of the origin. It is bug 520 by way of `branch`.

**Fix.** Open, and not tried. Each member should send the standings of its origin, for `Gathering` to judge.

**Test.** `tests/cli/test_forgotten_machines.py`, an expected failure.
