# Fetching beside the replay, and what saving consists of

## The problem

[On eight real machines](faults-on-real-machines.md), an eviction cost 109 s, where 90 are wanted. The cores idled from 10 s to 32 s.
The cause was the one fetch for all links: the first stage began only when the adopted shards of the last link had come. The second copies already went on beside the replay.

A survivor cannot replay its own neurons meanwhile. That needs the lost sources' spikes and traces, which lie in the items that are being fetched.

## What was changed

Each link now has a scratch file of its own, and a stage waits only for the link that it opens. The fetch runs in the task that makes the second copies, ahead of those, so it needs no further channel.
A file goes once the replay has passed it, so the scratch room has not grown. The replay still fetches by itself on one disk, under a transport that can be shut out, and if the moved items need several fetches.

`bench/shares/faults.py` evicted one of eight machines with 126 MB of weights each, links of 12 MB/s, a budget of 3.8 times the weights, and 16 links. They shared six cores, on a machine with a load of about 100 on 32.
Each cell has one run of the old way and one of the new. Each pair had equal digests, and sent the same bytes.

| Cycle, ms | Until the first stage, s | Until the fourth, s | Lost in all, s |
| ---: | --- | --- | --- |
| 14,400 | 6.0, 2.3 | 9.3, 5.8 | 56.9, 56.0 |
| 7,200 | 6.1, 2.1 | 8.7, 6.4 | 48.4, 50.1 |
| 7,200 | | | 34.2, 34.4 |
| 3,600 | 6.4, 2.4 | 10.1, 6.8 | 51.6, 45.7 |

So the replay is about 3 s ahead when the fetch of 6 s ends. **The totals do not show that**, since the load changes them by more. For the real machines we expect 6 to 10 s, by calculation. **That is not enough for 90 s.**

Only half of the wait goes, because five neighbouring links have one holder, and the first stages are short. The rest of an eviction is the replay, which is planned to take about 61 s. `--recover-within 100` plans 48 s, and sends a quarter more.

| Worked through, and not built | Why not |
| --- | --- |
| The holders take turns link by link | It would gain about 6 s more. But a link's holder must follow from its slices, and each such rule gives some widths to only two of three holders. |
| More holders | [They make two lost disks likelier to cost the run.](shards.md#scattering-the-copies) |
| Fetching during the build | A recovery learns the placement and the model's digest from the build. |
| Fewer bytes | Slices alone are [2.86 times the lost weights](shortcuts.md#what-was-measured), so 2.5 are still missed. |

## What saving consists of

Two machines had 1.4 GB of learned weights each, and saved every 450 ms of model time, which is about the target's 9 s. The table has one machine's samples of `perf`, as parts of all its samples in such a period.

| Part | In a save | How often at the target's load |
| --- | ---: | --- |
| The pause for the brief checkpoint, mostly to [pass the spikes in flight again](brief-input.md) | 2.4% | Every save |
| The pause for a link of four slices | 1.2% | Every second save, and again for each fresh link |
| Writing, sending, receiving and checking that link | 3.1% | Every second save |

That makes 4.6% without fresh links. The last row runs on threads that take cores from single workers, for which all machines then wait, so it may cost more than its share. We did not measure that.

A fifth of the brief checkpoint's pause went into dropping the deliveries that had already arrived, one by one. With vector instructions, that took 195 samples in place of 969, with equal digests. It gains about 0.4% of a run.
The next item is reading the rows. Longer periods would gain more, but a killed rank already costs more than the wanted 60 s.

## The forecast of a lost disk

The warning about a slow network always counted a new disk's two shares on one link, and 30 s unsaved. With `--evict-after` it now counts what the busiest holder sends, which is 0.95 shares of eight machines. It takes the unsaved time from the last period.
With links of 1.5 MB/s, it named 236 s before and 106 s now, and the evictions cost 138 and 140 s. So it is now a quarter too low there: the files go in rounds that wait for the largest, and the busiest link was idle for 30% of the time.
We left that, because the run times its links beside the simulation, which slows them on busy cores. A spare is a new disk, and takes longer than the forecast says.
