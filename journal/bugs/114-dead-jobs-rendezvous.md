# Bug 114: a resume that met a dying rank used the dead job's rendezvous

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs.

**How it showed.** Its ranks were let in, turned each other away for their secrets, and timed out.

**Cause.** As in bug 49, the old rank passed for a member, so no new rank found itself alone and cleared the rendezvous.

**Fix.** The lock names the job, as far as the starter's variables do. MPICH's do not, nor do any tell two commands of one script apart. So ranks that
have met also close the folder, by a lock that every newcomer takes for another command's.

**Test.** `tests/cli/jobs/test_job_starts.py`: `a_resume_waits_for_the_last_rank_of_a_killed_job` and `ranks_of_two_steps_never_meet`.
