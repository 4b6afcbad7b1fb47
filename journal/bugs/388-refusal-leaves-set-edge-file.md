# Bug 388: a refused machine kept the copy of an edge file that `--set` gave

**Found by.** A model that tested folders and saves.

**How it showed.** The corrected command was refused, since `model/` was in the way.

**Cause.** `edges_N_set.csv` was missing among the names of a model's copy.

**Fix.** It is among them now.

**Test.** `test_a_refused_machine_keeps_no_copy_of_an_edge_file_that_was_set` in `tests/cli/folders/test_foreign_files.py`.
