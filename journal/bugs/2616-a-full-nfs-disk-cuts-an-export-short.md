# Bug 2616: a full NFS disk cut an export short, with status 0

**Found** by a model that tested 0.10.0, also on a real NFS server.

**How it showed.** `spikemux spikes run > file` left 4,780 of 13,954 lines, without a word.

**Cause.** NFS tells of a full disk when a file is closed, and nobody closed standard output.

**Fix.** `is_stored` closes a copy of the descriptor, which makes NFS send its writes. Every export and every printed answer ends with it. A command that prints no result leaves its output alone, since that may be a job's log.

**Test.** `tests/cli/results/test_readers_on_nfs.py`.
