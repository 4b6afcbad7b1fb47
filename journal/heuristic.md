# What `automatic` chooses

## The problem

NEST's prototype compressed a source only if two threads held two synapses each, and sent the rest once for each thread.
At 0.9 synapses for each source and thread that saves 1.5×, not 28×. Its release gave every source a dense row, which
costs more memory than no compression. We wanted one entry always, never more memory than `off`, and the time of the
fastest setting.

The first release was within 5% of that at only 37 of the sweep's 60 points. Up to about one synapse for each source,
`off` delivered 2.4 times as fast, and with 300 types the choice cost up to 1.6 times. We had written the first down as
the price of the single entry, since `off`'s senders find the rows. That was wrong: it was the price of our index.

## The look-up

A row costs about as many times 9 ns as it has cache misses. `off` has three: the row's start, its source, the synapses.
We had four, three of them in a chain: a bucket, its entries, the row's start, the synapses. Each entry of a bucket also
cost a mispredicted branch.

| Design | Bytes a row | Time ÷ `off`'s, 2 threads, fan-out 0.1, hubs |
| --- | ---: | ---: |
| Buckets of entries that name rows | 13.75 | 2.2 |
| Finished records by source; a bucket's keys compared in one word | 9 to 11 | 1.1 to 1.2 |
| The same records, behind a bit for each source and a running count | 8 to 10 | 0.75 |

The bits need sources with one row, and cost 12 bytes a row at 0.02 rows for each source, which is more than `off` leaves
once subscriptions are counted. So both directories stay. Listing rows by type, which checkpoints need, no longer has an
array to read: it decodes a byte or two for each row. One flat loop over all spikes' records, to spare a mispredicted
branch for each spike, was about a tenth slower: each row then waits for the one before.

**Dense blocks or records.** They take the same time where dense blocks are full, and dense blocks half the memory. The old rule made a
dense block of every block that was half full. At 55% that mixed the forms from block to block, and `on`, which happened to use
records only, was 1.37 times as fast. Now a type takes one form, dense blocks from 70% on, and only blocks that stand out differ.
At 86% records are still 6% faster. Asking for 90% did not gain that back, probably because a few stray dense blocks made every spike
look in both indices.

## Many types

With 300 types and a dozen spikes for each worker, a batch had a few rows, and the host waited for memory once a batch.
Both sharings then took about 24 ns a delivery, whatever their rows, and no model of rows could tell them apart.

| 48 threads on 8 workers, 300 types, fan-out 100 | ns a delivery |
| --- | ---: |
| By target | 24 |
| By source, claiming spikes | 25 |
| By source, claiming types | 9 |

Claiming types failed for records: every worker had to fetch and search all of a source's, and 29 ns became 35. So only
dense blocks were divided that way, until [that way was removed](hand-over.md#claims).

### Bands of types

Without that way, a dozen spikes gave batches of one or two rows, and could not be shared evenly among 8 workers. The loss was larger than
the 30% that we had recorded. Now a claim may be all spikes for a band of types, under 0.3.0's conditions; it needs no inbox of its own.
Core-ns a delivery, with 48 threads on 8 workers, three runs in turns on a loaded machine:

| Types, fan-out, sources | 0.3.0 | Claims of spikes | With bands |
| --- | --- | --- | --- |
| 300, 100, 1,667 | 9.7–11.7 | 25.6–28.1 | 11.3–11.6 |
| 64, 100, 1,667 | 7.2–7.9 | 11.0–11.5 | 7.1–7.7 |
| 300, 10, 16,667 | 30.5–31.9 | 42.1–44.3 | 30.5–32.2 |
| 200, 20, 100,000 | 19.9–20.2 | 20.8–22.2 | 19.1–19.4 |

Packed rows get no bands: 300 types at a fan-out of 1 take 35 to 41 with or without this change, and 32 to 36 in 0.3.0.

## The choice of sharing

A model of time decides: 16 ns for a look-up, 56 for a row, 15 for each further dense block of a source, 3 for a delivery
that changes workers, and 12 µs for each worker and interval. We searched the constants for the least lost time over 212
points on 2 to 8 workers. Without the term for dense blocks one point lost 24%. Terms for short batches, or a lower cost for
records, gained too little.

The simulator's delivery phase suggested that hand-overs cost it twice as much, and we briefly told the model so. But its
whole runs tie where the benchmark does: near 20 synapses for each source and worker on 8 workers, and 10 on 32. Hence
the cube root of the workers beyond 8.

The choice is made before any spike, and slots depend on it. It cannot know that hubs keep their rows in the cache, which
moves the tie from about 25 synapses to 10 on two workers.

One quiet sweep was then within 5% at 58 of 60 points, and at worst 6% off. That was a lucky run: three more on the idle
machine gave 51, 55 and 55, mostly missing at other points each time. On 60 points that we had not fitted to, 55 to 57 are;
the two that always miss, by 17 to 36%, have hubs and lie near the tie.

## Measuring

- Runs of a second each differed by up to half for the same tables, and the best of three did not mend that. Now all
  settings are built side by side and take turns every 32 intervals, and ratios are taken within a turn.
- Settings that build the same tables are timed as one.
- Memory on many processes was an estimate, and left out what relays keep. It is now measured with all ranks wired. We
  expected to have to shrink the subscriptions too, and did not need to.
- On one process, `off` looks up every spike of the network in the sender's table, which a real rank does for 1/256 of
  them. Counting that flatters `automatic`, and leaving it out flatters `off`. We tuned for the second, and show both.

## `off`'s setup

`plan` knew 53% of its peak on `cortex_500k_fanout` at 32×48: 744 MB. Smaller rounds of announcements gave 567. We looked
for the rest in the messages, but it was rounding: 96 tables and 96 tallies of 1 to 2 MB each took a whole huge page.
With small pages at their ends the peak is 427 MB. Each row was also announced twice in 12 bytes, to count and then to
file it. Counts by source and steps from the row before take an eighth of that.

The same rounding, and the senders' own traces, were what `plan` missed with 100 plastic types: 61% became 93%.
