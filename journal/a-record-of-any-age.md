# A record of any age

This describes 0.10.0. Leaving the copies unread [cost saved steps](bugs/2551-old-damage-outlasts-a-recovery.md), so recoveries now [read all but the first disk](every-copy-after-a-recovery.md).

## The problem

An hour of the target's network records 360 GB in 43,000 files. In 0.8.2, measurements up to 1e9 spikes showed that:

- every recovery and `resume` read and synced all segments, on one thread of each keeper, while all waited;
- a second fault before the next save decoded every spike, because the mark did not say *which* checkpoint its proven steps fit;
- a new keeper was sent the whole record, decoded and encoded again on one core, before anyone simulated;
- every collection and every mark listed the folder, up to five times;
- a reader opened every segment before the first, and parsed and sorted all names for each, which is quadratic.

## Readers

The cover is now computed once for each listing. The caller walks the block headers, and all cores read, check, decode and filter a batch of blocks.
Batches begin with one block and double, so a short read starts no thread and reads at most twice what it needs. An error waits in its place in the batch, so all before it is still given.

The check that a folder holds only one run now opens at most 128 segments. It only makes the refusal come early, since each segment that is read is checked anyway.

| Option | Why not |
| --- | --- |
| A segment for each thread | Decoded, one takes 32 MB, and a short read would have no parallelism. |
| An index by neuron | It needs a second order of the record, and the hour's is 360 GB. It is the next step if users read single neurons often. |

A mistake: the fault simulation's bursts were large enough to start those threads on its simulated disk, and one seed in 3,000 crashed. Its reader now asks for one thread.

## What a recovery reads

The index is the folder's listing and the mark. The mark's new field says since when each listed segment has been written or read, and how far the current round of reading has come.
A recovery reads what the mark does not list, what is newer than the mark, what has failed a read, and the newest 16 MB. The last rule keeps a small run exactly as safe as before.
Unread segments of one epoch in a row are one entry in the survey, so what the processes exchange does not grow with the files.

- **The period is seven days, by the calendar.** A resume copies the times, so it does not reset them. With one day, nearly every job that had waited in a queue would read everything.
  A recovery accepts three quarters of the period, so that the run is not overdue at once. If a live run does fall behind by the whole period, it goes back, and the recovery reads the rest.
- **A round begins every hour,** at 16 MB/s. It drops each file from the page cache first, or it would keep a small record in memory and never see the disk.
- **After one damaged file, the finder reads all its others** before it ends the epoch. Otherwise nine damaged files would cost nine recoveries, and the run would give up.
- **The second fault.** The mark now has the epoch of the checkpoint for which its lists were proven. Copies of an interrupted recovery are compared with the proven steps that they cover, and no others.
- **Tidying** waits one more collection for every 64 files, and a mark then removes only its known predecessor. So a save lists nothing, and the average collection lists about 64 names.

A first version also distrusted a mark that had been copied, by its inode. The project has since stopped guessing from inodes. So a file that a copy has cut short is found by the next round, or at the end.

## Where the copies lie

The first 16 MB, the *head*, lie on the keepers as before. So a small run has few files, and any keeper can be read. From four disks on, each later *stripe* goes to the first disk and to the two least loaded others with which it outlasts each rack.
A stripe has at least 4 MB, and grows with the run, so that their number grows only with the logarithm of the age.

| Option | A lost disk of eight | The first disk lost |
| --- | --- | --- |
| Two copies that are in different racks by themselves | A rack is any half of the list, so only three pairs fit. A third of the record comes from its one partner and the first disk. | Nothing is copied before the run goes on. |
| Any two that are in different racks together with the first (chosen) | Two sevenths are copied, from all to all. | Stripes whose two copies share a rack get a third first. |

The first option was judged on paper only. The second has the better worst case, and its copies after a lost first disk are spread over all survivors too. They stay, which costs room.

A recovery copies whole blocks without decoding them, in an order in which few senders wait for a busy receiver.
The first disk is refilled by the collector, with 16 MB after each collection and the rest at the finish. A task of its own would need a further channel, and waiting on that would count as a stall.

## Results

`bench/record/old_record.py` ran eight launchers on 16 cores, with their folders in memory, and both programs at the same time. These are single runs on a machine with a load above 100, so trust the bytes more than the times.
Each program kept its digest through all faults, and both gave the same number of spikes. A spike takes one byte.

| | 0.8.2, 1e7 | 0.8.2, 1e9 | Now, 1e7 | Now, 1e9 |
| --- | ---: | ---: | ---: | ---: |
| A killed rank, s | 0.38 | 1.03 | 0.23 | 0.44 |
| Again, s | 0.44 | 4.93 | 0.18 | 0.28 |
| MB that all machines read for that | 56 | 4,096 | 46 | 166 |
| A `resume`, s | 1.17 | 1.56 | 0.38 | 0.48 |
| The fifth disk lost, s | 0.83 | 12.4 | 0.34 | 1.59 |
| MB copied, and the most to one disk | 10 | 1,020 | 10 | 316, 90 |
| The first disk lost, s | 0.79 | 12.8 | 0.34 | 2.02 |
| MB copied before the run goes on, and the most to one disk | 10 | 1,020 | 10 | 253, 58 |
| The finish after that, s | 0.09 | 0.84 | 0.09 | 4.89 |
| One neuron, s | 0.31 | 3.80 | 0.10 | 0.98 |
| All spikes, in binary, s | 0.07 | 6.66 | 0.13 | 4.55 |

The last finish includes the refill of the first disk. What a recovery reads stays at 21 MB a machine, however long the record gets.

One neuron out of 2e8 spikes took 0.5 to 0.6 CPU seconds, against 0.65 to 0.8. So nearly all of that gain comes from the cores, and little from decoding without branches.
The export of all those spikes took 1.5 CPU seconds against 0.7, and on that loaded machine no less time. One thread formats the output, and the others wait for it.

With 43,000 empty segments and their 43,000 copies in one folder, a `resume` started in 3.3 s, where 0.8.2 had taken 20 to 62 s on another occasion. Reading 300 segments took no longer than reading one, about 1.1 s, and 0.8.2 had taken 45 ms for each.
Most of what is left is listing and sorting the names.

The fault simulation has seeds with a tiny head and tiny stripes. Its reader had assumed that a recovery mends all damage, which no longer holds in the seeds that leave the record unread. The check at the finish is unchanged.
For the same reason, those seeds lose no further disk once one has been damaged: one seed in 9,000 lost the second copy before any round had found the first one's bad sector. That is the price of this design on two or three disks.
Another seed found that a former keeper removed its outdated head under a reader, once it held stripes. It now leaves that alone.

## 1e10 spikes, and 43,000 files

The same benchmark ran on four cores of a machine with a load near 100, once for each column. At 1e10 spikes it took 34 GB of memory as scratch, and the digest held through all faults.
That record has about as many bytes in a file as the target's. For the target's number of files, `--files` cut a smaller one into single steps: the first disk had 42,201 files, and each other about 12,000. Tests shared the cores during that column.

| | 1e7 | 1e10 | 1.5e9, in 42,201 files |
| --- | ---: | ---: | ---: |
| A killed rank, s | 0.17 | 0.28 | 1.84 |
| Again, s | 0.14 | 0.34 | 1.84 |
| A stop, s | 0.05 | 0.11 | 0.49 |
| A `resume`, s | 0.21 | 0.53 | 2.81 |
| MB that all machines read for the `resume`, and the most for one | 46, 12 | 256, 43 | 199, 26 |
| The fifth disk lost, s | 0.35 | 5.9 | 4.6 |
| MB copied, and the most to one disk | 10 | 2,980, 850 | 432, 138 |
| The first disk lost, s | | 6.8 | 3.6 |
| MB copied before the run goes on, and the most to one disk | 10 | 3,120, 953 | 382, 114 |
| The finish after that, with the first disk's refill, s | | 44 | 52 |
| 10 ms of the record, s | 0.04 | 0.05 | 0.46 |
| One neuron, s | 0.05 | 10.0 | 3.0 |
| All spikes, in binary, s | 0.08 | 47 | 6.7 |

The bytes no longer count: at 1e10 spikes, a recovery is within 0.4 s of one at 1e7. It reads 0.8% of the 30.6 GB on the disks, which is 2.5% of one copy. A full read takes 4.6 ns a spike, as it did at 1e9.
The lost disk's 2,980 MB were all that it had held. Five disks sent them and five took them, so the work is not even.

**The files still count.** Later runs on the folders of the last column, with 22,000 and 14,000 files each after the lost disks, took 2.4 to 3.6 s for a kill and 3.6 to 4.4 s for a `resume`.
All eight machines together spent about 3 CPU seconds on names in each. By its share of the names, a first machine with 43,000 files and a core of its own would need about 1 s. That was not measured.
A listing no longer makes a path of each name, and names are parsed with less work. That took a `resume` of one process with 90,000 files from 3.2 to 2.2 CPU seconds outside the kernel, and left the kernel's 3.3.

## What is left

- **A recovery still lists the record's folder about 16 times.** That is all that grows with the age. Old segments in subfolders would end it, but need a new format, since 0.8.2 would take them for lost.
  With 40,000 files, nearly half of its CPU time is the kernel's reading of names, and a sixth is sorting them. An attempt that let neighbouring steps share a listing came to 10, and to 17 in place of 23 for a `resume`.
  On a busy machine, the first machine's CPU seconds fell from 0.63-0.92 to 0.52-0.69 for a killed rank, and from 1.1 to 0.9 for a `resume`. No test failed, but not all had ended, and the wall times showed no clear gain, so it is only [a patch](../bench/lost_designs/fewer-listings.patch).
- A fall back to a checkpoint of an earlier epoch than the proven one still decodes all spikes, though on all cores. The record's digest in the mark would end that.
- Exports format their output on one thread.
- A branch reads its origin's record on one thread, and copies it before it simulates.
- A record that 0.8.2 wrote, or that grew on fewer than four disks, is read once and stays on its keepers.
- A silent model collects only once for each save, so its first disk is mostly refilled at the finish.
