# Simulating before the copies are back

## The problem

A machine that is lost with its disk should cost at most 120 s. At the target's load, 0.10.0 took [114 to 192 s](faults-on-real-machines.md#three-runs-of-each).
0.11.0 put all copies [on the opposite machine](every-copy-after-a-recovery.md) again, and was slower still. Let S be a machine's weights. On limited links, it lost 5.7 times what a link takes for S, which would be 340 s at the target.

## The limit

If any half of the list may be lost and each file is stored twice, then opposite machines hold the same files. So the machine opposite a lost one has the only file of both their weights, and **2 S must leave it** before a further disk may go. That takes 100 to 130 s at 100 MB/s.
But the replay needs only the lost neurons' weights, which are S at most.

| Design | What the run waits for on the busiest link | Verdict |
| --- | ---: | --- |
| 0.11.0: fetch the shards, copy to any disk, then move the copies apart link by link | 2.9 S, and then most of that again on other links | |
| Each byte leaves once, and the adopters fetch from the new copies | 2 S | By calculation 150 s with the build and the unsaved steps. It cannot reach 120. |
| A third file of each slice, on both sides of the opposite place | 1 S to 1.5 S | Half as much again of the room and traffic of every save. Judged on paper. |
| An erasure code over four machines | 1 S to 1.3 S | Twice the traffic of every save, and a new format. Judged on paper. |
| **Simulate once the replay has ended, and save nothing until the copies are back** | 0.86 S to 1 S | Chosen. |

[Bug 614](bugs/614-a-lost-disk-costs-minutes.md) had rejected the last one, for two reasons. Neither holds:

- *At most 30 s may be unsaved, so the run would soon wait again.* That bound need not apply here. A second fault takes the run back to the same step whether it has simulated meanwhile or waited.
- *A run that simulates again outlasts another lost disk.* It is the end of the recovery that promises that. The log's `going on from step`, the state `running` and `on_start` still come only then.

The simulation writes nothing while it is ahead, and holds its recorded spikes in memory. So the disks go through the same states in the same order as before, and the fault simulation's checks did not change.

## What was changed

| Change | Why |
| --- | --- |
| The run goes ahead if the checks and copies outlast the replay by 2 s | The table above. |
| Each lone file goes straight to one of its last two places, which passes it on | It goes over the network twice, where it went up to three times. All links move at once. A tight disk still takes the old way. |
| One fetch for all links stays up to three links ahead of the replay | A spare gets all items of every link. Only its first link came beside the replay. The others came between the stages, and behind the copies. A tight disk holds only two links, as before: three broke the test of a quota that just fits. |
| Up to eight suppliers stream straight to the owners, with 3 MB under way | Rounds of 16 MB took the routes of a collective. With one sender and one receiver, each byte then crossed two links in turn. |
| Copies go at 85% of the speed that a probe of 0.5 s has found | At full speed, each spike frame and each round of the replay waits behind 4 MB. |
| The record's stripes are read in a task, and kept steps are mended in one | Both grow with a run's age. Damage in a stripe costs one more recovery, which reads them first. |
| With `--spares`, the cycle of slices is planned for one machine's replay | It was planned for seven adopters, and so up to four times too long on roomy disks. Found by reading. |

The first pacing shrank the chunks until 8 ms of them were under way. It was dropped before it ran on real machines: a round trip beside busy workers takes 10 ms or more there, so it would have fallen to about 10 MB/s.

## What was measured

`bench/shares/faults.py` ran learning areas on five cores of a busy machine, with one thread for each launcher. A link carried S in 14 s. Each cell is one run, or two. All runs of a size gave the same digests.

| Seconds lost; until the recovery had ended | 0.11.0 | Ahead, and straight to the last places | And streamed |
| --- | --- | --- | --- |
| 8 machines, S = 140 MB, evicted | 80; 78 | 27, 30; 58, 63 | |
| The same with a spare | Over 40 | 29; 59 | |
| 16 machines, S = 56 MB, evicted | 81; 80 | 27; 57 | 25; 55 |
| The same with a spare | | 38; 68 | 25; 52 |

| MB sent in all; by the busiest | 0.11.0 | Now |
| --- | --- | --- |
| 8 machines, evicted | 939; 404 | 792; 412 |
| 16 machines, evicted | 407 | 347 |

The new runs' bytes include the spikes of the 2 to 4 s of model time that they simulated ahead. Of the 25 s, 4 went into the restart and the build, 14 into the fetch, and the rest into the last stages, the wait of 2 s and the unsaved steps.
So going ahead gains about 30 s of the 55, and the shorter way of the copies the rest. The pace of the copies and the limit of 3 MB came after these runs.

One run of eight machines had the target's ratios and default saving: a link carried S in 60 s, and a disk had 4 S. An eviction after about four minutes cost **73 s**, and the recovery ended after 149 s.
It sent only 469 MB, so its chain was probably not yet full, and an older run would take longer. It had no undisturbed twin. Soon after the recovery, one interval took 23 s, which is not in those figures and was not traced.

[Real machines](halving-the-full-size-run.md#a-lost-machine) later lost 127 to 154 s. The gain for a long record or for kept steps was not timed.

## What stands in the way now

- **The fetch.** S through one link takes 50 to 65 s. A replay of R seconds beside a fetch of F ends after R + F²/4R, since its work grows with each slice that has come. That is 75 s for the planned R of 61 s. With the build and up to 30 s unsaved, little is to spare.
- **The recovery ends late.** The opposite machine sends 2.9 S at 85% of its link, which is about 200 s at the target, and the run saves nothing meanwhile. If the adopters fetched from the new copies, it would send 2 S, but the replay would get its last link a sixth later.
- A script's run [still waits](bugs/2900-a-scripts-run-waits-for-its-copies.md), and the run's own measure of its links is [too slow](bugs/2901-the-run-underrates-its-links.md).
- A stop beside another program's download [still takes twice as long](bugs/2702-a-foreign-queue-stops-the-saving.md) as in 0.10.0. Its window begins at 16 KiB and doubles with each round trip, of 1 s there. That is what [keeps a narrow link from being flooded](bugs/2693-own-copies-fill-the-queue.md), so it was left.
