# Bug 1311: on NFS, `weights` failed on a live run

**Found by** a model that had not written the code, with a mock of NFS.

**How it showed.** An export on another client, such as a login node, outlasted two saves. It exited with status 3 and "Stale file handle" at each try.

**Cause.** The reader relied on open files to outlast their removal. NFS grants that only to the client that removes them.

**Fix.** Unless the run has finished, the reader copies the open parts into a file without a name in `$TMPDIR`, and closes them, before it computes or writes a row.
It then depends on the run only for as long as a plain copy takes, and if the run is faster, it starts again with the newer checkpoint, up to 20 times. [1361](1361-a-reader-without-room-for-its-copy.md) is what remains.

| Other way | Why not |
| --- | --- |
| Hard links in the run's folder, which a child process removes | Built first. They took the run's room ([1440](1440-a-reader-stops-a-run-in-its-budget.md)), outlasted a cancelled job ([1443](1443-a-cancelled-reader-leaves-a-checkpoint.md)), and needed the right to write. |
| Only start again, without a copy | A slow export never ends, and rows have been written. |
| Have the run keep what a reader has locked | A paused reader would change what the run's plan counts on, and each save would ask for more locks. |
| Link, open and unlink, so that this client keeps the file | It takes the run's room too, and no NFS was at hand to try it. |

**Test.** `test_weights_are_read_on_nfs_although_the_run_removes_their_checkpoint` in `tests/cli/results/test_slow_readers.py`.
