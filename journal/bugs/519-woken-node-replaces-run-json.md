# Bug 519: a node that woke after it was left out replaced `run.json`

**Found** in 0.7.1 by a model that had not written the code, and tested batch jobs.

**How it showed.** A node stalled while its rank copied the model. The file server dropped its locks, and `job.sh` finished the run without it. The node woke, and wrote the `run.json` of a run that had not begun. No `resume` worked after that.

**Cause.** A process trusted a lock that it had taken before its sleep. Only launchers looked whether the run had gone on, and only in two places.

**Fix.** Whoever enters a folder makes a file `status/place-N-ID`. It removes those of its predecessors, or all others and their drafts if it finds nobody there (`launch/folder/guards/tenure`).
The check that precedes each change of a name now also demands that file. A start makes its changes through the same guarded disk as the ranks. So a sleeper either fails the check, or has lost the draft that it was about to rename.

| Other way | Why not |
| --- | --- |
| Ask the kernel whether the lock is still held | A client of a network file system may answer from its own table. |
| Replace the file `lock` at each entry | The members that wait on the old file would get errors from the server. |
| Look at `run.json` again after the copy | That mends one of a dozen places at which a start can stall. |

**Cost.** One `stat` for each change of a name, and one empty file for each member.

**What it cannot do.** A removal that has passed the check, and then waits for the server, still happens. A start therefore removes only names that it has seen. No real file server was tested: the tests drop the locks from outside.

**Test.** `tests/cli/folders/test_lost_locks.py` stalls a first start and a `resume` at each of their syncs in turn.
