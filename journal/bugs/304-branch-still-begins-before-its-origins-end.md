# Bug 304: a host's branch still began before the end of an origin that finished without a checkpoint

**Found by.** A model that tested the fix of [bug 255](255-branch-begins-before-its-origins-end.md).

**How it showed.** The branch began at the origin's last checkpoint, 300 steps early, with status 0: when the record's keepers were subfolders of the origin, when a
later call on the origin had been killed, and when its summary was lost.

**Cause.** Only a summary of the mark's own epoch, in the top folder, showed such an end.

**Fix.** The subfolders' summaries count too, and so does an earlier epoch's beyond the saved step if the last call was killed.
On one disk the summary is written twice, since the mark alone looks like that of a stop while lost steps are recomputed.

**Test.** `FirstStep.IsNotBeforeAnEnd*` in `tests/checkpoint/first_step_test.cpp`.
