# Bug 132: SIGTERM and process pools left runs in `TMPDIR`, and a pool failed with `--out`

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** A folder stayed for the script, or for each worker. With `--out`, all workers took `run-1`.

**Cause.** Only `atexit` removed the folder, and each forked worker had a copy of the counter.

**Fix.** The folder is also removed at the end of a `multiprocessing` worker, and after a signal has ended Python
(see bug 202). Kept runs are counted in shared memory.

**Test.** `tests/python/test_nest_scripts.py`: `test_sigterm_leaves_no_runs` and
`test_a_pools_workers_leave_only_the_runs_that_are_to_be_kept`.
