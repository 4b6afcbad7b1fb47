# Bug 360: with a write-protected or linked `model/`, a shallow copy removed the original's checkpoints

**Found by.** A model that tested folders and saves.

**How it showed.** `cp -a` of a run with a linked `checkpoints/` was not refused, and extending the copy removed the original's checkpoints.

**Cause.** The run's path, by which a copy knows its original, was noted in `model/`, and not at all if that took no files.

**Fix.** It is noted in `DIR/run-ID.claim`, and DIR always takes files. The claim in the linked folder would not do: machines whose folders have
different paths may share that, and would take each other for copies. The open case of bug 334 remains.

**Test.** `test_a_copy_is_refused_although_the_model_folder_takes_no_files` in `tests/cli/folders/test_linked_folders.py`.
