# Bug 1142: with the machines in another order, a shared branch begins at a backup's step

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1131](1131-a-shared-branch-begins-at-a-backups-step.md), and 0.8.1 has it too.

**How it showed.** As 1131, but `resume` gets the two machines in the other order. The branch begins at step 1,515 with status 0, though the other machine's origin is saved up to 5,115. With `--out` on local disks, it is refused.

So it did with a shorter list, and in the same order if both had had the command but were killed before they met.
And so did `branch --resume`, if the intact machine came first and found the stored step.

**Cause.** A machine file of its index passed for proof that a machine had had its say in the step. But an index is no machine, and a shared folder keeps only one choice.

**Fix.** The origins themselves now tell. If one of them still stands at the branch's step or before it, or a machine plainly lacks the command, the steps of all resumed machines count, and a later one refuses the branch.
An origin that has gone on since the branch was set up has done so on every disk, so that branch can still be resumed. Counting all only if one lacks the command would have missed the further cases.

**Cost.** One flag in protocol 9. A branch that has not begun must be set up again if its origin has since gone on without one of the branch's machines.

**Tests.** `nor_in_a_shared_folder_with_the_machines_in_another_order` and the two after it, in `tests/cli/machines/test_forgotten_machines.py`.
