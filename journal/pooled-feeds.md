# Pooling the sparse feeds of blocks

## The problem

[Blocks](blocks.md) gained nothing for a rank of 256 × 48 with 32 areas. A distant area has 1.3 synapses for each source and block of 326, and each such row cost a look-up and a cache miss.
Those feeds took over half of the reading for 29% of the deliveries.

## The roofline

Earlier probes had run on 8 cores. With 24 at it, memory is the limit. Small loops took these ns, with 64 lines asked for ahead:

| | Zen 5, 1 core | 24 cores | Zen 3, 1 core | 24 cores |
| --- | ---: | ---: | ---: | ---: |
| Reading a line at random | 3.2 | 6.3 | 6.5 | 14 |
| The same in runs of five | 3.0 | 6.8 | 6.2 | 17 |
| Writing a line, in runs of five | 2.2 | 9.4 | 5.3 | 23 |
| Adding to a double in the second-level cache | 0.45 | | 1.2 | |
| Appending to one of 9 queues; of 300 | 0.7; 0.6 | | 1.3; 1.4 | |

Many queues cost no more than few. So a delivery that is queued anyway may as well be queued by another core, from a row that serves the whole process. A source has 16 distant synapses there.

| Lines for one of 24 workers in an interval, calculated | Rows | Index | Records | Queue, in and out |
| --- | ---: | ---: | ---: | ---: |
| Own area: 45,800 deliveries | 1,125 | 1,000 | 5,400 | |
| Distant areas, in a block of 652: 18,800 deliveries | 7,100 | 4,800 | 8,100 | 3,500 |
| The same in the pool | 1,190 | 1,190 | 3,200 | 3,500 |

With the pool that is 14,300 lines: 100 µs on the Zen 5 and 250 on the Zen 3. The instructions take about as long again, and the two overlap little. A probe of only this reading and a
sketch of the update took 555 to 700 µs an interval on the Zen 3 at best. 0.5.1 takes 815 to 1,070 there for everything, so this design cannot halve its time on that machine.

## The design

- Each row type has a *pooled part*, whose records name any position of the process. So dense records keep their short targets, and now get short delays too.
- The pool is one more block to `BlockRows` and `BlockReader`. It needed no new way of reading. All workers build it, with atomic cursors.
- A feed is pooled if the rows that it saves, at 12 ns each, outweigh 0.5 ns for each delivery, or 2 ns where a ring could have taken those. The process decides, since no peer can tell.
- Any worker can read the pool at the same cost, so it fills the wait for an exchange and evens out the load.

## Each change by itself

The machines' speed drifted by a third between runs. So where possible, one run changed variant every six intervals; the same variant twice then differed by 1 to 3%. Those rows are marked *within*.
The others are single runs. Times are µs of a worker in an interval, for a rank of 256 with 32 static areas on 24 workers of the Zen 3, in blocks of 652.

| Change | What was timed | Before → after | Kept |
| --- | --- | --- | --- |
| The pool | Distant feeds, two series | 377 → 212; 283 → 179 | Yes |
| | The same, learning | 538 → 340; 425 → 288 | |
| | The same as 384 × 32, static; learning | 271 → 128; 352 → 189 | |
| | Emptying the queues there | 21 → 40; 26 → 33 | |
| | Learning in blocks of 1,985, Zen 5: distant feeds; queues | 2,930 → 2,270; 1,390 → 1,560 | |
| | 80 learning areas as 128 × 8: all | 9,840 → 10,290, within the drift | |
| A relay cuts a block only to drop a third of it, not a tenth | The exchange's serial part, Zen 5 | 88–129 → 37–44 | Yes |
| Prefetches between the additions, not in bursts (*within*) | Own area; pool | 243 → 219; 189 → 140 | Yes |
| | `cortex_4m`'s rows: Zen 3; Zen 5 | 345 → 319; 122 → 128 | |
| No prefetch of the cells of a block's ring (*within*) | Own area: Zen 5; Zen 3 | 90 → 84; 245 → 241 | Yes |
| Chunks that hold a whole lane | Emptying the queues | 63–69 → 52 | Twice as long, not three times |
| Cursors that start at their rows' slots | Placing a synapse in the build, Zen 5 | 9.9 → 2.5 ns | Yes |
| Pooling rows of about 20 too | The suite's `areas`, median interval | 1,925 → 2,146 | No |
| Pooling all of `cortex_4m`, in place of sharing by source | Median interval | 774 → 1,155 | No |
| A block's own sparse rows without any index, as a bound for lines addressed by source (probe) | Distant feeds; the pool took 165 | 244 → 225 | No |
| Not asking for 16 rows' pages back to back (*within*) | Own area; pool | 241 → 299; 194 → 250 | No |
| Non-temporal prefetches; twice the lead; twice the batch (*within*) | All reading | 0 to 3% more | No |
| Loading eight cells before their additions (*within*) | All reading | 0 to 2% less | No |
| Pieces of half, twice or three times the size | Median interval | No gain, and more waiting with large ones | No |
| Saving the pool for the end of an interval; traces passed by those who read their rows (*within*) | The interval | Within 2% | No |
| Rings beyond the caches for 10,000 neurons a worker, also with a sweep ahead | Learning, Zen 5: blocks of 1,985; of 993 | 5,300 → 6,430; 5,310 | No |

`feed-variants.patch` in [bench/lost_designs](../bench/lost_designs/README.md) has the probes, and the last build that switched between variants of reading.

The size of a block still follows the threads and not the workers, which may differ between machines. With the pool, two blocks of 326 for a worker took 807 and 938 µs an interval, where one of 652 took 840 and 872.

## Wrong guesses

- **Page walks were to be the cost.** They are on the Zen 3. On the Zen 5, a cached line on any of 12,000 pages takes 0.8 ns.
- **Any short feed was to gain.** A block that has a few neurons of the next area has short rows from there, with short delays. Pooled, they made that area's whole rows early. So early feeds now stay out
  where late ones gain more.
- **A trial on six workers was to have the same blocks.** Each of several processes gets at least 16, so they had 217 neurons, and the pool seemed to gain a factor of three.

## What it costs

A pooled static record takes 7 bytes in place of 6, and the queues have a lane for each worker. The index shrinks by as much. Where the pool learns, a save cannot gather weights block by block. It reads
all of them in one more pass, to count them.

## What remains

- **The fixed part of an interval.** As 384 × 32, reading takes 230 of 530 µs on the Zen 3. The rest is the slowest update, the exchange, sorting the spikes, and the workers' meeting.
- **Queues are emptied on the critical path,** while workers idle during the exchange. Nearly all of a pool's queue is written an interval earlier, but a lane does not tell how far it is safe to read.
- **A busy area's rows** are partly read by other workers, who must queue them. That is a fifth of the time for own areas.
