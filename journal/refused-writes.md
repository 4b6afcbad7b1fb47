# Learning from a refused write

[A disk budget](disk-budget.md) has replaced this design in 0.9.0.

## The problem

A network file system tells no quota. A recovery planned by the disk's free room, met the quota, and stopped, and so did each `resume` ([bug 811](bugs/811-moving-slices-ignores-a-quota.md)).

## The design

A process whose write is refused goes on receiving without storing. Then all agree on the disks that have refused, and take a way that needs less room. Ending the epoch would have been simpler, but each attempt would repeat the replay.

| What is refused | What follows |
| --- | --- |
| A file that moves apart from its copy | The new files of that link go. The links that have moved go back, last first, so that no disk holds more than it did before. One more plan counts those disks as full. |
| The second copy of a lone part | It goes to another disk, or for today's processes to those that are as safe from a lost rack. Nothing is removed. If no disk takes it, the run stops. |
| A scratch file of the replay | Its items are sent again, into memory. Each of at most two links may take 168 MB and a fifth of the process's weights. Beyond that, the run stops. |

In both directions, an old file goes only when all processes know that the new ones are checked and synced. So each part is on two disks at every moment of a move.

While files arrive, their disk also holds an unfinished file of an eighth of its share. Otherwise moves that only just fit, or a crash amid them, would leave no room to save. That adds about an eighth to what a move writes.
Nothing remembers a refusal, so each recovery tries again, and sees a raised quota.

## The numbers

A run of one, two or five machines went on with six. One or four of those had a quota that the system did not tell, in ten sizes.

| With | Runs that stopped, of 40 |
| --- | ---: |
| 0.8.0 | 37 |
| Moves that go back, and scratch files in memory | 9 |
| Also copies that go elsewhere | 5 |

Those five were [bug 920](bugs/920-a-link-takes-the-last-room.md).

Taking the moves back was not enough by itself: 8 of 15 runs in a first sweep still stopped. Their saves filled the quota, and the recovery after that had no room for its scratch files.
One version also counted the files that had reached other disks in a refused move, though it then removed them. The sweep showed that, and it is now a test.

## Holding the room to go on

A refusal comes too late if what was saved before it leaves no room for the cheaper way. That was the one cause of bugs [618](bugs/618-a-quota-stops-a-run.md), [810](bugs/810-a-large-quota-stops-a-run.md) and [920](bugs/920-a-link-takes-the-last-room.md).
So before a save of weights gets its names, each process fills that room with an unfinished file. A refusal ends the epoch, which frees it. Nothing that was saved is removed any earlier than before.

| Held | How much | For how long |
| --- | --- | --- |
| With every save of weights | Three brief checkpoints with a copy, and twice the record's growth since the save before | Until the epoch ends, so it is written once |
| With the first of a row of whole checkpoints on one disk | Two more of them | During that save |
| While a recovery copies slices | An eighth of what arrives | Until the replay has ended |

The room of the third whole checkpoint need not be held between saves: each save shows by being written that it was there, and the margin covers what the record takes until the next.
We first meant to keep the outdated checkpoint for that, or to copy each whole one at once. Both would have changed what a folder holds.

Nothing is held on a disk that tells of less than six times the weights as free. There the choice of forms counts the room, and needs all of it. So a quota that is not told can still stop a run on a disk that is nearly full too.
A quota of exactly three whole checkpoints now stores no weights, where it used to store them until the run stopped for good.

## Whole checkpoints on one disk

Bugs 618 and 810 cannot be mended after the refusal. Brief checkpoints need a copy of the newest whole one, and the refusal has just shown that this room is lacking.
None of these ways was built:

| Way | Why not |
| --- | --- |
| Remove the older whole checkpoint, and then copy | Until the copy is complete, one damaged file costs all saved steps. A kill makes that time last until the next `resume`. |
| Remove an outdated checkpoint only before the next save, so that the record meets the quota first | It leaves no room for the brief checkpoint beside the copy, and does nothing for a quota below three checkpoints. |
| Hold the room of the copy all the time | It takes four checkpoints where the manual states three. A run that fits today would stop storing weights. |
| Let the two kept checkpoints build on the two whole ones in turn | It needs no copy and has no weak moment. But it needs the spikes between the two whole ones, which only simulating behind the saved step would give, and a second log. |
| Use only slices on network file systems | It guesses from a list of their types, and changes all such runs. |
