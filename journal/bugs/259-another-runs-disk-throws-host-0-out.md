# Bug 259: one machine with another run's folder threw host 0 out

**Found by.** The seeded test of swapped folders, which a model wrote for 0.5.0.

**How it showed.** One host was resumed in a younger run's folder by mistake. It stayed, and host 0 exited with 2.

**Cause.** The choice of the newest `run.json` compared revisions and epochs also between different runs.

**Fix.** The run that most folders hold counts, and of equals the first machine's (bug 326). Only a folder of that run can be newer.

**Test.** `test_a_machine_with_a_younger_runs_folder_is_the_one_that_leaves` in `tests/cli/folders/test_identity.py`.
