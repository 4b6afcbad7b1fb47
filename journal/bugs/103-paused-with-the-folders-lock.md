# Bug 103: a rank that was paused with the folder's lock held all others for 5 minutes

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** A rank was paused while it copied the model. The others gave no word, and heeded neither `--timeout` nor SIGTERM.

**Cause.** The wait for the lock could not tell a paused holder from one that copies large files, so it had one long, fixed limit.

**Fix.** The holder moves a second lock on ten times a second, at a place that names it. Locks are not cached as files are, and need no common clock.
Those who wait name a holder that stands still and give up after `--timeout`; a busy one gets `--progress-timeout`. The `Deputy` of bug 109 heeds
signals meanwhile.

**Test.** `tests/cli/jobs/test_job_starts.py`: `the_rank_that_fills_the_folder_is_waited_for_unless_it_is_paused`.
