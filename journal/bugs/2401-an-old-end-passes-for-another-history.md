# Bug 2401: a script's earlier end passed for another history

**Found** before any release, by the model that tested [spares for scripts](../spares.md#scripts), when it gave a third job.

**How it showed.** One disk missed a script's second job, as a spare or as a restored backup. The third job and `resume` were then refused, since the run had "gone on in two ways". `branch` asked for the `--from-step` that it had been given.

**Cause.** Each log was taken for a beginning of what the script has done, and its release for final. But a later job takes back all that follows the last `Simulate`.

**Fix.** Once the script has saved later steps without a disk, that disk's log counts only up to its last `Simulate`. That part must still be a beginning of the longest log, so a script that really went another way is refused as before. For a branch from a later step, the machine relies on the others. The rule replaces one that ignored a newcomer's whole log.

`gather` still refuses such a folder, which has nothing that the run needs. So does a start if the second job was killed before it saved a later step. The refusal then says what to move away.

**Test.** `tests/python/test_nest_old_ends.py`.
