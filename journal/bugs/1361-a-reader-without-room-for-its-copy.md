# Bug 1361: without room for its copy, `weights` depends on a live run's files

**Found by** the model that wrote the fix of [1440](1440-a-reader-stops-a-run-in-its-budget.md), with a mock of NFS.

**How it shows.** `$TMPDIR` lacks twice the checkpoint's size, so the command says so and reads in place, as 0.8.2 did. On NFS it fails once the run removes those files, as it also does if the run is faster than the copying 20 times in a row.
Elsewhere the removed files keep their room until it ends. A budget does not count that room, but a full disk or quota does.

**No fix yet.** A refusal would bar the weights of the largest live runs, also where the disk has room to spare.

A copy in memory was weighed, and would pass the test. But the reader may share a job's memory limit with the run, which it could then get killed. Some place must hold the checkpoint while the reader is slow, and only the user can name one.

**Test.** The second case of `test_weights_are_read_on_nfs_although_the_run_removes_their_checkpoint` in `tests/cli/results/test_slow_readers.py` is expected to fail.
