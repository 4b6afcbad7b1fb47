# Bug 414: a folder without `run.json`, `lock` and `model/` is refused as foreign (open)

**Found by.** A model that worked on bug 334, in a drawn test of damaged disks.

**How it shows.** That machine's `resume` exits with 2 and says that `generation-1.json` is in the way, although the others could supply all that it lacks. Nothing is lost.

**Cause.** Without `run.json`, `has_held_a_run` wants two of three signs: stored files, the lock and the model's copy. Stored files alone may be those of a library's host.

**Why it is open.** No fix was tried. An intact `generation-N.json` could count as a sign, but each new sign risks overwriting a user's files.

**Test.** `test_a_machine_rejoins_although_it_lost_run_json_the_lock_and_the_model` in `tests/cli/test_folders_short_of_a_file.py`, expected to fail.
