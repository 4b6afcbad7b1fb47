# Bug 866: a badly damaged disk counts as foreign

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** One disk of three lost its model, lock and both copies of `run.json`, and its machine file was cut. It could not rejoin.

**Cause.** Beside stored steps, only an intact machine file was a sign of a run.

**Fix.** There, its name is enough, as that of `run.json` already was. A folder that has lost this file too is still refused, with the name to move.

**Test.** `test_a_machine_rejoins_with_only_its_steps_intact` in `tests/cli/folders/test_folders_short_of_a_file.py`.
