# Bug 495: read errors that pass cost all saved steps

**Found** by a model that had not written the code, testing the operator's tools, and by another in a review.

**How it showed.** For 0.3 s, a run's only disk answered reads with EIO. The run renamed its 22 intact segments to `*.damaged`, and went from step 320,160 back to 0. In a `resume`, one failed read gave up a checkpoint.

**Cause.** A failed read counted as damage, a failed listing as an empty folder, and ESTALE as a missing file.

**Fix.** A recovery still passes over a file that it cannot read, but [notes the failure](../failed-reads-of-checkpoints.md). If it would then go back, it stops with status 3, unless the command has `--accept-lost-steps`. Only a segment whose bytes were seen to be wrong is renamed, and an intact `*.damaged` gets its name back. The price: on one disk, a lasting bad sector in the newest checkpoint now needs the user's word.

**Tests.** `EachFailedRead` fails each open, read and listing of five kinds of run in turn, once and for a spell. `FailedReads` has a live run, a lasting error and the renamed files. `test_a_stale_file_handle_is_no_lost_file` has ESTALE.
