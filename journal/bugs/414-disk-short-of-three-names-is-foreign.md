# Bug 414: a folder without `run.json`, `lock` and `model/` was refused as foreign

**Found by.** A model that worked on bug 334, in a drawn test of damaged disks.

**How it showed.** That machine's `resume` exited with 2 and said that `generation-1.json` was in the way, although the others could supply all that it lacked. Nothing was lost.

**Cause.** Without `run.json`, `has_held_a_run` wanted two of three signs: stored files, the lock and the model's copy. Stored files alone may be those of a library's host.

**Fix.** Beside stored files, an intact `run.json.spare`, `machine-N.json` or `generation-N.json` counts too. A library's host writes none of them, and a user's file of such a name does not pass their checks.

**Test.** `test_a_machine_rejoins_although_it_lost_run_json_the_lock_and_the_model` in `tests/cli/folders/test_folders_short_of_a_file.py`.
