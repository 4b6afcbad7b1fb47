# Bug 379: a snapshot from the last epoch kept its votes

**Found** by a model that looked for a simpler rule for bug 323, and shown on the real programs. **Open for the saves of the last moment before a crash.**

**How it showed.** Hosts 0 and 2 shared a disk, and host 1 had its own. A snapshot was taken while they ran, and put back after all were killed, with no reboot.
Hosts 0 and 2 evicted host 1, and went on from the snapshot's step.

**Cause.** The note named the history file, which does not change within an epoch. No vote was forgotten, but a majority on one disk has no other to tell it the last save.

**Fix.** The note also has the last saved step, and a folder that is behind it is in doubt. That takes one write to memory for each save.

**What is open.** The launcher notes a save up to 0.4 s after its ranks have heard of it. A snapshot that lacks only saves that were not yet noted still votes.
Noting a save before its mark would put every folder in doubt that crashes during one. Doubting each partly shared folder after a crash needs the ranks' knowledge of
who shares it in the history, which the library does not give out.

**Test.** `a_snapshot_from_the_last_epoch_makes_no_majority` in `tests/cli/test_shared_votes.py`. Its expected failure holds the launchers back.
