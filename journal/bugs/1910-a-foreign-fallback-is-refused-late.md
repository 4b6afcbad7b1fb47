# Bug 1910: another run's older checkpoint is refused only after the folder has changed

**Found** by a drawn test, once `--weights-every MS` stored slices. The model that had made that change mended it.

**How it showed.** Files of another run had been copied over a run's folder, among them a checkpoint before its newest. `resume` refused the folder with status 2, but had by then written a mark and `run.json`, and removed the report. No result was wrong.

**Cause.** Only the clean-up read the checkpoint to fall back to, and that comes after the recovery has declared its step saved. With bases, the search for the anchor had happened to read it before.

**Fix.** A recovery reads the headers of that checkpoint before it changes anything, if another epoch wrote it.

**Test.** Seed 3 of `test_files_that_are_laid_over_a_run_are_not_believed`.
