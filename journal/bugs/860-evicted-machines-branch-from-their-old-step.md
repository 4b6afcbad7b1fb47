# Bug 860: evicted machines branch from their old step

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** Two of five machines were evicted, and the others saved on. `branch` on the two began at their old step, with status 0, though `resume` was refused there.

**Cause.** Only the standings of the new folder are judged, and not those of the origin. It is bug 520 by way of `branch`.

**Fix.** Until a branch has begun, each member also sends the standings of its folder of the origin. `Gathering` judges them by the rule of `resume`, and `--accept-lost-steps` overrules it.
No new secret is asked for, since a branch takes no saved step of its origin back.

A check in `BranchPoint` would have missed a second way. If the others never come, the branch is only set up, and prints a `resume` with a shorter list. So the check is where the terms are drafted, and a `resume` takes the origin's path from `run.json`.
The user may then fetch the missing folders, as the refusal advises, while the branch still names the old step. That is refused too.

**Cost.** Each member reads its origin's mark and machine files once more. The launchers' messages have changed: protocol 9. After the true loss of a majority, a branch needs the option.

**Test.** The first three of `tests/cli/machines/test_forgotten_machines.py`.
