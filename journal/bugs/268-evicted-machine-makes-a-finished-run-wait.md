# Bug 268: an evicted machine made `status` say `waiting` of a finished run

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** In a shared folder, a hung machine was evicted and the others finished. `status` then said that the run waited for it.

**Cause.** `status` took the newest generation from the live ranks. Once those had ended, the evicted machine's was the newest again.

**Fix.** Any rank that has joined a later generation outdates it, also after its end. The hung machine still holds the folder's lock against
a command with another list, on purpose: it may wake and write.

**Test.** `tests/cli/evictions/test_evicted_machines.py`: `one_that_hangs_does_not_show_in_a_shared_folder_after_the_end`.
