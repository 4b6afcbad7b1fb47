# Learning rows in whole vectors

## The problem

A rank of the target, 80 learning areas as 64 × 8, took 8.7 core-ns an event on a Zen 5, and a whole run on real machines took about 12, where 10 are wanted. In a profile, the
[learning kernel](learning-on-blocks.md) had 38%, the queues 20%, and finding the distant rows 15%. Every weight must keep its bits.

## The roofline

The kernel was held to be bound by its number of instructions. But on the Zen 5 the rank was as fast with AVX2 as with AVX-512. Small loops gave these costs, in cycles at 3.9 GHz:

| Operation | Cycles |
| --- | ---: |
| A load or a store of 64 bytes within one line | 0.5, 1.1 |
| The same across two lines, masked or not | 1.7, 2.4 |
| A scattered load of 8 or 16 bytes into a vector; by a gather instruction | 0.8; 1.6 |
| A scattered store | 1.0 |
| Compressing or expanding a vector; permuting the bytes of two | 1.1; 0.5 |
| The logarithm and the exponential of one potentiation, with AVX-512 and with AVX2 | 2.8, 5.6 |
| One append to a queue, whether there are 3 or 300 | 3.4 to 4 |

The loads and stores of a pass add up to its measured time. For 16 synapses they come to about 140 cycles, and the arithmetic to 45. The kernel took 220, and now takes 190.
So it is bound by the path to the first-level cache, and is within a factor of 1.4 of that bound. Neither fewer targets nor smaller batches made a pass clearly faster.

## What was tried

*In the cache* is `bench_dynamics` with rows of 108 and 1,954 targets, in ns a synapse of the fastest interval. *The rank* is 20 areas as 64 × 4 with pooled rows, on a busy Zen 5. It changed
variant every three intervals of one rehearsal, and the figure is the median ratio of whole intervals. The same variant twice differed by up to 1%.

| Change, by itself | In the cache | The rank | Kept |
| --- | --- | --- | --- |
| A row's records read and written 16 at a time, by permuting bytes | 3.5 → 3.0; rows of 35: 3.7 → 3.5; of 18: no change | −5% | From rows of 24, with AVX-512 VBMI |
| A batch for one tile halved by window in vectors, in place of single appends | | −3% | Yes |
| The histories of a block of up to 2,048 asked for when its turn comes | | −1% | Yes |
| Searches beyond a target's last nine spikes: from the end, with their lines asked for and other work in between | +0.1 | From 7% of a profile to 3% | Yes |
| Those searches by counting in vectors | | 0 | No |
| Records in groups of eight, for any instruction set | 3.5 → 3.3; AVX2: 4.3 → 4.1; rows of 1.3: 4.7 → 6.9 | | No |
| The newest pairings compressed and expanded, in place of scattered loads and stores | 3.0 → 3.2 | | No |
| Gains by permutation; that with weights copied ahead | No change; +0.1 | | No |
| Decays computed, and not read from their table | 3.0 → 3.3 | +1% | No |
| The scratch space on huge pages | No change | | No |
| The earlier spikes asked for stride by stride | | 0 | No |
| Batches of 2,300 | | +1% | No |
| `prefetchnta` for learning rows, and for kept ones; `prefetchw` | | +7%, +3%; +9% | No |
| The queues' lines asked for 1,536 bytes ahead | | +1% | No |
| No line of each page asked for back to back | | +13% | No |

[bench/lost_designs](../bench/lost_designs/README.md) has the code of the groups of eight (`groups-of-eight.patch`) and of the compressed pairings (`packed-pairings.patch`).

In a probe, appends with their ranks from `vpconflictd`, or in two passes, took 1.1 to 1.4 ns where the present ones take 0.9 to 1.0. Skipping the rounding where no weight needs it gained nothing on a rank of 256.

## Not built

- **Fused multiply-adds, with a check that the weight rounds alike.** They would take 37 operations in place of 51, and about 1% of the potentiations would be done again. That is 3% of a rank, by calculation.
- **Tables of powers or of rescaled traces.** The polynomials' errors of 3e-12 are part of the bits, and most weights would round differently.
- **Rows sorted by delay,** so that they are queued in stretches. The stored order of two synapses between the same neurons would have to be kept, for an estimated 1% over the halving.

## Wrong guesses

- **Compressing was to beat scattering eightfold,** as it does alone. But the scattered loads were already hidden behind the arithmetic.
- **A probe's gain was to carry over.** Gains by permutation took a fifth off the potentiation there, and nothing off the kernel.
- **A rehearsal of a second was to show the steady state.** The searches in long histories had under 1% of a profile after 0.75 s, and 7% after 5 s.
