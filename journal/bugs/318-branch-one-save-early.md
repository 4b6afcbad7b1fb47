# Bug 318: a branch begins one save early

**Mended in 0.6.0:** `branch` asks for the step where a folder has parts beyond all marks; see [stored facts](../stored-facts.md).

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** The origin's machines crashed after the first had marked step 3900 and before the second had. `status` on the first gave 3900. With that disk lost, `branch` began at 3600 and said so, though `resume` went on from 3900 (H1, H18). The origin keeps all its files.

**Cause.** A branch's step is the latest mark of any machine, and is fixed before the ranks meet. A recovery takes the newest complete checkpoint, marked or not.

**Fix.** No rule gives the step that `status` gave. After the sum of the counts, each disk writes its mark without hearing from another (`declare_saved`). So the other disks
hold the same bytes whether the crash came just before the lost disk's mark or just after it, and `status` there gave 3600 in one case and 3900 in the other. A second round of marks would only move that moment.

A branch could err towards the later step, as `resume` does. But a folder cannot decide that alone: if no disk is lost, every `status` gives 3600, and a branch from 3900 would be wrong after a plain crash. And with three disks no one
folder shows that a checkpoint is complete. So the launchers would have to compare their lists of parts first, and then check the changes, such as a `rescale`'s `at`, for the step that they find. That change of the agreement has not been tried.
A refusal needs that change too: it is right only if a disk is missing while another has parts beyond its mark, and no machine knows both. It would also meet every new machine that joins after such a crash.
Resuming and stopping the origin first avoids it.

**Test.** `test_a_branch_begins_at_a_step_that_only_a_lost_disk_had_marked` in `tests/cli/branches/test_origins_of_machines.py`, expected to fail.
