# Bug 333: a run whose two links led to one folder could not go on

**Found by.** A model that tested the fix of bug 280, which caused it. No release has it.

**How it showed.** With more than one process, every start exited with 3: "cannot create record/machine0-epochE.probe: File exists".

**Cause.** The new probe in `record/` has the name of that in `checkpoints/`.

**Fix.** It is made only if it is not there.

**Test.** `test_both_links_may_lead_to_one_folder` in `tests/cli/folders/test_linked_folders.py`.
