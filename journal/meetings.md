# Where workers wait for each other

## The problem

One process of 32 workers, which is the default, was [20 to 50% slower](cliffs.md) than 4 × 8 or 32 × 1 on several models, and nobody knew why. A throwaway build read each worker's
clock at every stage of every interval. It showed that the work is about the same in all layouts, and that only the waiting differs.

- **Processes fill their wait, and workers did not.** A process that has sent its spikes delivers what has come while the slowest still computes. So a core that is slow
  in one interval can catch up in the next. Workers met instead, and every interval took as long as its slowest one. With blocks they met twice.
- **One worker read all of a busy block's kept rows.** In `many_areas` that took 317 µs of an interval of 436, where the mean worker had 74.
- **Workers slept on locks** that are held for a microsecond, 9 times in an interval of `many_areas`.

Unless a row says otherwise, figures are real-time factors of single runs as 1 × 32, on 32 virtual cores of a Zen 3. One build could switch each change off, and all variants gave
equal records. Equal runs differ by up to a tenth on a quiet machine, and by far more on a crowded one, which takes cores away.

## What each change gained by itself

| Change | Case | Without | With |
| --- | --- | ---: | ---: |
| Workers with rows of their own post their spikes, and read them as they come | `one_weight`, somewhat crowded | 1.69 | 1.26 |
| | `narrow_learning`, the same | 2.36 | 1.69 |
| | `depressing`, the same | 1.77 | 1.21 |
| | `wide_learning` | 0.47 | 0.42 |
| | `conductances`; `microcircuit`: the median interval in µs | 59; 35 | 50; 32 |
| | `wide_static`, very crowded | 2.96 | 3.51 |
| Late rows are read while others still update | `many_areas` | 1.01 | 0.87 |
| | `areas` | 1.29 | 1.14 |
| | `learning_areas` | 3.06 | 3.22 |
| | 32 areas, a rank of 256 × 48 on 24 workers: static; learning | 0.45; 0.78 | 0.48; 0.80 |
| Idle workers read slices of a busy block's kept rows | `many_areas` | 0.97 | 0.87 |
| | 32 areas of 3,000 neurons and 8,000 synapses, one at five times the rate | 7.98 | 6.25 |
| | `areas` with one such area | 2.15 | 2.01 |
| The pool of chunks spins for its lock; *without* has a sleeping lock around that | `many_areas`; the static rank | 1.00; 0.51 | 0.87; 0.48 |
| Pieces of a third of the size | `learning_areas`; the learning rank | 3.06–3.22; 0.80 | 2.74; 0.79 |
| | `areas`; `many_areas`; the static rank | 1.14; 0.87; 0.48 | 1.21; 1.00; 0.49 |
| Histories and traces of 32 spikes are fetched together | A twentieth of `sparse_learning` on 4 cores of a Zen 5: µs for them | 163 | 85 |
| The spike log files its spikes by groups of trains | 3,500 spikes an interval on the same: serial µs | 231 | 133 |

So only learning pieces became smaller, by 2.5 times. Before the groups, the log got room for a source's first spikes in place, and deeper prefetches. That gained nothing: its cost was the
walk to each train's page.

Reading beside the update needs three rules. Late deliveries go to later windows than the update takes, so it is done only in an interval that ends a window. Each worker has its
own present step. And a neuron's spikes enter its history only before the next update, which is early enough because no delay is shorter than an interval.

## What orders the workers

The comment on `Engine::Impl` names the three phases of such an interval: the offers, the update with late rows, and the new spikes. Each shared structure was checked against them.

| Structure | Written by | Read by | Ordered by |
| --- | --- | --- | --- |
| Claims of rows and of drawn pieces; late rows that are due | Their owner, in phase 1 | Anyone, in 2 and 3 | `await_offers` |
| Spike histories | The worker that last updated the neuron, in 1 | Anyone, in 2 and 3 | `await_offers` |
| Claims of tiles, and their order | Their owner, in 3 | Anyone, in the next 2 | The exchange, and the end of the region |
| A tile's neurons and stimuli | The worker that claims it, which also draws ahead for it | The same | The end of the region |
| Queues and blocks of the windows that the update takes | Anyone, in earlier intervals | The worker that claims the tile | The end of the region |
| Queues and blocks of later windows | Anyone, in 2 and 3, each into a lane of its own | Anyone, but only full chunks | A lane's count of full chunks, and the tile's mutex |
| A ring | Its own worker; in 3 also one that draws the whole block | Its own worker | `lends_rings`, and the end of the region |
| Kept rows | Anyone, in 2 and 3 | The worker that claims the tile, and its helpers | The tile's mutex, and `KeptSharing`'s locks |
| A learning row | The worker that claims its piece. A piece is early or late, never both. | The same | The end of the region |
| Pulled spikes, and their traces' arrivals | The first who needs them, in 3 | Anyone, until the next 3 ends | Two copies that take turns, and counts of finished jobs |
| A worker's present step | Itself, in 2 | Itself; in 3 also the drawing | The exchange |

Every wait in the last column pairs a release with an acquire, so it also holds on aarch64. That is by reading; no such processor was at hand. Relaxed operations only deal out claims, give hints, or are read after one of those waits.

Three pairs of accesses were unordered, and are mended:

- **A helper updated a tile while the ring's own worker added late rows to it.** They used different cells, but shared the list of rows whose counts have carried. That changed records.
- **A worker took a queue's weights for coarse while others appended to it.** This was found by reading.
- **A load left its worker a list of long queues.** The worker added those up after its next rows, which could be late ones, while another worker took such a queue. This was found by reading too. No run showed it.

The first needs a carry while two workers really overlap, which small tests hardly ever have. So the engine's tests can now hold a worker at any instruction, by a timer's signal. With the first mend undone, its test failed in one run of four,
and with held workers in all four. Six other rules were then broken on purpose. The tests with held workers caught five in each of three runs, and the early lending of a ring in one.

## A rank of a large run gains little

There the late rows already filled the wait for the exchange, so reading them earlier only moves the wait: the static rank's workers then idled for 83 µs of 668. The chain that counts is the
slowest update, the exchange, and the sorting of the spikes. So a worker that has lately waited now first adds its queues to its rings, which is most of the next update.
On a busy Zen 5, with the variants taking turns within one run, that halved the slowest worker's adding, and took 3 to 4% off the static rank's faster intervals. The learning rank, which has no such wait, lost 5 to 8%. Hence
the condition. Neither was timed on a quiet machine.

## A crowded machine

In one series the machine had only about 24 real cores for its 32 virtual ones. An interval of `microcircuit` or `conductances` then took 2.2 ms, whatever its work. That is the 2 ms for which workers spin: the one that
they waited for got a core only when they slept. A yield does not reach the virtual machine's host.

Five workers on four cores, with a `sched_yield` that does nothing, gave the same factor of 24 to 25. A thread now spins for only 250 µs while half of its time goes into spins that fail, which gave 5.9.
The remedy was not seen on a really crowded machine, and a quiet one showed no difference (0.55 with and without). Always spinning for 30 µs made `microcircuit` seven times as slow, since waking 31 workers takes longer than that.

## What lost, or was not built

- **Blocks for uniform networks,** so that fast cores take over rows. By target, a lastingly slow core still costs 15 to 25%. But blocks only drew level on `wide_learning` (0.41 and 0.42) and
  `narrow_learning` (1.27–1.39 and 1.31), and lost on `depressing` (1.15 against 0.84) and `conductances` (0.89 against 0.55).
- **Huge pages for all of `malloc`** made no difference to the update on four cores.
- **Half of the sorting of pulled spikes** could go where bands match the rounds of blocks. By a profile, that is 2% of an interval.
- **The update itself** is unchanged. With both threads of a Zen 3's core busy, a neuron's step takes about 2 ns in small networks and 2.9 in `large_quiet`, without the adding of its input.
