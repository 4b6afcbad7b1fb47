# Bug 403: `plan` missed uneven targets that were split over small files

**Found by.** A model that tested the fix of bug 348.

**How it showed.** For 32 files of 60,000 rows onto every eighth neuron, on 8 processes, 20 MB were planned and 59 taken.

**Cause.** A file of up to 65,536 rows kept no sample, however many there were.

**Fix.** Every file keeps one. A sample that has all rows is dealt out as it is.

**Test.** `test_the_plan_is_of_the_process_that_has_all_of_an_edge_files_targets`, with its small file.
