# Bug 79: a written model's new weights missed the last spikes

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The printed commands gave a spike that the script and NEST did not.

**Cause.** Only the runner carried changes back to the last slice.

**Fix.** Both take that from `stages.py`. The file before such a change ends where the slice begins.

**Test.** `tests/python/test_nest_scripts.py`: `test_a_written_change_reaches_the_last_spikes`.
