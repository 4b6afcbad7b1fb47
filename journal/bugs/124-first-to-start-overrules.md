# Bug 124: in a shared folder, the first machine to start overruled host 0

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** Host 1 started first with a wrong option, and all the right ones exited with 2.

**Cause.** Later members were compared with the `run.json` of the first.

**Fix.** Until the run has begun, each member brings its own run to the agreement, as on local disks. Host 0 replaces a
copy of another model.

**Test.** `tests/cli/folders/test_identity.py`: `test_the_first_host_counts_in_a_shared_folder_whoever_starts_first`.
