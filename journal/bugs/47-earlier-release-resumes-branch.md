# Bug 47: 0.3.0 resumed a new branch without its changes

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** A branch that 0.4.0 had set up but not yet saved was resumed by 0.3.0, which ignored its restarts.

**Cause.** `run.json` still had format 2, though a new file changed the result.

**Fix.** `run.json` has format 3 from its first write, which all earlier releases refuse. Folders that 0.4.0 has set up
cannot be changed.

**Test.** `tests/cli/folders/test_identity.py`: `test_earlier_releases_refuse_a_branch_before_its_first_save`.
