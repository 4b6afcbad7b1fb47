# The users' short rows: whose pages, and whose cache

## The problem

With rows for the process, a rank of the users' shape (43 synapses a row, 24 workers) was no faster than with 0.3.0's engine: 717 µs an
interval for both, where a probe outside the project takes 320. [The first look](rows-for-the-process.md#where-the-time-goes-beside-the-probes)
blamed the look-up by type and the frames, and called the rest out of reach. That was wrong.

All figures are medians of `spikemux rehearse models/cortex_4m.toml --processes 256 --threads 48 --workers 24 --rate 6`, in µs an interval, on 32 vCPUs of
a Zen 5 with other work beside it. Its cores lie on several dies: a line takes 55 ns between two cores of one, and 260 ns between dies. Whole runs differ by 10%, so
variants took turns within one run, eight intervals each, with the time stamp counter read around each phase.

| Phase, mean of the workers | Before | After | Probe |
| --- | ---: | ---: | ---: |
| Adding and update, until the slowest is done | 122 | 112 | 112, and 36 of waiting |
| From there to the first row: the exchange, with adding ahead beside it | 160 | 110 | None |
| Unpacking spikes and finding rows | 88 | 57 | |
| Asking for rows, and opening them | 128 | 114 | |
| Appending | 207 | 106 | 177, with the two rows above |
| Waiting for the last reader | 23 | 22 | |
| The interval | 717 | 515 | 320 |

## What was found, in order

1. Appending took 3.3 ns an item, and 1.0 in a program by itself. Its samples lay on the load of the lane's head, which should never miss.
2. Appending into a scratch array took 85 µs. With all items sent to one window, and so to 24 lanes in place of 72, it took 121.
3. So the queues seemed to outlive the cache. But with 72 lanes that were all drained in the next update it still took 208, and writing to each drained
   line, to be sure of owning it, changed nothing. Nor did chunks of 1 to 40 KB. By itself, the loop was as fast with 250 lanes as with 12.
4. What remained was the lanes' heads: 3 KB for each worker, allocated one after the other, on lines of their own but on shared pages. With 24 KB
   between them, appending took 113. Presumably a miss makes the processor fetch other lines of the page, which takes them from the worker that is
   writing them, whose miss does the same in turn. The machine has no event counters, so the cure is measured and the cause inferred.

| Change | Gain by itself, µs |
| --- | ---: |
| Lane heads on pages of their own | 94 |
| Worker 0 begins every exchange, and each worker polls before it catches up. Whoever came last used to begin, with the router's state in another die's cache. | 55 to 60, with only worker 0 relaying in the trial |
| Loads in place of prefetches for the rows' offsets. The 256 prefetches took 5 µs and the loads after them 45, so most were dropped. Plain loads first take 28, and then 6. | 17 |
| The batcher's counts by type, which really shared lines between workers, on their own pages; each deliverer allocated by its worker | About 12, not timed apart |
| Three instructions fewer in adding an item | None here; 12% of the adding with long rows |
| `SpikeLog::add` takes 16 spikes' misses side by side, and allocates 24 bytes at once | Learning models only: 200 → 50 µs an interval of `hpc_56k` |

## What did not work

| Trial | Result |
| --- | --- |
| Adding ahead for two windows, not one | 18 to 25 µs slower |
| Adding full chunks between claims, so that a slow core's adding costs it spikes and not everyone's time | The update falls from 114 to 80, the interval rises by 27. With `hpc_4m`: none. The reader takes the heads' lines from their writers. |
| Smaller batches, or page look-ups for 2 to 8 rows at a time, to spread the prefetches | 2 to 25% slower |
| Loading each row's first byte in place of prefetching both ends | 65 µs slower |
| Non-temporal prefetches for rows; asking 180 bytes ahead in a lane | None |
| No prefetch in a lane | 130 µs slower |
| Other leads and batch sizes in the STDP path; 32-byte histories for its 12,500 targets | All within 2% |
| Long rows: a list of stretches by vector compression, and a loop without calls | None: that loop waits for memory |
| Long rows: prefetching the cells 20 items ahead | 3 to 7% of the adding at first, and none beside a shorter loop |
| Long rows: adding without the test for a carry, which would be wrong | 13% of the adding |

## What is left

Twice 0.3.0's speed would be 360 µs. The probe has no exchange; with the rehearsal's 110 it would take 430, which is 1.67 times. Of the other 85,
opening records and finding rows by type are most. The slowest core's update, 50 µs above the median, is in the probe too.

With long rows, reading the queues alone, with all adds going to one cached page, takes 1.07 ms of the adding's 2.05: that is 70 GB/s for eight cores.

On a quiet Zen 3 with AVX2, two series of five pairs gave gains of 1.34 and 1.29 over the baseline, and 1.5 to 1.6 times the probe's time. With long rows they gave
1.41 and 1.77 for the same code, since the baseline took 8.7 core-ns on one machine and 10.8 on the other. On 32 × 8 real cores these changes hardly showed: the
mean machine computed for 8.7 to 9.3 ms, against 8.9 to 9.5 before, on another cluster. The gain there passed 2 mostly because 0.3.0 was slower on that cluster.
