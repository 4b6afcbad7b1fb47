# Bug 2647: another user's branch stops a live origin

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A colleague with a umask of 022 branched from a live run. At its first kept step, the origin exited with "Permission denied".

**Cause.** `branch` made `checkpoints/kept` in the origin's folder, with its own user's permissions.

**Fix.** A run that keeps steps makes that folder when it starts. Any folder that `branch` makes in an origin gets the permissions and the group of its parent, and the owner too if `branch` may set that. A kept step that the run cannot write into is named as lacking copies, and stops nothing.

**Test.** `test_a_branch_leaves_its_live_origin_free_to_keep_and_mend_steps` in `tests/cli/branches/test_kept_checkpoints.py`.
