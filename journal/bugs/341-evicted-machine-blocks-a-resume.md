# Bug 341: an evicted machine that served a copy of the run threw host 0 out at a resume

**Found** by a model that tested the fix of bug 273.

**How it showed.** Host 0 exited with 3, saying that another machine had taken its place.

**Cause.** Only the agreement process disbelieved evicted machines, and not the start.

**Fix.** Both take them from the history file.

**Test.** `test_one_that_serves_a_copy_of_the_run_displaces_nobody_at_a_resume` in `tests/cli/evictions/test_evicted_machines.py`.
