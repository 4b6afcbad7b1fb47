# Bug 1821: a failed listing leaves a kept step one copy short

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** One of a disk's two folders of a checkpoint cannot be listed while `--keep-every` keeps that step. The run says nothing.

**Cause.** A run may live with one broken folder, so the listing passes if the other has parts. See bug 1800.

**Still open.**

**Test.** None.
