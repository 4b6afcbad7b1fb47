# Bug 419: a cluster's run in a subfolder made the outer one fail at its end

**Found by.** A model that tested the fix of bug 398, which caused it. No release had it.

**How it showed.** The outer run said that it had gone on without this machine, wrote no report and exited with 3.

**Cause.** The fence compared its epoch with the newest in any subfolder, and a cluster's epochs are times.

**Fix.** It looks only at the folder itself, where those that go on write.

**Test.** `tests/cli/folders/test_nested_clusters.py`.
