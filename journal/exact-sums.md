# Exact sums of a neuron's input

## The problem

Deliveries reach a neuron in an order that depends on the layout, and floating-point addition is not associative.
The record must not depend on the layout. A sum must never wrap, and a small weight must never vanish.

## Options

| Option | Cost per delivery | Why not, or why |
| --- | --- | --- |
| Sort deliveries into a canonical order | A sort | Not built here. The library offers it to hosts. |
| 64-bit integers | A conversion and an add | Not built. A wrap leaves no trace in the last value, so every add would need a check. |
| Doubles that are multiples of one quantum | An add | **Chosen.** |
| Two such doubles, coarse and fine | A split and two adds | **Chosen** only for models whose weights need it. |

Doubles add multiples of a power of two exactly up to 2^53 quanta. Excitation and inhibition are summed apart, so
each sum only grows in size, and rounding is monotonic. A sum that ever passed the limit therefore ends past it,
in any order. One comparison in the neuron's update replaces a check in every delivery, and fails at the same
step on every layout.

## Choosing the quantum

The limit must hold 2^16 large weights and four times all of a neuron's synapses at once (16 times more with
STDP). The quantum must keep 24 bits of the small weights. That leaves a span of about 2^13 between large and small
before a grid turns wide. Spare bits go half to the limit and half to precision.

| Model | Quantum | Limit |
| --- | --- | --- |
| `cortex_62k` | 2^-25 | 2^28 |
| `cortex_62k_stdp` | 2^-26 | 2^27 |
| `microcircuit` | 2^-23 | 2^30 |

- "Large" is the value that 99.9% of the draws stay below. With the largest possible draw, a lognormal weight with
  a std of 1 would span 2^13.6 and often turn wide. That draw still fits four times.
- A constant static weight asks only for the digits that it has, so 1, 100 and 1e6 share a narrow grid.
- An edge file's largest indegree is unknown, so every source in its range counts once.

## Wide grids

The fine part of a weight has the weight's sign and is smaller than the coarse quantum. The ratio of the two quanta
is capped so that at least 2^16 fine parts, and four times a neuron's synapses, add exactly. Parrots can deliver
more than any such count, so the proof does not rest on it: the fine sum only grows too, and is
checked against its own limit. A sum is exact, or the run stops. Weights that span more than about 1e15 get
further planes: see [given-weights.md](given-weights.md).

## Stimuli

They are not on the grid. Their sum is a function of the neuron and the step, taken in the model's order, and is
added once to the exact sum from the network.

## What went wrong

- The first `total` returned an infinity with the fine sum's sign. An infinite weight has the fine part
  `inf - inf`, a NaN that is negative on x86, so an exploding STDP weight became an excitatory input of minus
  infinity and passed the check. The test of that case on a wide grid found it. It now returns NaN.
- Highway's scalar `DemoteTo` saturates where its vector versions give infinity. Weights past 2^127 are now set to
  infinity after the conversion.
- The worry that float32 weights would break a match with NEST was unfounded: all 12 records match.

## The same sums for hosts

A host needed `Order::canonical` for identical bits, at 5 to 7 times the cost of a delivery.

| Option | Why not, or why |
| --- | --- |
| Publish only the grid, and let hosts add doubles | Not built. Its cells are twice as large as the simulator's counts, and every host would write its own check of the limit. |
| Publish the simulator's whole pending input | Not built. Its tiles, windows and queues are tied to packed addresses. |
| Share the grid and the cells, and give hosts a plain ring of those | **Chosen:** `SumGrid`, `SumCells` and `InputSums`. |

The library does not depend on Highway, so the two vector loops that moved are plain loops, compiled once for each width
(`base/wide_vectors.hpp`). They choose on a float's bits, so that the compiler need not fear a trap. GCC 12 reports them
vectorised at 16, 32 and 64 bytes. Before and after the move the simulator's times lay within each other's scatter.

`bench_delivery MODEL WORKERS 5 3000 default host`, on a machine with a load of 40 to 140, so only pairs compare. The host
has plain 8-byte synapses, and its input equals the simulator's bit for bit.

| Model, workers | Synapses in a row | Host's time over the simulator's: median (range) |
| --- | ---: | --- |
| `cortex_62k`, 32 | 340 | 0.96 (0.81 to 1.79), seven pairs |
| `cortex_4m`, 256, for 900 steps | 43 | 1.01 (0.72 to 1.10), three pairs |
| `cortex_4m`, 2,048 | 5.4 | 1.31 (1.02 to 1.42), seven pairs |

The first host took 1.4 times the simulator's time on long rows. The sums were not the cause: it unpacked its own synapses
with 16-byte vectors. It is now compiled for its processor, as a real one would be.
