# Bug 323: a folder that was once shared was taken for shared ever after

**Found** by a model that tested the fix of bug 151.

**How it showed.** All hosts shared a folder, and one then moved to a disk of its own. After a reboot, a snapshot of the folder from before the move voted in full,
and its hosts went on from the old step without the one that knew more.

**Cause.** A rebooted machine voted in full if the folder's files said that all machines shared it. That asked the disk in doubt for its own reference.

**What failed.** Reading the other machines' files more closely: by their list, then by their epoch. Each try left a snapshot that passed, and cost an honest
folder its votes (bug 358).

**Fix.** No file tells who shares a folder any more. One rule is left:

> A machine without its note is in doubt. One in doubt has no vote while another member holds the lock of its folder.

**Why it is safe.** Take one disk that is old. A machine on it whose note names its file has forgotten no vote under that list, and one whose note names another has none.
That says nothing of other lists, so a machine that has since started in the folder with another has no vote either, by [a second note](395-snapshot-from-before-another-list-votes.md).
The rest are in doubt. If two members of a generation use that disk, each sees the other's lock before it enters, or [links to it](404-linked-sharers-outvote-the-only-holder.md), so no machine in doubt votes from there.
Otherwise at most one does, and [the margin of bug 151](151-restored-folder-votes-again.md) allows for one. A generation that leaves none of the last one out needs
no majority, and has [a rule of its own](378-whole-generation-on-one-disk.md).

**What it costs.** If hosts share a folder and half of them or more have rebooted, they no longer go on without a missing one. They exit with 3 and say why. A shorter
list goes on from the last saved step, since the folder has everything. In return, a rebooted host counts if the folder's other user is the missing one.

**Why no rule gives both.** A, B and C share a folder, and stop. In one history B dies for good, and A and C reboot and are resumed. In the other, B moves to
its own disk, and all save further steps. Then A and C reboot with a snapshot from the stop, and are resumed while B is late. A and C have the same disks, memories
and messages in both. Going on in the first means going on in the second, which takes saved steps back.

**What was weighed.** A note on each host's own disk would outlive a reboot, but it may be the same disk as the folder's, and many nodes have none.
Refusing a move would end the recovery of a host whose mount is gone.

**Tests.** `tests/cli/test_shared_votes.py`, and the two of a folder `that_was_once_shared` in `test_changed_lists.py`.
