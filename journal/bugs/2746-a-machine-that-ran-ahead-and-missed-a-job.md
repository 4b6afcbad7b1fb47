# Bug 2746: a machine that ran ahead and missed a job barred the script

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** Job 1 was killed at 1,900 ms, with 1,000 ms saved. Two of its three machines went on, and were ended at 1,300 ms. With all three again, the run was said to have gone on in two ways.

**Cause.** The old first machine's log had more calls than the newest, and only what follows a log's last call was taken back. That machine also kept its spare of the log, which outweighed the shorter copy that it got.

**Fix.** The rule of [bug 2742](2742-a-first-machine-that-missed-a-short-job.md). A machine that gets a new copy also removes a spare that has other entries.

**Test.** `tests/python/test_nest_missed_jobs.py`: `a_machine_has_run_ahead_and_missed_a_job`.
