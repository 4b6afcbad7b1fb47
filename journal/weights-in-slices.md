# Learned weights in slices

## The problem

A lost machine with its disk should cost at most 120 s at any age of a run, and saving should take at most 3%. In 0.5.1, weights went into local bases, which a lost
disk made useless. Three machines lost 178 s after running for 280 s. Writing a base stalled one interval for 3.5 s. And one pause of 4 s during a save put the next save 131 s later.

## The options

A replay is about as slow as the simulation. So with any design, the stored weights can only be about a minute old. The figures in this table are computed, for
8.7 GB of weights on a machine with 34 GB of disk.

| Design | Written by a machine | Room | Verdict |
| --- | ---: | ---: | --- |
| A whole checkpoint every minute | 290 MB/s | 35 GB and more | It does not fit, and it stalls. It is used for applications that have no slices. |
| A local base every minute, and the lost share replayed by all machines from an older anchor | 145 MB/s, and the anchors | 35 GB and more | Not built. |
| A few slices in each checkpoint | 150 MB/s | 21 GB | **Chosen.** |

Spreading the lost share looked like the cheap one, since it sends few weights over the network. But the survivors must go back too, so they need their bases as often as before.
The anchor may be only as many minutes old as there are machines, so over a day it must be renewed, and two bases beside an anchor and its copy do not fit.
It would spare the copying, which the profile below puts at 2 to 3% of a core. That is the case for trying it on top of slices.

Slices are on average half a cycle old. So they are written half as often as a whole checkpoint for the same replay, and the replay is equally long whenever the fault comes.

## The first design

[A slow network](slices-on-a-slow-network.md) later changed where the slices lie, and how often they are stored.

- A slice travels inside an ordinary brief checkpoint, so copies, checks and other layouts needed no new files. Each has only the spikes since the one before, so the log no longer grows.
- A part names the exact checkpoints that it builds on. A step would not do, since another epoch may have stored other slices at that step.
- A recovery copies only the files that have lost their twin, while it replays. Storing the chain anew would write all weights on all machines, and would not fit.
- Slices go by source, so that a replay skips whole rows.
- The cost of a save is the median of the last three. After the pause of 4 s, the next saves came 13 s and 5 s apart.

## Time lost

`hpc_56k` with 84,375 neurons and `lambda` 0.002 ran on three local machines of one core, with 1.6 GB of weights each, on a busy Zen 5. With the model's own `lambda`, it slowed more than tenfold
after 7 s of model time; a lost disk then cost 55 s. Each fault came 4.5 s after a save, once. `verify` agreed with the record at the end.

| Fault | Age of the run, s | Until the replay begins, s | Until the run is where it was, s |
| --- | ---: | ---: | ---: |
| A machine and its disk are replaced, in 0.5.1, in an earlier trial on three machines | 280 | | 178 |
| The same, with slices | 286 | 8 | 79 |
| The same, while tests shared the cores | 928 | 9 | 82 |
| A rank is killed | 1,139 | 8 | 62 |
| One machine of the three is evicted | 1,329 | 24 | 120 |
| The same, in another run, with a cycle of 77 s in place of 115 s | 119 | 21 | 101 |

The last two rows are why the cycle is shorter on a few machines. Over the 24 minutes, the peak of a machine's checkpoints stayed between 3,938 and 3,951 MB, and that of its memory between 2.3 and 2.4 GB.

A killed rank now costs more than it did just after a base, which was 10 s.

## What saving costs

**The 3% were missed where a core has a gigabyte of weights or more.** The run above reported 6%, with the longer cycle. In a profile of such a run, the tasks that save took 2% of the core.

Two local machines of 8 workers and 8.6 GB of weights each shared one disk of a quiet EPYC. They simulated 1.5 s of 300,000 neurons, three times in turn.

| Checkpoints | Simulating, s | Longest interval, ms | Peak memory of both, GB |
| --- | --- | --- | ---: |
| None | 26.2, 22.2, 23.5 | 85, 51, 55 | 24.8 |
| `auto` | 26.6, 24.1, 29.4 | 365, 345, 391 | 25.2 |

So the medians differ by 13%. The pause was 0.33 s for each checkpoint, and the rest went while it was copied and synced, which took about 8 s. Several files for a part, and a larger window for the copy, were not tried.

The first estimate of the cost added up only the losses against the pace before each save, and never the gains. On a busy machine it said 8 to 10%.

## Gathering and replaying by blocks

Three workers held 1.6 GB of weights, and simulated 1.5 s, once each. In blocks of 326 neurons, a row of the dense model has 130 synapses, and one of the sparse model 1.3.

| Rows | Pause for 5 slices, dense and sparse, s | Simulation and replay, dense, s | The same, sparse, s |
| --- | --- | --- | --- |
| No blocks | 0.20, 0.27 | 9.1, 7.1 | 15.9, 8.3 |
| Blocks, scanning all rows | 0.21, 1.66 | 9.8, 6.5 | Given up |
| Blocks, one at a time for a slice, and by windows of 2,048 sources for a replay | 0.10, 0.19 | 8.8, 6.6 | 31.4, 12.2 |

A wrong guess was that gathering the weights would be the dearest part. Without blocks it took 1% of the time, and clearing fresh pages for the lists took 2.7%. A block's lists are small, and are used again.

## Tests

The fault simulation has seeds with slices, and checks after a recovery that each part of the chain is synced twice. In 18,000 seeds it found two bugs.
Two links shared the name of a scratch file, so a removal that failed stopped the run. And a recovery that found a complete but unsaved checkpoint made room for it by removing what the older saved one needed.
When the newer saved one, on which the unsaved one built, was then damaged on both disks, the run went back to step 0.

## The thresholds of `auto`

Checkpoints stay whole while one costs at most 0.27 s, which is at first taken to be 130 MB for a process. Beyond that, a run stores enough slices to
recover within 120 s, and more if they cost under 2% of the time.
