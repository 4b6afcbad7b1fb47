# Bug 1821: a failed listing leaves a kept step one copy short

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** One of a disk's two folders of a checkpoint cannot be listed while `--keep-every` keeps that step. The run says nothing.

**Cause.** A run may live with one broken folder, so the listing passes if the other has parts. See bug 1800.

**Fix.** A folder counts as broken only after three listings have failed. Its files are then lost to every reader, like any damaged copy. Making every failure an error would stop a run for good that lives with a broken folder.

**Test.** `test_a_failed_listing_costs_a_kept_step_no_copy`.
