# Bug 950: a stale memory let a replaced machine take the run back

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. The fix of [925](925-lost-folder-needs-a-new-secret.md) brought it, so no release has it.

**How it showed.** A's folder was moved to another disk, and B was replaced, with a new secret. A lost that disk, and the first command was given again on A and the old B. It went on from step 1,515, with 8,685 saved.

**Cause.** A machine's note of its last meeting is named by path and index, and only work in the same folder made it void. A copy under another path or index left it standing.

**Fix.** The note counts only with a token that is named by the run. Each meeting removes the tokens of the run's other meetings. Machines that share a host are in the same meeting, so they keep each other's.
That costs one more note in `/dev/shm`. A machine on which a copy of the run was tried forgets the original's meeting too, so the loss of its folder may need a new secret.

**Test.** `nor_does_one_that_has_gone_on_in_a_copy_under_another_path_or_index` in `tests/cli/witness/test_replaced_machines.py`.
