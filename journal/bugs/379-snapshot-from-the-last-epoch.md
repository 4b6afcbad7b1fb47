# Bug 379: a snapshot from the last epoch kept its votes

**Found** by a model that looked for a simpler rule for bug 323, and shown on the real programs.

**How it showed.** Hosts 0 and 2 shared a disk, and host 1 had its own. A snapshot was taken while they ran, and put back after all were killed, with no reboot.
Hosts 0 and 2 evicted host 1, and went on from the snapshot's step.

**Cause.** The note named the history file, which does not change within an epoch. No vote was forgotten, but a majority on one disk has no other to tell it the last save.

**Fix.** The note also has the last saved step, and a folder that is behind it is in doubt. That takes one write to memory for each save.

**The last moment.** The launcher notes a save up to 0.4 s after its ranks have heard of it, and a snapshot that lacked only such saves still voted. Noting a save before
its mark would put every folder in doubt that crashes during one, so this part leaves the votes alone. Once all parts of a checkpoint are stored, each machine's first rank
notes its epoch and step in memory, and only after a barrier does any disk mark it. A run that lacks machines takes that note for a mark. If the disks that are there
can give the step, as after any plain crash, it goes on. Otherwise it exits with 3, as when two neighbours are lost. A machine that has lost the note is in doubt as before.

**What was weighed.** Without the barrier, the sharers cannot tell a save that a dying machine never completed from one that it reported and the snapshot lacks.

**What it costs.** On several disks, one more barrier beside each save and in each recovery, and one more collective in every recovery with `--hosts`. `RunOptions` has a `witness` for it.

**Test.** `a_snapshot_from_the_last_epoch_makes_no_majority` in `tests/cli/test_shared_votes.py`. Its second case holds the launchers back.
