# Bug 1000: a lost folder `model` stopped a recovery

**Found** in 0.8.1 by a model that had not written the code.

**How it showed.** One of several disks lost `model/` in a live run, and that machine's rank was killed. All exited with 3. So they did if `run.json` or a file of the model could not be opened. Nothing was lost.

**Cause.** A new rank syncs those files before it joins the others, and so before the check that mends them.

**Fix.** If that fails and the run has other disks, the rank checks the model at once, and its machine rejoins to fetch it. A `run.json` that is too broken to be opened is written anew, from its spare if need be. One that opens but cannot be synced still ends the run with status 3, and nothing is lost: a failed sync counts as a fault of the disk, not of the file.
Skipping such files would have been shorter, but after a passing error a saved step could then rest on a file that was never synced.

**Test.** `test_a_restarted_rank_does_not_end_the_run_for_what_another_disk_has` in `tests/cli/disks/test_damaged_edges.py`.
