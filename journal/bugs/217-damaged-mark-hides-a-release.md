# Bug 217: a damaged mark hid that 0.4.0 had gone on with a run of 0.3.0

**Found by.** A model that tested the fix of bug 193.

**How it showed.** With one flipped bit in one of two hosts' marks, the wrong record of bug 1 went on.

**Cause.** The mark was the only sign of 0.4.0, and the machines agreed on one machine's list of releases.

**Fix.** Any file of version 3 is a sign, as in [bug 216](216-steps-beyond-the-mark.md). The terms of a start hold the
releases and the last step that any machine knows of, and each machine adds its own folder's once more before it judges.

**Test.** `test_a_wrong_run_is_known_without_its_mark` in `tests/cli/releases/test_earlier_releases.py`, and
`test_what_one_disk_shows_of_a_wrong_release_counts_on_all` in `tests/cli/releases/test_upgraded_clusters.py`.
