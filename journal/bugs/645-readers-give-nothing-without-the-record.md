# Bug 645: readers exit with 0 and give nothing on a disk without the record

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** On such a machine, `spikes` of a live or crashed run wrote no row.

**Cause.** Only a run that had ended in order was checked.

**Fix.** Every run is checked.

**Test.** `test_a_disk_without_the_record_is_refused_while_the_run_lives_and_after_a_crash` in `tests/cli/results/test_readers_of_folders.py`.
