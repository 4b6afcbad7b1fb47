# Bug 2041: a killed script's worker keeps it from going on

**Found** before any release, by a model that tested the feature and read the code for ways to break it.

**How it showed.** A script with a `ProcessPoolExecutor` got SIGTERM, and its worker lived on. The next start was refused with the advice to `resume`, after which a script can never go on.

**Cause.** The forked worker had inherited the lock on `--out`, which says that another script lives.

**Fix.** A forked child closes that descriptor.

**Test.** `test_a_worker_that_outlives_its_script_does_not_keep_that_from_going_on` in `tests/python/test_nest_going_on.py`.
