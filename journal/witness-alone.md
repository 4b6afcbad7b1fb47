# The witness alone decides

## The problem

Once [the witness](witness.md) existed, every guard of saved steps was there twice. The older ones inferred history from secrets, inodes and notes in `/dev/shm`. They could only refuse,
so each wrong guess needed a person: a lost rack (925), an emptied `/dev/shm` (1312), a pause in a start (1254), a backup that had been tried (1056, 1135, 1255, 1293, 1294).

## What went, and what does its job

| Deleted | It guarded against | Now |
| --- | --- | --- |
| New secrets, meetings, the fence | Replaced machines that go on beside an empty disk | The witness knows a later step. Without one, a missing disk needs the user's word. |
| Vouching, and the notes in `/dev/shm` | A waiting machine that had been replaced | Its recovery has an old claim. |
| Inodes of marks and folders | Copies that pass for their original | A copy that has the saved step is as good as the original. |
| A machine's memory of saves | An eviction behind a step that a missing disk reported | The witness names it before any disk does. |
| Votes and their inheritance | Two generations that both run | Only one claim wins. |
| Dating of commands | A frozen command whose options replace later ones | Nothing. The user gave that command, and it cannot take a step back. |
| The judging of tried backups | A trial's options and epoch | A trial is a branch. A backup that is resumed is the run. |
| The intake of subfolders, in five commands | | `spikemux gather` |

Two facts had to be stored, both as `begun` in `machine-N.json`. A launcher that has missed an orderly end must not give its options to the next command. And a new disk that got `run.json`, but no mark yet,
names no witness, and must not pass for a run that has saved nothing.

Options used to be ranked by the newest epoch of any file. A recovery that the witness refuses leaves its probe, so a replaced machine's old options would have won through it. They are now ranked by marks.

## Who may go on

The witness makes any choice safe, so what is left is policy.

| Rule | Verdict |
| --- | --- |
| A majority, as before | A lost rack needs a person. |
| Anyone who holds all state | In a shared folder that is every machine. One that has lost its network but not its mount would race all others, and might win. |
| A half that is a rack | The launchers would need the layout of copies, which depends on the checkpoint and on earlier evictions. |
| **Half, and let the ranks find out** | Taken. With two copies, fewer than half of the disks never hold everything, unless evictions have made the racks uneven. That case still needs a person. |

An exact half may lack some state, or the memory. At first that ended the run after `--evict-after`, where 0.8.2 had waited for the cut to heal. So its launchers now go back to the full generation, and try that half no more.
The loser of the swap does the same, and is dismissed when it meets the winner. A half counts as having run only once it has won, or the loser would dismiss the winner.

A launcher without memory can help two majorities in turn, so a shared folder needs a record too if it evicts. It takes the usual candidates first, and the run's folder last, since a record in there changes its address when the folder moves.

The simulation of the launchers found two mistakes in this. A leader that left itself out asked whether the rest shared *its* disk, and so let one disk go on alone; each member now says who shares its own.
And a launcher whose ranks failed just after it had followed another into the full generation exited, in place of going on there.

## What a run without a witness gives up

It cannot evict. Every start or recovery that lacks a disk needs `--accept-missing-disks`, and is only as right as that word. If all its disks are old and of one time, it goes on from there.
0.8.2 caught some of the last case by inodes and `/dev/shm`, and none of it after a reboot from images.

## Figures

The change took 2,165 lines out of `launch` and `checkpoint`, which had 40,526, and 400 more out of `base` and the public headers. That is still above the 37,155 of 0.8.2:
the witness, its stores and the other work of this release had added 3,400. A save costs [what it did](witness.md#what-it-costs); without a witness it has one barrier less.

After the deletion, 10,000 histories of the fault simulation (`--first 2000000000`) lost no reported step and never had two sides that both saved. They met 49,833 faults and 11,783 refusals.
Of 600 successions of the launchers, the witness refused 137, and all 137 lose steps when they are played without it.
