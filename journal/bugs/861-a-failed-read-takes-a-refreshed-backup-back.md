# Bug 861: a failed read takes a refreshed backup back

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** A backup was tried, refreshed from the run and restored. One read of its newest checkpoint failed, and `resume` went on from the one before, with status 0.

**Cause.** The guards against a loss compared with the mark of the latest epoch, which was that of the trial. Since bug 643, readers take the furthest mark.

**Fix.** The guards against failed reads and machines that have left, and the notice of a loss, also go by the furthest intact mark of any disk. The clean-up still goes by epochs. It costs one more look at the marks, and one reduction, in each recovery.

**Test.** `tests/cli/witness/test_refreshed_backups.py`.
