# Bug 2654: a later job inherited the old list of machines, or `--racks`

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A job on the first machine alone waited for the other, and one on fewer machines was refused for its racks.

**Cause.** A later job is a `resume`, which keeps every option that it is not given.

**Fix.** It always gives its machines, racks, spares and `--evict-after`, also where its command has none.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_has_only_the_layout_of_its_own_command`.
