# Bug 1820: a NESTML weight that crosses 0 at the end is reported as infinite

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** A rule in NESTML takes a weight across 0 within the run's last delay. The run finishes, and `weights` gives `inf`.

**Cause.** Such a weight is made infinite so that its target's sum stops the run, which ends before that sum is read. See [1766](1766-a-weight-crossed-zero-onto-a-parrot.md).

**Still open.**

**Test.** None.
