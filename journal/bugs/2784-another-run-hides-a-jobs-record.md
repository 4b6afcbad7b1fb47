# Bug 2784: another run of its path hides a job's record

**Found** by a model that tested the changes for 0.11.0 and had not written them. No release had it.

**How it showed.** A `run --resume` job with saved steps began at step 0 on empty disks, after a plain `run` of that model and path that had saved nothing.

**Cause.** The start followed the other run's pointer, and then did not look under its command's own key.

**Fix.** It looks at both, and [the record that has saved further counts](../witness-pointers.md).

**Test.** `a_later_run_of_that_path_does_not_hide_a_jobs_record` in `tests/cli/witness/test_pointers.py`.
