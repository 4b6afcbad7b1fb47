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

## 0.12.0 beside 0.10.0

`ffadc6da` (start) and `ae32606e` (candidate) took six turns on a quiet EPYC with 32 cores, with the seed 8117. All records were equal. These are the real-time factors.

| Model | Start, turns 1-6 | Candidate, turns 1-6 | Ratio of medians | Median of turns' ratios |
| --- | --- | --- | --- | --- |
| narrow | 0.5618 0.5522 0.5556 0.5660 0.5549 0.5436 | 0.5534 0.5548 0.5482 0.5875 0.5468 0.5370 | 0.992 | 0.987 |
| one_weight | 0.6659 0.6509 0.6592 0.6582 0.6504 0.6393 | 0.6395 0.6500 0.6542 0.6582 0.6314 0.6839 | 0.996 | 0.996 |
| wide_static | 0.5094 0.5039 0.4912 0.5117 0.4908 0.4846 | 0.4866 0.5051 0.5448 0.5056 0.5082 0.4950 | 1.016 | 1.012 |
| narrow_learning | 1.478 1.468 1.481 1.527 1.463 1.474 | 1.494 1.514 1.565 1.516 1.505 1.508 | 1.024 | 1.026 |
| wide_learning | 0.4053 0.4075 0.4159 0.4080 0.4041 0.4023 | 0.4069 0.4104 0.4287 0.4151 0.4114 0.4108 | 1.012 | 1.018 |
| sparse_learning | 3.327 3.167 3.275 3.187 2.973 2.961 | 3.186 3.131 3.313 3.079 3.172 3.018 | 0.992 | 1.000 |
| depressing | 0.7853 0.7628 0.8093 0.7903 0.6988 0.7128 | 0.7254 0.7317 0.7817 0.7136 0.7030 0.6824 | 0.930 | 0.958 |
| areas | 1.067 1.035 1.131 1.202 0.9524 1.008 | 1.033 1.052 1.074 1.081 1.011 0.9787 | 0.992 | 0.970 |
| learning_areas | 3.010 2.917 3.100 3.257 2.686 2.703 | 2.868 2.979 2.931 2.932 2.850 2.806 | 0.978 | 0.987 |
| many_areas | 0.6819 0.6580 0.7033 0.8396 0.6177 0.5851 | 0.6703 0.6985 0.6774 0.6546 0.5967 0.6521 | 0.989 | 0.974 |
| large_quiet | 1.894 1.845 1.949 2.169 1.831 1.562 | 1.865 1.877 1.982 1.810 1.801 1.781 | 0.983 | 1.001 |
| bursting_hubs | 0.8541 0.8363 0.8520 0.9108 0.8032 0.8104 | 0.8043 0.8231 0.8838 0.8200 0.7865 0.8059 | 0.963 | 0.982 |
| conductances | 0.5253 0.4979 0.5141 0.5906 0.5034 0.4887 | 0.4944 0.5114 0.5474 0.5063 0.4956 0.5055 | 0.994 | 1.006 |
| Geometric mean of each run | 0.9557 0.9319 0.9637 1.0106 0.9001 0.8862 | 0.9237 0.9402 0.9723 0.9357 0.9098 0.9119 | 0.985 | 1.009 |

No model lost 3%. `narrow_learning` and `wide_learning` lost 1 to 2.5% in nearly every turn.
