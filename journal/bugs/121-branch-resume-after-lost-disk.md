# Bug 121: `branch --resume` was refused on a new disk once the origin had gone on

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** The machine exited with 2, since the duration was less than the origin's present step.

**Cause.** It checked the command as a new branch before it had heard the others.

**Fix.** With `--resume` on several machines, a refusal that rests on the origin's step, or on its being in use, waits
for the agreement. If the branch has begun, the machine joins it and checks its command against it. Otherwise all
refuse.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_branch_is_resumed_by_a_new_disk_after_its_origin_has_gone_on`.
