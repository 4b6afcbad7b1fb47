# The STDP kernel

## The problem

`cortex_62k_stdp` makes 2.6e9 plastic deliveries per second of model time. Each needs its target's recent spikes, a
decayed trace, and on average one potentiation with a power of the weight. A synapse's potentiations are a serial
chain: mostly 0 to 2 links, but 14 on average onto the 85 Hz neurons. The budget was 6 ns per delivery, the aim 4.

## What was measured

`bench_dynamics --benchmark_filter=transmit`, rows of 275 synapses in calls of 4,400 or more, on a 3 GHz AMD EPYC
with AVX-512. The machine was shared, and a busy one is about 1.5 times slower, so the table has the best of nine
or more runs, or the typical figure where marked.

| Design | ns per synapse |
| --- | ---: |
| Scalar look-up in one cache line per target, scalar queue, vector `exp` and `log` | 18 to 23 |
| Vector look-up and queue, with Highway's `Compress` | 68 |
| The same with an own table of permutations | 10.5 |
| That with four `exp` side by side and GCC's scheduling pass | 10.1 |
| Look-ups that span rows, and short polynomials to base 2 (without the row above) | 6.1 |
| Comparison masks stored as they are, and counted in vectors: **chosen** | 5.6 (typically 6.7; 9 with all cores busy) |
| That with AVX-512's compress instruction | 7.2 |
| Rounds of 64, compaction in a loop of its own, or fetching fused with `log` | no change |

| Synapses in a row, rows in a call | 275, 1 | 40, 200 | 40, 1 | 4, 1000 | 1, 1000 | 1, 1 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| ns per synapse | 6.4 | 5.5 | 11 | 7.5 | 17 | 101 |

Two losing designs are in `bench/dynamics/stdp_alternatives.cpp` of commit `75f5a52`, rewritten with today's polynomials and checked bit for bit
against the winner. On a loaded machine the winner took 5.7 ns, the scalar look-up and queue 31, and a kernel without any vectors 40.
Only for a lone synapse is the last one the fastest: 54 ns against 98.

That is why `transmit` takes many rows. With AVX2 the main case took 17 ns while all cores were busy.

## Choices

- **One cache line per target** holds its last ten spikes and two traces. Other cases search the full list.
- **No tables of decays.** A gathered double cost 0.8 ns in a probe, about as much as computing the decay, and
  `tau_minus` may differ for each neuron.
- **Powers within 3e-12**, not within 2 ulp. They only scale a weight's small changes, and an effective weight is
  rounded to 6e-8. Float32 powers would save an estimated 1 to 2 ns more, but their errors would add up in the weights
  to more than that rounding. They were not built.
- **The horizon.** A source's trace counts as 0 after 28 `tau_plus`, at 7e-13, also in the reference. That bounds
  the work for a long-silent source.
- **Old spikes take 4 bytes.** Traces are kept only as far back as a delay can reach.

## Wrong guesses

- The first design was estimated at 4 ns from its instruction count. It was bound by latency: the processor overlaps
  hardly two chains of `log` and `exp`. Shortening the chains helped, and interleaving them by hand hardly did.
- Highway 1.0.3 declares the table for `Compress` as a local `constexpr` array, and GCC 12 copies its 2 KB to the
  stack at every call. Three quarters of the rounds' time was `rep movsq`.
- Potentiating silent sources early, at the horizon, would bound the history with the same effective weights. It was
  built and removed, because exported weights would then differ from NEST's. [synapse-records.md](synapse-records.md) has
  what bounds it now.
- **Loops split at every store whose address is computed**, on the guess that later loads wait for it, gained nothing: 5.3 to 5.7 ns
  at best in all four variants.
- **Fetching weights a line at a time inside the kernel**, instead of a batch at once before it, only moved the time: on
  `cortex_62k_stdp` at 1×32, delivery took 38,600 samples against 39,300, within the spread of three runs.

That whole run's delivery is 28% adding to the pending input, 25% look-up, 13% potentiation, 10% fetching rows and 6% depression.
Twenty times NEST needs 30% less, and no one part can give that. Float32 powers would change the records.

The aim of 4 ns is missed. The profile is flat: 40% rounds of potentiation, 35% look-up, 8% depression.
