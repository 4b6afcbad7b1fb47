# Bug 142: at the start of a job, `status` named the healthy ranks and not the late one

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** Over TCP, with rank 2 late, `waiting_for` was `[0, 1]`.

**Cause.** Nothing refreshed a rank's status file in the rendezvous, and 2 s of silence count as a pause.

**Fix.** The `Deputy` of bug 109 refreshes it. Rank 0 lists the notes and names all missing ranks; the others look only for rank 0's, so nothing grows
with the square.

**Test.** `tests/cli/jobs/test_job_starts.py`: `status_names_the_rank_that_is_late_for_the_rendezvous`.
