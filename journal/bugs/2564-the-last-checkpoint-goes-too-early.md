# Bug 2564: a script that went on removed its last checkpoint before it had saved another

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** After a short first job, a kill of the second left a `last_saved_step` of 0, and no weights.

**Cause.** The later job cannot use the earlier one's end. Its recovery went back to the checkpoint before, and removed the end at once.

**Fix.** The later job [first saves the last interval's end](../scripts-after-any-fault.md#giving-up-an-earlier-end), while the earlier end stays saved. Only then does it give that up. It saves again, and waits for that, as soon as it has passed the earlier end. In between, `last_saved_step` is at most one interval lower, since no state of the earlier end fits the script's next changes.

**Test.** `tests/python/test_nest_taken_back.py`: `the_earlier_end_stays_saved_until_the_step_before_it_is` and `a_kill_of_the_later_job_costs_less_than_an_interval`.
