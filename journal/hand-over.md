# Delivery on many workers

## The problem

One process of `cortex_4m` took 6.2 core-ns a delivery on one worker, 12 on 8 and 15 on 24, against a goal of 10. Through
the `Dispatcher` it took twice as long or more, against a goal of 1.5 times. We had blamed the cache lines that cross
between cores. That was the smaller part.

Times are core-ns a delivery on a Zen 5 virtual machine, unless they say otherwise. Those for single changes come from a
loaded machine, with the variants taking turns.

## What the machine is

Passing a line between two vCPUs takes 40 to 75 ns within a group of up to eight, and 180 to 240 ns otherwise. The groups
changed between two runs a second apart, and the guest is told of one shared cache. So there was no way to try two levels,
with a group of workers for each cache. We saw no pair close enough to be threads of one core; whether other tenants share
our cores, we cannot tell.

## Where the time went

24 workers on the idle machine, from time stamps around each phase, which also count waiting:

| Phase | Before | After |
| --- | ---: | ---: |
| Frames, on one core | 2.3 | 1.9 |
| Unpacking and finding the rows | 1.5 | 1.2 |
| Reading the rows and writing the lanes | 6.5 | 4.2 |
| Reading the lanes and adding to the input | 2.9 | 2.1 |
| Waiting and polling | 1.9 | 0.8 |
| All | 15.4 | 10.3 |

Of about 110 µs for the frames, 85 go into a dozen sends that wake the made-up processes. Reading the frames that came
and dividing them up takes 18.

## Page walks

A bare loop read random rows of 7 lines in 22 ns each. The same rows took 110 ns when their weights were summed, and
sending them from memory took 150 ns a row more than sending them from the cache. The excess grew with the array, from
160 MB to 1.4 GB, although the guest had huge pages. Our reading: each row costs a page walk, a prefetch keeps its place
in the processor's window until its walk ends, and with 700 instructions between two rows only one walk runs at a time.
The machine has no counters to prove it, but the cure that follows from it works: touch the first and last byte of up to
256 rows in a tight loop, and only then go through them. That is `for_each_prefetched`. It also explains the earlier
failure of spreading prefetches over the work.

In a throwaway program with the same rows, lanes and rings, on 24 workers that had slept as in the benchmark:

| Design | Reading and sending | Applying | Sum |
| --- | ---: | ---: | ---: |
| As before | 6.6 | 2.0 | 8.6 |
| **Rows' ends first** | 4.1 | 2.0 | **6.1** |
| The same, and all lines of 16 rows in a burst instead | 4.4 | 1.9 | 6.3 |
| Ends first; lanes swap their direction every interval, so that a line crosses only once | 4.1 | 2.0 | 6.2 |
| Ends first; buffers of 256 bytes, flushed with non-temporal stores | 4.7 | 1.9 | 6.6 |
| Ends first; all positions of 256 items in one pass, and the items in a second | 5.9 | 2.0 | 7.9 |
| The same in groups of 8 | 4.9 | 2.0 | 6.9 |

The last two came from a wrong guess, that `send` waits for its own stores. From the cache it takes 1.9 ns in any form that
we tried. Non-temporal stores won by 0.4 to 0.8 on workers that had not slept, but there the rings below came
within 0.2 of them, without code for one processor family.

Also tried in the library:

| Change | Result |
| --- | --- |
| The loop over a row in a function of its own; inlined, it kept its counter on the stack | 0.3 less; kept |
| Marking the call for a full lane as cold | The counter stayed on the stack |
| One 8-byte store for an item, unrolled loops, other prefetch distances, lanes twice as long | No change |
| Swapping the lanes' directions | No change, on Zen 3 too; removed |
| No prefetch of the input cell | 2.0 more |
| Spikes in the order of their sources | About 0.8 less. Sorting 256 blocks in parallel needs another meeting of the workers, which we put at 0.5. Not built. |

GCC 12 had also dropped some prefetches altogether: it takes a function that only prefetches for one without effects. We
found that when a variant of the throwaway program was twice as slow as the others. `prefetch` now has an empty `asm`.

## Rings instead of rounds

With rounds, a worker that took more claims than the others filled a lane, and all then paid for a second round: 1.9 of
waiting. Rings that are emptied while reading were only 5% faster than one round with lanes long enough, but they need no
such lanes, and a slow worker's applying counts in its share of the claims. So they replace the rounds, which won nowhere
on idle cores. A full burst on 8 workers takes the same time and memory as before, and 48 workers on 32 vCPUs the same time.

The first rings looked slower than rounds on a model of 30,000 neurons. Each lane ends its lap at another moment, and each
such end made its sender post and poll all lanes. Now it only wraps. One descheduled worker still holds up all.

The simulator divided and branched for each handed-over delivery, and did not prefetch its ring; it now takes them in batches.
`cortex_500k_fanout` with a fifth of its in-degrees and a drive of 3,700 Hz is shared by source on 24 threads. Its delivery went from
11.1 to 7.6, and its real-time factor from 1.14 (1.08–1.19) to 0.98 (0.92–0.99), with the same record. `cortex_500k_fanout`
itself is shared by target on 32 threads, and stayed at 1.85.

The simulator also touched its rows' ends first, on top of its own paced prefetching. That pass is gone, since it gained
nothing once spikes came in the order of their sources. Real-time factors on Zen 3, five turns each with a new seed:

| Model, threads | With the pass | Without |
| --- | ---: | ---: |
| That sparse model, 24 | 1.72 (1.64–1.80) | 1.74 (1.64–1.76) |
| `cortex_500k_fanout`, 32 | 2.85 (2.74–3.01) | 2.70 (2.62–2.74) |
| `cortex_62k`, 32 | 0.91 (0.87–0.95) | 0.82 (0.81–0.91) |
| `cortex_62k_stdp`, 32 | 2.79 (2.59–2.94) | 2.71 (2.60–2.75) |
| `microcircuit`, 32 | 0.50 (0.49–0.55) | 0.50 (0.48–0.54) |

On Zen 3 the library's gain is smaller, from 22.5 to 19.5 on 24 workers. Adding to the input takes 4.3 there after its prefetch, and we
do not know why: the same loop takes 0.35 in the first-level cache, and prefetching for writing changed nothing clear.

## The dispatcher

A callback on the owner that reads its synapse by slot makes every worker touch every row: 25,000 page walks an interval
for each of 24 workers, instead of 1,260. That is 13 of its 24 core-ns.

| 8 workers | Core-ns |
| --- | ---: |
| Visitor | 6.3 |
| `deliver`, before | 24 |
| `deliver`, with its prefetches in tight loops | 20 |
| The same with rows sorted by owner, which halves the lines | No change |
| The same with pages touched in a pass before lines, or 256 items ahead | No clear change |
| `deliver`, shared by target, with 8 times the table | 18; but 39 on 24 workers |
| **`deliver_split`** | **7.6** |

We found no way to bring the single callback within 1.5 times on rows this short. `deliver_split` avoids the cost: the
reader calls the host for the slot, and the owner for what that returned. The own-order adapter uses it to read handles
where the row is read, and went from 35 to 17. The canonical order still has every worker scan every row for its own
slots; a vector comparison in place of `memchr`, with the new prefetching, took it only from 44 to 38.

## Rounds again, with lanes that swap

A probe with the users' rows took 8 core-ns a delivery where `bench_exchange process` took 17, and 3 more for its frames. The aim
was to take the probe's hand-over and gain 1.8 times. **We took it, and gained 1.12 times.** Times here are from an idle Zen 3
virtual machine with 24 bound workers, three runs in turns.

| | Frames | Delivery | All |
| --- | --- | --- | --- |
| Rings (commit `2ad1f5b`) | 3.4, 3.4, 3.0 | 18.9, 16.5, 16.6 | 22.3, 19.9, 19.7 |
| Rounds, free claims and the index by ranges | 2.9, 3.0, 2.6 | 16.3, 14.9, 14.6 | 19.2, 17.9, 17.2 |

Both were built with `-falign-functions=64`. Without that, a loop of the very same instructions took 8% longer in one of two builds.

### The gap is not in the hand-over

We changed the probe towards the benchmark, one thing at a time:

| The probe | Scatter, with the look-up | Add | All, with waiting |
| --- | ---: | ---: | ---: |
| As it is | 5.0–5.9 | 2.7–3.1 | 9.2–11.4 |
| Spikes by sender, or a ring on small pages | 5.0–5.4 | 2.7–2.9 | 8.9–9.9 |
| Records of 8 bytes for 6 | 6.4–7.1 | 3.5–3.7 | 12.1–13.4 |
| Caches flushed before each interval | 8.1–8.6 | 5.3–5.6 | 15.8–17.4 |
| All of these | 10.3–11.1 | 5.7–6.2 | 18–26 |
| The library, in one round | 2.1 + 8.0 | 4.5 | 17 |

The benchmark's host has 8-byte records and items, and 255 made-up processes run between its intervals. On those terms the probe
is no faster than the library was. The machine streams 250 GB/s, and a delivery moves about 30 bytes, so the limit is not its
memory. The time follows the lines that each core fetches: about 35 ns for each line of a lane. Finding and reading the rows alone,
with nothing sent, takes 6.4, and with the frames 9.3, of the 11 that 1.8 times would allow.

The frames' time is on one core, and most of it went into sends that wake the made-up processes when it was last taken apart.

### What was tried

| Change to one round of 8-byte items, at 16.8 to 17.9 | Result |
| --- | --- |
| No swap; a plain prefetch in place of one for writing; no prefetch of the cell | No change |
| No prefetch of the lane that is being written | 3.3 more. It is asked for once for 64 items, no longer for each. |
| No test for room | Not built: 1.11 ns against 1.13 in the cache, on Zen 5 |
| Four items' places first, and then their stores | 1.4 less in the cache, and no change here |
| Rows prefetched at a steady pace, as in the probe | 0.3 less, within the scatter |
| Rounds of 64 or 128 KiB a worker | 1 to 4 more |
| **Rounds of 400 KiB** | 15.2 to 17.4, against 15.7 to 16.7 in the same turns; `Dispatcher::deliver` 48 against 50 |
| `SharedQueues` with a queue for each owner, and no bound on a burst | 16.1 to 18.1; with 6-byte items 15.4 to 17.0 |
| Items of 6 bytes | 14.9 to 15.8. That is the host's choice, so the benchmark keeps 8. |
| Workers that spin between intervals, with the made-up processes on other cores | No change. Our guess had been that sleeping cost them their caches. |

So rounds and rings are about equally fast. Rounds are kept because the driver no longer knows of lanes, lanes are never resized,
and all waiting is in one place, which also learns of a worker's exception. `SharedQueues` would take at least 1 KiB for each pair of
workers, and a copy to serve a visitor's `prefetch` and `apply_all`.

### Claims

A worker's first claim used to be the one with its number, and a claim was a whole block unless one core unpacked them all. Now all
claims are free, get shorter down to 4,096 deliveries, and may divide a block, which the first to need it unpacks. An interval of
32,000 deliveries takes about 4 µs more in its delivery, and less in its frames.

Claiming ranges of types is gone, so that two ways remain; commit `2ad1f5b` has it. With dense rows of 300 types for each source,
on 8 workers, a delivery went from 12.1–13.6 to 16.7–18.7. With 32 types there was no change. [It came back](heuristic.md#bands-of-types) as a kind of claim.
