# Bug 2740: a script was told to add an option that it lacked

**Found** as a lead by a model that tested 0.10.0 and had not written it.

**How it showed.** A later job whose saved state was lost advised `--accept-lost-steps`, which only `resume` had. After that `resume`, the script could not go on.

**Cause.** The message is the program's.

**Fix.** `python -m spikemux.nest` passes the option on. A script that is still running gives it by itself, since it alone has gone on with the run, and says so.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_without_the_machines_that_hold_the_state_needs_the_users_word` and `a_live_script_computes_lost_checkpoints_again_in_their_folder`.
