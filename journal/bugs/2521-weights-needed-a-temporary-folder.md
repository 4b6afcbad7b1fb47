# Bug 2521: `weights` of a script's finished run needed a temporary folder

**Found** by a test of [slices for scripts](../slices-for-scripts.md). No release has it.

**How it showed.** If `$TMPDIR` could not be written, `spikemux weights` failed for a script's finished run. Release 0.9.0 read the same folder without writing anything.

**Cause.** It took the model of the checkpoint's step from a `StoredModel`, which writes the files that a branch needs.

**Fix.** `read_model_copy()` gives that model from memory.

**Test.** `test_weights_of_a_finished_run_need_no_temporary_folder` in `tests/python/test_nest_slices.py`.
