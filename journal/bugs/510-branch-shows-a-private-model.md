# Bug 510: `branch` showed a private model to all users

**Found** in 0.7.1 by a model that had not written the code, in its test of the library and of security.

**How it showed.** While a branch of a kept run was set up, any user could read its model in `$TMPDIR`.

**Cause.** The scratch folder had the default mode.

**Fix.** `mkdtemp` makes it, with mode 700, also for an earlier release's run.

**Test.** `tests/cli/folders/test_private_files.py`: `a_branch_shows_its_origins_model_to_no_other_user`.
