# Bug 209: a damaged disk of an early run was taken for the user's

**Found by.** A model that tested this release's fixes of saves and folders.

**How it showed.** In a run that 0.3.0 began, a host with a damaged `run.json` and mark refused every `resume`.

**Cause.** The fix of bug 3 knew a run by an intact mark, or by files that 0.3.0 did not write.

**Fix.** Checkpoints, segments and marks count by their names, and beside them so does a damaged `run.json`.

**Test.** `tests/cli/releases/test_upgraded_clusters.py`: `test_a_disk_of_an_early_release_rejoins_with_every_file_damaged`.
