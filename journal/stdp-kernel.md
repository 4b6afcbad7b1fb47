# The STDP kernel

This is the kernel up to 0.6.0. [Learning on blocks](learning-on-blocks.md) has the one that replaced it.

## The problem

`cortex_62k_stdp` and `hpc_56k` make 3e9 plastic deliveries per second of model time. Each needs its target's recent spikes, a
decayed trace, and on average one potentiation with a power of the weight. A synapse's potentiations are a serial
chain: mostly 0 to 2 links, but 14 on average onto the 85 Hz neurons. In 0.2.1 such a delivery cost four static ones.
Every weight must keep its bits, so the arithmetic is given.

## The roofline

| For one plastic delivery | Needs | Which takes at least |
| --- | --- | --- |
| Memory | 10 bytes read and 8 written: 0.16 lines | 2.1 ns at machine A's 4.8 GB/s a core; 3.7 if writes count too |
| Address translation | 2 to 4 pages a row of 35 or 280 synapses | Page walks, nested in a virtual machine, that even a prefetch waits for |
| Arithmetic | 63 vector operations a potentiation, 25 for the target's trace, 20 to depress and round | 1.4 ns with AVX-512 and 2.8 with AVX2, at the 3.1 operations a cycle that a probe reached at 3.25 GHz |
| Moving data | One line of the target's spikes, one cell of the ring, and packing | About as many instructions again |

Where two threads share a core, the last two rows double. That is so on the Zen 3 machine, going by its speeds: there every
loop's time follows its number of instructions. The counts are from the source and the disassembly; the virtual machines have
no performance counters.

## The kernel

A *pairing* is a synapse and one spike of its target. The table has a probe's ns a synapse, for 4,400 synapses a batch in
rows of 275, all in the cache. It ran on a loaded Zen 5, on each core in turn: nearly the best of 3,200 times, and the median.

| Design | AVX-512 | AVX2 |
| --- | ---: | ---: |
| 0.2.1: search for the first pairing, queue, scatter each result. From `bench_dynamics`, whose busy targets add about 0.3; the best is from an idle machine. | 5.6, 10.0 | |
| Walk back from the newest spike into ever shorter rounds, then unpack forwards | 4.6, 6.6 | |
| That with four vectors interleaved by GCC's scheduling pass (`e289dc5`) | 4.2, 6.2 | 6.0, 9.8 |
| Three numbers a pairing instead of four, and long chains apart: **chosen** | 3.8, 5.8 | 5.5, 8.5 |
| That where rows of one step share a table of their targets: **chosen for one delay** | 3.3, 5.0 | 4.6, 7.4 |
| Logarithms in a loop of their own, and AVX-512's compress and expand: **chosen** | 3.3, 4.5 | 4.5, 6.8 |

- **One cache line per target** holds its last ten spikes and two traces. They serve eight rounds, which also bounds the
  rounds' memory. Longer chains, and targets that fired twice within the delay, search the full list.
- **The shared table** costs one look-up for each target and step, so it pays from two synapses a target and step. On `hpc_56k` it
  saves a tenth of all delivery. One process of `hpc_4m` cannot use it: a worker sees 0.14 synapses for each target and step.
- **No tables of decays.** A gathered double costs about as much as computing the decay, and `tau_minus` may differ for each neuron.
- **Powers within 3e-12**, not within 2 ulp. They only scale a weight's small changes, and an effective weight is
  rounded to 6e-8. Float32 powers would change the records, and their errors would add up in the weights.
- **The horizon.** A source's trace counts as 0 after 28 `tau_plus`, at 7e-13, also in the reference. That bounds
  the work for a long-silent source.
- **Old spikes take 4 bytes.** Traces are kept only as far back as a delay can reach.

Scalar kernels took 31 and 40 ns; they are in `bench/dynamics/stdp_alternatives.cpp` of `75f5a52`.

## Around the kernel

Whole runs differ by 10% from one to the next, which hid all of these. So each worker drew a variant at random for every call,
within one run, and timed it. The figures are the change in time for a learning synapse, with the slowest fifth of the calls left
out; the same variant twice differed by up to 2%. Zen 5, 32 workers (16 for the last column).

| Change | `hpc_56k` | `cortex_62k_stdp` | One process of `hpc_4m` |
| --- | ---: | ---: | ---: |
| The first line of all a batch's rows back to back, so that page walks overlap | −10% | −7% | 0 |
| Batches of 2,048 synapses, not 4,096 | −2 to −6% | −3 to −5% | 0 to −7% |
| Pieces of 512 synapses, not 256 | −5% | −4% | −2% |
| Targets' lines asked for 32 synapses ahead | 0 | −2% | −10% |
| The ring's cells asked for ahead; taken only with several delays | +3% | −6% | 0 |
| Not taken: batches of 8,192 | +12% | +10% | +8% |
| Not taken: no rounding where all weights are on the grid already, and no separate list of shared targets | −3 to −4% | −1% | |
| Not taken: rows sorted by step also with several delays | | +1% | |
| Not taken: the next batch asked for all at once, as in 0.2.1 | +19% | +15% | +13% |
| Not taken: only the first lines asked for, or the rest with `prefetcht1` | +26%, +13% | +18%, +14% | +24%, +22% |

## Whole runs

32 vCPUs of a Zen 3 (AVX2), seed 2718, three turns each, no checkpoints, equal records. The gains include those of the 32-bit
ring and the static synapses' path.

| | 0.2.1 | Now | Gain | Wanted |
| --- | ---: | ---: | ---: | ---: |
| `hpc_56k`, real-time factor | 2.89 (2.85–2.91) | 1.80 (1.76–1.89) | 1.6× | 2× |
| `cortex_62k_stdp` | 2.84 (2.84–2.85) | 2.05 (1.99–2.14) | 1.39× | 1.45× |
| That with `tsodyks2_synapse` in place of STDP | 0.40 (0.39–0.44) | 0.36 (0.35–0.38) | 1.1× | |
| `bench/engine/learning_process.toml` on 24 workers, core-ns a delivery | 39 (36–43) | 30 (28–31) | 1.3× | |

Both targets are missed on this machine. In the last model, the 3.2 million sources' update empties the caches in every interval.

## Workers that share rows

Where any worker reads any row, each sees all of the process's targets. In a rank of `hpc_4m` on 32 processes those are 100,000,
with 6.4 MB of histories, and the look-up had 30% of the time. On 256 processes they are 12,500, and a row has 35 synapses.

**The roofline.** On the loaded Zen 5, a probe's prefetched random lines cost 2.3 to 2.6 ns up to 3.2 MB, most of that its own
arithmetic, 5.5 ns at 6.4 MB, and 9 to 13 ns beyond. So a core keeps about 4 MB of the shared cache. A learning synapse needs 0.18
to 0.25 lines of its row and 0.1 of a queue, which is 3 ns, and the kernel 4.5 to 7.8. That gives 5 to 8 ns if they overlapped
wholly. It takes 10.6 with long rows and 15 to 19 with short ones.

Leaving parts out shows where the short rows' time goes, in ns a learning synapse on 24 workers:

| All | Without queueing | With the rows in the cache | With both |
| ---: | ---: | ---: | ---: |
| 14.7 | 10.7 | 12.2 | 7.8 |

**The options.** All workers changed variant every two intervals of one rehearsal, and timed their calls, queueing included and the
slowest 3 or 10% left out. The same variant twice differed by up to 2%. Each figure is against the design without that change.

| Change | 32 processes, 8 workers | 256 processes, 24 workers |
| --- | ---: | ---: |
| A copy of 32 bytes for each target, with two traces and four steps, for the look-up and two rounds | −10% | +3% |
| With that, the third round's lines asked for all at once | −5% | 0 |
| With that, targets asked for 128 synapses ahead, not 32 | −5%, −8% | 0 |
| **These three are chosen above 16,384 targets**, if those have one `tau_minus` | | |
| A row's weights asked for up to a whole vector, since a masked load waits for both its lines: **chosen** | +1% | −2% |
| Not taken: a copy of 16 bytes, and targets that have just fired read from their lines at once | −9% | −1% |
| Not taken: that, with those targets mended later from a list | −14%, where 32 bytes alone gave −12% | +1% |
| Not taken: a further 16 bytes for the second and third rounds | 0, +3% | +2% |
| Not taken: the third round from the 32 bytes where they reach | 0 | 0 to −2% |
| Not taken: 256 ahead; asking on into the next piece; `prefetcht1` | 0; −3%; +3% | |
| Not taken: rows asked for with `prefetchnta` | +4 to +8% | +1% |
| Not taken: asking for what the records' wide loads touch, and for a trace's second line | 0 | −1% |
| Not taken: the rows' first lines not back to back; one array after the other | +9%; +3% | +5%; +1% |
| Not taken: batches of 1,024; of 4,096; pieces of 1,024 | not run; 0 to +4%; +1% | +1%; 0; 0 |
| Not taken: rows sorted by tile and queued in stretches (one whole run each) | +2% | |

The 16 bytes need two lists and a pass of their own for their 2%. Workers with few targets of their own lose 3 to 4% by the 32 bytes
(`hpc_56k`, `cortex_62k_stdp`), so they keep the whole line.

**Whole rehearsals** of `hpc_4m`, in turns on that machine while others used it, in core-ns a delivery. They include all changes
to the engine, and its sharing of work hides some of the others' load.

| | Rows and neurons tied to workers | Now | Gain | Wanted |
| --- | ---: | ---: | ---: | ---: |
| 32 processes, 8 workers | 13.0, 17.1 | 10.2, 10.3 | 1.27×, 1.66× | 1.4× |
| That with AVX2 | 18.3 | 10.8 | 1.7× | |
| 256 processes, 24 workers | 20.9, 22.8, 23.8 | 22.8, 22.4, 18.7 | 0.92× to 1.27× | 1.4× |
| That with AVX2 | 22.2 | 26.3 | 0.84× | |

The first is met only under load, and the second is missed.

**Wrong guesses.** Targets that have just fired were to be few enough to stay cached, but their lines had 45% of the 16-byte
look-up where neurons fire at 20 Hz. Smaller histories were to help short rows too, but 800 kB already fit. Stretches were to make
queueing cheap, and only moved its time to their copying.

**Not built.** With one delay, all spikes of a step arrive in one step. A worker that claimed spikes by step could add into 125 kB of
its own with no queue, and use the shared table of targets. Queues take about 5 of the short rows' 20 ns, but the claims would have
to wait for the whole exchange. A row's trace, records and weights side by side would save two page walks of three; all of the rows'
memory takes 1.6 ns a delivery, which bounds that gain.

## Learning rows are not read by deadline

Pieces would touch fewer rows of the ring, but visit each row of synapses twice. Two changes of `cortex_62k_stdp` bound what that
could give, in core-ns a delivery on the Zen 3:

| Model | Stands for | ns |
| --- | --- | ---: |
| As it is | Whole rows | 13.0 (12.9–13.5) |
| Delays up to 3 ms, not 4.5 | The smaller ring, at no cost | 12.6 (12.4–13.5) |
| That with its learning synapses in two types | The smaller ring, and two visits | 13.9 (13.9–14.2) |

So pieces would cost 7%. They could still fill the wait for an exchange. But rows as short as `hpc_4m`'s are handed over, and those
are never kept, and with its one delay all of a row is due at once.

## Saving and loading

Weights lie by source and are stored by target, in eight passes ([synapse-records.md](synapse-records.md)). Each pass chose its
synapses in a scalar loop, missed the cache for each, and had every worker go through all shared rows. Now vectors choose, lines are asked for
ahead, and the first pass keeps the runs of slots. For 50 to 56 million synapses on four workers of the loaded Zen 5, one save's
transposing fell from 21 to 7 core-ns a synapse with long rows, and from 27 to 12 with rows of 35 (one profile each). The rest of a
save is the disk's.

## Wrong guesses

- **Every design was estimated at half its time** from its instruction count. A lone thread is bound by latency, since the processor
  overlaps hardly two chains of `log` and `exp`; two threads on a core get half its units each.
- **Four vectors in a loop are not interleaved.** GCC kept them a loop, and when unrolled kept them in order, until its scheduling pass was on.
- **Packing in a loop of its own** was to free the look-up from waiting for its masks. It gained nothing, and neither did rounds that are not packed in place.
- **A target without spikes had step 0,** which is after the negative origins of a run's first milliseconds. Those rows went to the
  search, which had 3% of `hpc_56k`'s samples. No spike is now the lowest step.
- **Lanes past a batch's end read other workers' targets** while those fired. The results were unused; the thread sanitizer found it.
- **GCC 12 spilled a mask as one byte and read it back as eight,** which showed only as a crash under that sanitizer. `bits_of` now
  forces the bits into an ordinary register.
- **Long chains in the rounds** need memory without bound, and a retry in parts when it runs out. Taking them apart was simpler and no slower.
- Highway 1.0.3 declares the table for `Compress` as a local `constexpr` array, and GCC 12 copies its 2 KB to the
  stack at every call. Hardware gathers take 16 cycles for eight doubles on Zen 5, and single loads 10.
- Potentiating silent sources early, at the horizon, would bound the history with the same effective weights. It was
  built and removed, because exported weights would then differ from NEST's. [synapse-records.md](synapse-records.md) has
  what bounds it now.

## What is left

The profile is flat: on `hpc_56k` no loop has more than a sixth. Three passes turn a weight into a ring's cell and amount, and could be one,
for an estimated 3%. Repeated targets in a row slow the adding by 0.2 ns, which a strided order avoids in a probe.
