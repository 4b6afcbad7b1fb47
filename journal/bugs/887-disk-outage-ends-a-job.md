# Bug 887: a short outage of the shared disk ended a job for good

**Found** in 0.8.0 by a model that had not written the code, and tested the library and jobs.

**How it showed.** The file server gave errors for 12 s. The job had saved new steps, but was not requeued, and its log said "going on from step 0".

**Cause.** `job.sh` asked the folder for the saved step only after an attempt had failed, and took no answer for step 0.

**Fix.** The ranks state the fact `saved` at their first new save. The log shows a step that cannot be read as `?`.

**Test.** `a_job_that_has_saved_is_requeued_although_its_folder_is_out_of_reach` in `tests/cli/jobs/test_job_script.py`.
