# Bug 2741: a later job without the machines that hold the state began at step 0

**Found** by the model that mended bug 2564, in a test of lost checkpoints.

**How it showed.** A script had ended between two calls on four machines. Its later job had only the first, and computed all steps again without a word.

**Cause.** The recovery refused a loss only if the last saved step was wanted, and a script takes that one back.

**Fix.** If no checkpoint before it can be loaded either, the recovery names the missing machines, as `resume` does.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_without_the_machines_that_hold_the_state_needs_the_users_word`.
