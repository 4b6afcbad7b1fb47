# Bug 2617: on NFS, a finished run read as failed and empty for a minute

**Found** by a model that tested 0.10.0, also on a real NFS server.

**How it showed.** After one `status` during the run, another client saw it as `failed` at step 0, and `spikes` gave nothing with status 0.

**Cause.** The client remembers that `report.json`, `record` and `checkpoints` were missing, until their folder is next opened. Only the commands that write did that.

**Fix.** Every reader begins with `look_anew_at_run`. `status` opens the folder again after it has read the processes' states, since ranks that have ended have left a report.

**Test.** `tests/cli/results/test_readers_on_nfs.py`.
