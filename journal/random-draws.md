# Random draws and wiring

## The problem

No draw may depend on the layout or the processor, a process may do only its own share, and 688M synapses must
be drawn twice (count, then place) and stored in under a second on 32 cores. That leaves about 45 ns of one core
for each, nearly all of which the scatter into tables will want.

Times below are `bench_wiring` on one core of a shared Zen 5 virtual machine with AVX-512. They moved by 1.4x
with the load, so only large differences count.

## One block for each connection

| Option | For | Against |
| --- | --- | --- |
| One Philox block per connection: two words for the source, one each for weight and delay (chosen) | One pipeline for every rule and in-degree. Runs of many targets share vectors, so an in-degree of 14 costs little more per connection than 11,000. | The counting pass computes two words that it does not use. |
| A stream for each of source, weight and delay, four values per block (not built) | By operation counts, the counting pass would take half the time. | Runs no longer line up with blocks, and 32-bit sources need a rejection loop. It would save about 15 ms of the build. |

A source is the top of a 64-bit fraction times the pool's size. Nothing is rejected, and a source's probability
is off by at most 2^-64. With 32 bits and 4M sources it would be off by 0.1%.

Philox has seven rounds rather than the customary ten. Its authors found seven to pass BigCrush, and it is two
thirds of the counting pass. Ten rounds were not timed.

**Wrong guess.** Counting instructions promised 0.4 ns per connection for the sources; it is about 1 ns. Running
two Philox chains in lockstep changed nothing measurable. What did help:

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| Queue a run field by field, not as a copied struct | in-degree 1, sources | 19 ns | 7 ns |
| | in-degree 14, sources | 2.8 ns | 1.3 ns |
| Short loops for the normal deviate, and no branch on a missed bound | normal weights and delays | 3.7 ns | 3.3 ns |
| Short loops for the geometric gaps | `pairwise_bernoulli`, sources | 3.1 ns | 2.6 ns |

## Normal deviates by inversion, in float32

One word gives one deviate, with no table and no rejection, and the largest possible deviate is known: 6.34.
The input grid and the delay ring are sized from such bounds. A ziggurat needs gathers and a retry loop, and
Box-Muller two words and a cosine; neither was built. The price is that 2 in 10^10 of a true normal's mass, in
its far tails, is moved inwards. Mean, deviation, bounds and scale are applied in double.

## Exactly N connections without a master

`fixed_total_number` needs a multinomial over the targets, of which a process wants only its own entries. A
tree of binomial splits, each keyed by its node, gives that. The left part is a power of two, so nearly all
splits are even and can be drawn by counting random bits. The others use Stadlober's ratio of uniforms, one
method for both the binomial and the hypergeometric case. His hat was checked numerically against the exact
probabilities, for up to 5,000 binomial draws and urns of up to 90: it always covered them, at the closest by
0.005%.

**What falls short.** A worker that asks for every 128th neuron draws seven or more splits for each, about
0.5 us per target and projection. At a mean in-degree of 500 that triples the cost of the counting pass, and at
7 it is nearly all of it. Vectorising the bit count gained only about a quarter. Sharing the tree among a
process's workers would gain more on one machine, and nothing on many.

**Sparse projections.** Below 128 connections, one random block decides a split. From there on each target takes a vector lane
through all remaining splits, repeating its neighbours' work but without a branch. Ten projections of one synapse for each of 1M
neurons at 1×4 built in 0.42 s instead of 0.80 s, of which the splits are now a quarter.

## The same bits everywhere

The functions use only exactly rounded operations, and the scalar ones are the vector templates with one lane.
Highway itself differs between targets in three places, all avoided: `Min` and `Max` with NaN, `DemoteTo` on
overflow, and the conversion from unsigned integers, which uses a fused multiply-add.
