# Bug 2643: `gather` refuses a spare that joined later

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Its folder held no run, so `gather` and a plain `resume` there exited with status 2.

**Cause.** A `resume` stored the model, `run.json` and the machine's file only when the machine joined.

**Fix.** [A spare finishes its start](../spares-are-members.md) before it waits.

**Test.** `a_spare_that_came_with_a_resume_has_a_whole_folder` in `tests/cli/evictions/test_spares_and_origins.py`.
