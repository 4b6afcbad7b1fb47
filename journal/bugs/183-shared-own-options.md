# Bug 183: in a shared folder, one machine's own options became everyone's

**Found by.** A model that tested the running cluster of 0.4.0 suspected it, and the test below showed it.

**How it showed.** After a run with other `--workers` on each machine, a `resume` used one machine's on all. The
timeouts fared likewise.

**Cause.** They stood only in `run.json`, which the last machine wrote.

**Fix.** `machine-N.json` has them too, and wins.

**Test.** `tests/cli/folders/test_machine_files.py`: `test_each_machine_of_a_shared_folder_keeps_its_own_options`.
