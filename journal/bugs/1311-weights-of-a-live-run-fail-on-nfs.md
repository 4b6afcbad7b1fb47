# Bug 1311: on NFS, `weights` failed on a live run

**Found by** a model that had not written the code, with a mock of NFS.

**How it showed.** An export on another client, such as a login node, outlasted two saves. It exited with status 3 and "Stale file handle" at each try.

**Cause.** The reader relied on open files to outlast their removal. NFS grants that only to the client that removes them.

**Fix.** Unless the run has finished, the reader gives each open part a hard link in a subfolder of its own. That takes the room that an open file takes on a local disk.
A child process removes the subfolder when the reader has ended, also by Ctrl-C or a closed pipe. Only a lost machine or a killed job leaves it behind, and it can then be deleted.

| Other way | Why not |
| --- | --- |
| Start again with the newer checkpoint | A slow export never ends, and rows have been written. |
| Copy the checkpoint first | It needs room for all weights, and a large copy also loses the race. |
| Have the run keep what a reader has locked | A paused reader would change what the run's plan counts on, and each save would ask for more locks. |
| Link, open and unlink, so that this client keeps the file | It leaves nothing behind, but rests on the client's renaming, and no NFS was at hand to try it. |

A reader that may not write into the folder still gets the error.

**Test.** `test_weights_are_read_on_nfs_although_the_run_removes_their_checkpoint` in `tests/cli/test_slow_readers.py`.
