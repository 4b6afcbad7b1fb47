# Synapses that are drawn at each spike

## The problem

`cortex_4m` needs 270 GB for its rows, so nobody could try it without a cluster. Its connections were a function of the target, and a spike needs those of a source. Two probes drew
by source instead, in 1.7 GB and about 0.6 of 0.5.1's time for a delivery. But their normal deviates were good only to 0.003, their network depended on the block size, and they had no exchange or stimuli.

A seed's network can never change after a release, so the definition came first. `wiring/by_source/drawn_projection.hpp` states it, and a test pins a digest of it.

## The definition

A projection's targets are cut into *tiles* of 256 neurons. The seed, the source and the tile give a Poisson number of *candidates*, each with a target, a weight, a delay and a
random *mark*. There are a few more than the rule needs. With `fixed_indegree`, a target keeps the `indegree` candidates with the lowest marks. The build draws all candidates once, and stores only the highest
mark that counts for each target. `fixed_total_number` stores one for each tile, and `pairwise_bernoulli` none. At a spike, each block of neurons draws the source's candidates in its tiles, and adds those that count to its sums.
`spikemux reference` stores the same synapses in its lists.

| Question | Choice | Why, and what lost |
| --- | --- | --- |
| Exact in-degrees | Draw a few more candidates than needed, and keep those with the lowest marks | A binomial in-degree changes a balanced network's rates. Drawing too few and storing the rest would store 6% of the synapses. The surplus costs `cortex_4m` about 11% more draws. |
| A total number | One mark for a tile | A mark for each target would waste two to three times as many draws on the small projections of a multi-area model. |
| No multapses | Void a source's repeats in a tile, and raise the density to −ln(1 − p) | That is exactly Bernoulli, so one mechanism serves all three rules. |
| The tile | 256 targets, and four tiles share a block of counts | A thread of 256 × 48 has 326 neurons, so 1,024 would leave most idle. With 64, a source would visit six tiles for each synapse. |
| Bits for a candidate | 128, a word for each value | The faster probe packed all into 64 bits, which tied the mark to the weight. |
| The generator | Five AES rounds, with keys from Philox | A probe with Philox took 1.3 times as long. Highway 1.0.3 uses the wide AES instruction only in a target that is not built, so one line is assembly. |
| Values | float32 polynomials with fused multiply-adds | The stored way takes a division and doubles. A fused operation has one result everywhere, and processors without it call `fma`. |
| Sparse projections | Drawn down to one pair in a million | The first plan was one in 16,384. But the multi-area model has 2,507 projections below that, with 3.6 billion pairs of a source and a tile, whose stored index would have been far larger than their 13 million synapses. |
| Narrow bounds | Stored if they reject over 9 draws in 10 | The first version redrew a normal weight with `min` at 3.6 deviations at every spike, and took 5,000 times as long as stored rows. |

## The generator's tests

`bench_drawn_bits` writes the blocks of a network of 4 million neurons, keyed as in a run. It ran three times, with the source, the tile or the candidate counting fastest, into
`dieharder -g 200 -a -k 2 -Y 1` (3.31.1). Of 114 results each, none failed. Eleven lines were "weak" at first, and passed with more samples. TestU01 could not be installed, so BigCrush was not run; its
authors report that ARS, which this nearly is, passes it with five rounds.

The five x86 vector widths and aarch64 under emulation give the same synapses.

## The kernel

A rehearsed rank of `cortex_4m` on one core of a busy Zen 5. Times varied by a quarter, so the later rows give a step's share of a profile, with the drawing of the candidates' blocks as 1.

| Change, by itself | Before → after | Kept |
| --- | --- | --- |
| Loading eight cells' addresses before adding to any | 4.7 → 3.7 core-ns an event | Yes |
| Fetching the next block's ring while one is drawn | 3.7 → 2.8 | Yes |
| No pass for the range where only marks decide | 0.27 → 0.06 | Yes |
| Rounding weights of one sign straight to units | 1.2 → 0.6 | Yes |
| Adding 0 for a void candidate, and not packing it away | 0.49 → 0.35, AVX2 | Yes |
| Loading four vectors of marks before packing any | 0.7 → 0.5, AVX2 | Yes |
| The marks' top bytes in four registers, AVX-512 | 1.06 → 1.06 | No |

With AVX2, an event then spends 24% on its addition, 19% on its weight, 17% on its block, 14% on listing the candidates, 8% on marks, 7% on its cell and 6% on counts. By the
instructions' throughputs, that is about 10 cycles of a Zen 3 core, or 6.7 ns of one of its two threads. No step is large enough for another big gain; fewer instructions need a cruder normal deviate.

## On 32 cores

A Zen 3 with AVX2, in core-ns an event with all waiting: medians and ranges of three turns.

| Case | First | Now | Stored, beside "now" |
| --- | ---: | ---: | ---: |
| All of `cortex_4m` | 11.9 (11.6–12.3) | 9.0 (8.6–9.3) | Does not fit |
| Its rank of 32, on 24 workers | 10.0 (9.7–11.5) | 9.7 (9.4–10.2) | 7.8 (7.7–7.9) |
| Its rank of 256 | 15.2 (15.0–16.4) | 15.0 (13.9–15.3) | 11.7 (10.7–11.9) |
| All of the 32 areas | 14.1 (13.8–15.8) | 13.8, one turn | Does not fit |
| Their rank of 256 | 15.7 (14.5–18.9) | 16.2 (15.7–16.6) | 10.3 (9.9–10.7) |

At first, a worker that helped another queued what it drew, so the slow one had to add it up, and the queues grew to 0.8 GB. Now it claims whole blocks and adds to their rings, and
it also helps with the update. Those two changes were measured only together, and the table has both.

The help with the update was taken out again, because it gave wrong records. A ring's worker [reads late rows](meetings.md) as soon as its own update ends, and so added to cells that the helper was still taking.
Each change had been right without the other. The thread sanitizer saw nothing, since no test had 16 rings on a worker beside such rows. A randomly drawn network found it. All of `cortex_4m` is as fast without that help: a factor of 73 to 74, against 69 to 75. The other rows were not timed again.

**So drawing wins on memory and on the build, and not on speed.** The aim of being no slower than stored rows is missed by a quarter on this processor, and by more for the areas, whose distant
deliveries still pass queues. The probes had promised better, with half the random bits, a cruder deviate and no exchange. On a rank of 256, a worker also has only one to three blocks, so the load is uneven.

Variants of the rank of 32, each against 9.7: lists and batches of half the size took 10.0, and batches of twice the size 9.3. Blocks of 512 in place of 768 took 9.1, and so did not fetching the
next ring. None was taken, since they are about as large as the noise, and the fetching gains a quarter on the Zen 5.

A multi-area model with delays from one step brings about seven spikes for each projection and interval, which fill no vector. On four busy cores of the Zen 5, its rank of 256 took 38 to 46 core-ns an
event, and 22 to 25 stored. At a tenth of the neurons and in-degrees, the whole model took 141 against 12 on one core.

## When the engine stores them after all

Whole runs with `wiring = "by-source"` on 32 cores of a Zen 3, once each. Drawn synapses were built within 0.4 s.

| Model | Deliveries for a projection's tile in an interval, calculated | Factor if drawn | If stored | Its build, s |
| --- | ---: | ---: | ---: | ---: |
| 100 small areas with delays from one step | 4 | 4.23 | 1.10 | 8.4 |
| `microcircuit` | 85 | 1.30 | 0.42 | 3.5 |
| `conductances` | 150 | 0.96 | 0.56 | 2.1 |
| `areas` | 900 | 2.08 | 1.56 | 12.7 |
| `wide_static` | 1,900 | 0.83 | 0.52 | 4.6 |
| `one_weight` | 5,700 | 1.51 | 0.71 | 4.1 |

So the engine stores them below 128 such deliveries, if there are at most 400 million. The other models would need 5 to 25 s of model time to repay the build, in which each thread draws all synapses
to find its own. That also rules it out for a rank of a large run. All processes must choose alike, so the limit cannot follow the machine's memory.

## A bug that the random models found late

`Wiring` listed a given jump onto `iaf_psc_delta` as a float32, while the engine drew it as the double that it must stay. The 64 usual cases missed that, and 250 with other seeds found it. It is mended, with a test of its own.

## What remains

- Drawing the tiles of a block in one batch, for intervals of one step.
- Keying long delays by their window, so that they need no queue. Queues take most of the memory of the areas and of the multi-area model.
- Asking an Arm processor at run time whether it has AES instructions.
