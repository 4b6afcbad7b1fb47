# What the fixes of 0.11.0 cost the suite, and what was mended

0.10.0 and 0.11.0 ran `bench/suite/suite.py --repeats 1 --seed 4177` in turns, four times each, on 32 otherwise idle virtual cores of an AMD EPYC. All records were equal. The table has real-time factors, as the best and the worst turn.
The host took cores away in two turns of 0.10.0.

| Model | 0.10.0 | 0.11.0 |
| --- | ---: | ---: |
| `narrow` | 0.569–1.06 | 0.553–0.583 |
| `one_weight` | 0.654–1.43 | 0.634–0.967 |
| `wide_static` | 0.532–0.822 | 0.540–0.611 |
| `narrow_learning` | 1.47–2.47 | 1.49–1.53 |
| `wide_learning` | 0.401–0.934 | 0.399–0.494 |
| `sparse_learning` | 3.21–3.80 | 3.16–3.49 |
| `depressing` | 0.721–1.76 | 0.698–0.766 |
| `areas` | 1.04–2.23 | 1.09–1.36 |
| `learning_areas` | 3.03–3.80 | 3.38–4.18 |
| `many_areas` | 0.691–0.795 | 0.661–0.794 |
| `large_quiet` | 1.89–3.09 | 1.91–2.14 |
| `bursting_hubs` | 0.807–0.895 | 0.813–0.878 |
| `conductances` | 0.506–0.606 | 0.518–0.558 |

By the medians only `learning_areas` lost more than 3%, namely 14%. Its turns differ by more than that, though. Run side by side on two cores each, 0.10.0 and the present engine took the same time for updates and deliveries, within 3%.
Only one cause was found, which explains about 2%.

## The search for the vitals' sample

Since [bug 2598](bugs/2598-the-mean-weight-is-far-off.md), the sample is drawn from all sources. So the first reading unpacked every learning synapse, once for each engine. On real machines that held everyone for 0.6 to 0.8 s.

A pair's lot is a term of its source plus a term of its target. With the sorted terms of a block's neurons, one search tells whether any of them could be drawn with a source. Other rows are not read, and the rest are read without unpacking.
The sample is the same. For `learning_areas` on four cores, the time outside the engine's intervals fell from 1.06 s to 0.28, where 0.10.0 has 0.09. On 16 real machines the longest interval fell from 0.67 and 1.03 s to 0.31 and 0.19.

Rows that reach many neurons, as a pool's do, nearly always could have a probe. They are still read once, at the speed of memory.

## A loss that was never released

The new judge samples a rank's own time up to a few hundred times a second. It asked `Engine::stats()`, which also added up the bytes of every neuron's history, on one thread. A second series on 32 cores showed it: `sparse_learning`
took 4.65 to 5.73 against 2.81 to 3.40, and 3.6 s or more in place of 0.4 lay between its intervals. `Engine::times()` now leaves the sizes out, and a lone process takes no samples.
On four cores, a small copy of that model then had 0.09 s between its intervals, where 0.10.0 has 0.04. The rest is the search above.

## What failed

On two cores, a brief checkpoint of `learning_areas` spends 1.3 core-s in `SumGrid::normalise`, as in 0.10.0. The guess was that one sum with fine digits sends its whole row that way. Normalising only the sums that need it
(`bench/lost_designs/narrow-normalising.patch`) left the profile as it was, so it seems that most of them do.
