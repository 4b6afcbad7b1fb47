# Bug 17: a live run saved into the next folder of its name

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** After `mv run run.old` and a new `run --out run`, the first run's next save destroyed the second.

**Cause.** Files are reached by path, while the lock stays with the moved file.

**Fix.** The folder and its lock are kept open, and compared with what their names lead to before each change: by a
`Disk` that the ranks save through, and before the report, the history and a restarted rank's status file. A new file is
checked again, and taken back, since a mark counts by its name. The run then exits with 3. That costs two `stat` calls
for each change of a name, and ends a run whose `lock` is removed, which no longer keeps others out. Paths through the
open folder would let a moved run go on, but every message would name them.

**Test.** `tests/cli/folders/test_copied_folders.py`: `test_a_live_run_never_writes_into_the_next_folder_of_its_name`.
