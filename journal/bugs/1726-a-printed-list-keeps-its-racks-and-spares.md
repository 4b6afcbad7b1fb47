# Bug 1726: the shorter list that a failed start printed was refused

**Found by.** A model that tested runs on several machines independently.

**How it showed.** A machine did not come to a `resume`. The printed command for leaving it out kept the `--racks` and `--spares` of the full list, and exited with status 2.

**Cause.** The advice took them from the job, which has no settings until all machines have come.

**Fix.** Until then, it takes this machine's own.

**Test.** `tests/cli/evictions/test_spares.py`: `test_the_list_that_a_failed_start_prints_has_its_own_spares_and_racks`.
