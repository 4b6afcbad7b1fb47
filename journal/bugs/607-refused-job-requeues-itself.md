# Bug 607: a second, refused job requeued itself, and never gave up

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** `sbatch` was given again while the first job ran. The second held its nodes and computed nothing.

**Cause.** The script took the folder's saved step for its own job's progress.

**Fix.** The ranks state the step at which they begin to simulate, and only a later save counts. The first fix had them state each save, but a rank can be killed between a save and its word, which CI showed under load. See [the design](../facts-of-an-attempt.md).

**Test.** `tests/cli/jobs/test_job_faults.py`: `a_second_job_does_not_count_the_first_ones_saves`. `tests/cli/jobs/test_job_script.py`: `a_save_counts_although_its_rank_could_not_tell_of_it`.
