# Bug 4: a joining host removed the user's `model/`

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** `resume` or `branch` with `--hosts`, on a folder without a run, removed its whole `model/`. So did
`run`, once a command had left a `lock`.

**Cause.** Only new runs were checked, any lock lifted the check, and installing a copy removed the whole tree.

**Fix.** The check of bug 3 holds for every command, and a lock alone lifts nothing. Installing a copy removes only the
names that a copy has, so a repair keeps the user's notes too.

**Test.** `tests/cli/folders/test_foreign_files.py`: `test_a_command_that_only_waited_makes_no_name_the_runs`, and those of bug
3. `test_a_machine_that_has_lost_some_files_rejoins` guards the other side.
