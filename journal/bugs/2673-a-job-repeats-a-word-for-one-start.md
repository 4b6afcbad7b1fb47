# Bug 2673: a job repeated `--accept-lost-steps` at every restart

**Found** by a model that tested the operator's tools of 0.10.0.

**How it showed.** A job with that flag saved up to step 36,000. After a crash, it met read errors that passed, and went back to step 0.

**Cause.** `spikemux-job` gave its options to every attempt, and Slurm gives them to every requeued job.

**Fix.** The three flags of consent hold until an attempt simulates, and only in a job that has never been requeued. A job that is requeued before it simulates is refused again, which is the safe side.

**Tests.** `a_word_for_one_start_holds_only_until_the_job_simulates` and `a_requeued_job_does_not_repeat_that_word` in `tests/cli/jobs/test_job_faults.py`.
