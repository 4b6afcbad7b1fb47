# Bug 1090: a job's rank held the model twice

**Found** in 0.8.2's tests by a model that had not written the code, by reading the fix of bug 1002. No release had it.

**How it showed.** A million neurons had five parameters that go by position. Each of four ranks under `mpirun` took 170 MB, where 0.8.1 took 130.

**Cause.** The rank copied its whole `Job`, and with it the model's arrays, to give it a witness.

**Fix.** The session's own job gets the witness. Each rank takes 129 MB.

**Test.** `test_a_jobs_rank_holds_the_models_arrays_once` in `tests/cli/planning/test_memory.py`.
