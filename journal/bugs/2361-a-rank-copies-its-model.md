# Bug 2361: a job's rank held its model twice

**Fixed in 0.10.0,** and never released. Found by the test below.

**How it showed.** With five parameters for each of a million neurons, a rank under MPI took 196 MB in place of 156.

**Cause.** The mend of [bug 1261](1261-a-zeroed-later-block-of-slices.md) copied the job, with its model, to add a handler to it.

**Fix.** The session's own job takes the handler.

**Test.** `test_a_jobs_rank_holds_the_models_arrays_once` in `tests/cli/planning/test_memory.py`.
