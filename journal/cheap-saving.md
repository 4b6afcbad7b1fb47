# What saving takes from a learning run

## The problem

Saving should take at most 5%, by comparison with a run that never saves. On 64 machines, 0.10.0 was held up for 14 s of 113, and lost 22 s in all.
We timed each part of a save of 0.11.0 on 16 real machines of 8 cores, with `areas.py 12 --learning` and 5.2 GB of weights each. These are from one machine in one run.

| Part | Cost | Cause |
| --- | --- | --- |
| A brief checkpoint's pause | 0.13 to 0.17 s in every 9 s | It passes all spikes in flight again. Its cost was reckoned by its few bytes, so the period never grew. |
| Gathering slices | 2.6 core-s a gigabyte. All wait for the slowest machine, which took twice the median's time. | A quarter each went into scattering the weights into lists, into copying those, and into finding the spikes that silent sources wait for. |
| The first use of the two rooms | 2.5 core-s, once | A fresh page also faults in the host of such a machine. |
| Writing fresh slices | Up to 3 s of one thread for a gigabyte, in which an interval took 30 to 40 ms in place of 25 | Fresh pages again, those of the page cache |
| Sending a link | 12 s a gigabyte in the kernel, and 3 to 10% of the pace while it lasts | About half is the machines' tunnels. On a full link, spikes also queue behind the chunks. |

**The limit.** A recovery within 60 s needed about 55 MB of slices a second there. Gathering must read 13 bytes and write 8 for each weight, which at 47 GB/s is 0.3% of the time. The present way moves about three times those bytes.

A wrong guess was that background threads explained why a machine took 34 ms to send with saving, and 18 without. That was a mean with the pauses in it, and one pause of 4.5 s in 300 intervals is 15 ms.

## What was changed

| Change | What it gains by itself |
| --- | --- |
| Fresh slices are written past the page cache, from the room in which they wait. | On real machines, 420 MB took 0.02 s of a core in place of 1.3. |
| A recovery reads four fresh links ahead, on a task each. | It makes up for the cold cache. A replay took 20.8 s with a warm one, 26.3 s with a cold one, and 21.3 s with this. One run each, on two local machines. |
| The gathering asks for 64 places in the lists before it writes to any, and workers claim its parts. | In a loop of its own, 13.6 ns a weight fell to 6.2 for the pool's rows, and 4.4 to 3.2 for a block's. In `bench_rank_pause`, with the changes below, five slices took 300, 319 and 280 core-ms in place of 341, 372 and 368. Those are medians of three turns on a busy machine. |
| A link keeps all spikes of the last 10 ms times a neuron's synapses in it. Only sources that have been silent for longer are asked. | Asking had taken as long as the scattering. We did not time the gain alone. At 10 Hz it adds at most 2.5% to a link. |
| Checksums use AVX2, and the counts of the lists are made by all workers. | The checksums were 4% of the gathering. The second change showed no gain here, where fresh pages are cheap. |
| The period goes by the brief checkpoint's measured pause, which gets 2% once slices are stored. | The period on those machines grew from 9 s to about 11. |
| After a longer period, a save takes only the ten slices that can wait in memory. If more are needed, the next save comes early. | The rest would be written in the pause, by one worker at a time. Not timed. |
| A link is sent apart from 1 s of copying on, where it was 3 s. It goes at three quarters of its path's speed, which every twelfth round measures. | On local links of 25 MB/s, two links at full speed had added 3.8 s of waiting to a run of 39 s. With three of four links at a third of the speed, a run of 86 s waited for 4.0 s in all. Three quarters were not timed on a quiet machine, nor on real ones. |
| `cost_s` counts those links and the log of spikes, and compares with a pace that no link disturbs. | It said 8.5% for a run that took 8% longer than one without saves on the same machines. |

## What failed

| Attempt | Outcome |
| --- | --- |
| Send at a third of the slowest path's speed, in chunks of 2.5 ms | On real machines, the run lost 11 to 15% of its pace all the same, and for twice as long. Their links were not full. The cost there is the kernel's work, and that rose from 12 to 21 s a gigabyte. |
| Write the sent link past the cache too | It is read back to be sent, which takes the same fresh pages. That is a part of those 21 s. |
| Compare the sums of a brief checkpoint 16 at a time, and prefetch the next list | Neither gained in `bench_rank_pause`. |
| Stores that pass the processor's cache, for the copy into the room | 0.5 ns a weight in a loop of its own, of about 10. Not built. |
| A thread of the idle class for the writing | Not built. It starves on a busy machine while it holds the file's lock, and a user may not raise its priority again. |

## What stands in the way

**The 5% have not been shown.** With the first of these changes, and with both failed ways of sending, a run of 181 s had a real-time factor of 19.2, and the next run without saves 17.7. Each is one run, and such runs drift by more than that.
Of its 15.4 s, the brief checkpoints' pauses took 3.3, the slices' 4.8, of which about 1 was first use, and the links most of the rest. A longer run sends more rarely, once it knows how long copies take.

- The slices cost in proportion to the expected replay. Anything that shortens a replay, a build or the noticing of a fault spares as much saving.
- The weights could be scattered straight into the room, which would spare one copy, and the lists' own room. That needs a second way to add items, for about a quarter of the gathering by calculation.
- A brief checkpoint takes as long as seven intervals of computing. Its profile is flat: a quarter reads rows, a fifth adds the queues up, and a fifth compares the sums.
- A received copy still fills the page cache, since it is read back to be checked.
