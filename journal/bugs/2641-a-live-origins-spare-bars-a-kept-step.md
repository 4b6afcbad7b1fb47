# Bug 2641: a live origin's spare bars a branch from a kept step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The spare exited with "is in use", and the others after `--timeout`.

**Cause.** Each machine judged the live origin by its own folder, and left on its own verdict.

**Fix.** It only reports that it lacks the step, and [the leader decides](../spares-are-members.md#in-a-branch).

**Test.** `a_live_origins_spare_has_no_say_in_a_kept_step` in `tests/cli/evictions/test_spares_and_origins.py`.
