# Every copy after a recovery

## The problem

Release 0.10.0 lost steps that it had reported as saved or kept. Each loss was in data that had been given a weaker rule of its own, mostly for speed:

| Data | Its rule | Bugs |
| --- | --- | --- |
| Slices | Scattered around the opposite machine | [2550](bugs/2550-three-neighbours-of-eight-take-both-copies.md) |
| The record | Left unread by recoveries, and counted on a disk that did not yet have it | [2551](bugs/2551-old-damage-outlasts-a-recovery.md), [2694](bugs/2694-two-lost-disks-during-a-refill.md) |
| Kept steps | Linked once, and never looked at again | [2553](bugs/2553-two-mended-losses-cost-a-kept-step.md), [2554](bugs/2554-one-damaged-file-costs-a-kept-step.md), [2555](bugs/2555-a-step-that-was-not-kept-is-listed.md) |

There is now one rule: **whatever `status` lists as saved or kept has all its copies after a recovery, or is named as lacking them.**
`tests/simulation/copies.cpp` checks it on what the disks would hold after a power loss. Before, the simulation saw a missing copy of the record only if a later fault happened to take the other, which one seed in 9,000 did. With the fix taken out, the new check fails in 3 seeds of 1,500.

All figures below are single runs, on three cores of a busy machine and with the folders in memory or the page cache. So trust the bytes more than the times.

## Slices

A row of half the list leaves two files apart only if they are exactly opposite. So scattering needs smaller racks, or a third file.

| Option | Verdict |
| --- | --- |
| A third copy of scattered slices | Half as much again of the room and traffic of every save, to speed up a rare eviction. Judged on paper. |
| **Scatter only where the one rule leaves a choice** | Chosen. With `--racks`, any machine of the opposite rack is safe. The second kind of rack for slices is deleted. |

`bench/shares/faults.py` evicted one of eight machines that had 70 MB of weights each, on links of 10 MB/s. All three runs gave the same digests.

| | Sent, MB | By the busiest | Time lost, s |
| --- | ---: | ---: | ---: |
| 0.10.0 | 245 | 90 | 17.5 |
| Now | 454 | 193 | 39.0 |
| Now, with `--racks a,a,a,a,b,b,b,b` | 242 | 91 | 16.1 |

So where the links set the pace, an eviction without named racks takes 2.2 times as long. The opposite machine sends everything, and each of its two shares then needs two new files. `plan`'s room does not change.

## The record

| Option | Verdict |
| --- | --- |
| Every recovery reads all, as in 0.8.2 | Simplest. But the first disk holds the whole record, which is 360 GB after an hour of the target's network. |
| A third copy on three disks, and a round of reading after each recovery | Two disks stay unsafe until that round ends. So does any run that loses a rack after damage. |
| Read all but the first disk's stripes, whose two other copies lie opposite each other | Built first. One disk gets no stripes, and a lost first disk had 511 MB copied, in 1.27 s. And the simulation found what it leaves: after unread damage on the first disk, two lost disks can cost the run. |
| **Read all but the first disk's stripes, which have three copies elsewhere** | Chosen. Each other disk holds about three times what its machine has recorded, however many machines there are. |

So the first disk's copy only serves the readers, and counts for nothing. If all other disks are in one rack, it does count, and is read. A live move reads none of this, since nothing has failed.

`bench/record/old_record.py`, with eight disks and a record of 510 MB:

| | 0.10.0 | Now |
| --- | ---: | ---: |
| MB on all disks | 1,529 | 2,020 |
| MB on the fullest disk but the first | 164 | 230 |
| A killed rank, s | 0.16 | 0.21 to 0.48 in four tries |
| MB that the busiest machine read for that | 30 | 232 |
| A `resume`, s | 0.34 | 0.27, 0.29 |
| Another disk than the first lost, s | 0.63 | 0.42 |
| MB copied before the run went on, and the most to one disk | 162, 54 | 207, 62 |
| The first disk lost, s | 0.56 | 0.31 |
| MB copied before the run went on | 151 | 19 |

`plan` already allowed the whole record on each disk, so its room does not change.
A record below 16 MB lies and is read as before. By calculation, each of 256 machines reads 4.2 GB at the end of the target's hour.

## Kept steps

A kept step's folder is laid out like a run's, so the survey and the transfers of a recovery work on it unchanged. They get a disk that turns every error into a broken file, since the user may be removing the folder, or may not own it.

| Question | Choice | Rejected |
| --- | --- | --- |
| How does `status` know a step's condition? | Empty notes beside the checkpoints. The first is written before the step's folder. | A name that is changed at the end: `kept` may be on another file system, and a removal under way would be published. Notes in the folder: it may be another user's. |
| When is a step read back? | In each recovery and at the finish. | In the background: damage, a recovery and a lost disk would then cost it. |
| Where do new copies go? | To as few disks as will do. Those that they make needless are removed. | Only adding: the simulation found a part with four files in one rack after a few changes of the list. |

The simulation found two more mistakes of the first version. A damaged file in the step's folder stopped a recovery that was keeping that step anew. And a power loss brought back half of a removed folder, but not its note.

One disk kept five whole checkpoints of 135 MB:

| | 0.10.0 | Now |
| --- | ---: | ---: |
| The kept steps, MB | 673 | 1,346 |
| `plan`'s budget, GB | 1.27 | 2.05 |
| The run, which did little but save, s | 1.6 | 2.5 |
| A `resume`, s | 0.6 | 0.9 |

On several disks the room is as before. With slices on one disk, only the brief checkpoint gains a copy.

## What is left

- A recovery's time grows with the record and with the kept steps. The run has since learned to [simulate meanwhile](simulating-before-the-copies.md).
- Old damage to the first disk's stripes can fail a reader until the hourly round has mended it. It costs no step.
- After an eviction without named racks, the copies first went to any disk, and then moved apart one link at a time. They now do so only on tight disks.
