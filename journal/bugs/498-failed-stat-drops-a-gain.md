# Bug 498: one failed `stat` dropped a branch's gain and initial values

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** `branch` printed both changes, applied neither, and exited with 0.

**Cause.** `if_there` took an error on `saved-with.toml` for a branch without that file.

**Fix.** It asks [the reading layer](../reading-layer.md), so the command stops with status 3.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_stat_drops_no_change_of_a_branch`.
