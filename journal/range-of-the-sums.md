# The range of the sums follows the weights that can occur

## The problem

The [grid of the sums](exact-sums.md) came from the usual sizes of the initial weights: from the 0.1% quantile to the 99.9% one, times 16 for learning. Rare small weights were rounded ([574](bugs/574-small-static-weights.md)),
and weights that learned up to `Wmax` stopped the run ([626](bugs/626-bounded-weights-stop-a-run.md)). Scripts and the manual used `gain` to widen the range, which gave wrong weights ([537](bugs/537-hidden-gain.md)) or no room ([627](bugs/627-weight-set-from-zero.md)).
But checkpoints name that grid's planes, and its quantum decides the bits of static weights.

## The options

The last was built first, and the one before it was added for weights without a bound.

| Option | Verdict |
| --- | --- |
| Feed `Wmax` into the old formula | The quantum moves with the range, so right models would change their bits, and their stored sums would be misread. |
| Planes for all of float32's range in every learning model | About twice the memory for sums, and a second check beside each delivery. |
| Widen after an overflow, and go back to the last checkpoint | Alone, it would repeat steps also where the range is known. It was expected to need a new kind of recovery, but the end of an epoch does it. |
| Keep the old grid as the *plain* one, and give the sums other planes only where it is too narrow | A total depends only on the sum's value, so other planes change no bit. |

## The design

- The limit rises if it cannot hold 65,536 weights of a projection's *range*. That is `Wmax` unless learning is frozen, or more if the past asks for it.
- The past is a stored fact. A script's log shows every weight that was set and every earlier `Wmax`. A branch keeps its origin's ranges in `saved-with.toml`, and multiplies them by its gain or rescale.
- A script's engine is built anew when the limit rises. Its pending sums stay exact, whereas a new gain rounds them. A set weight gets 16 times its size, so rising values need few builds.
  The reference takes the widest range from the start, so every comparison with it also checks that the range changes no result.
- The quantum falls if a static distribution or expression can give a weight with finer digits. The first plane stays, so [only such a weight's cell](wide-weights.md) uses another.
- A stored sum's key keeps the plain grid's number of bits, and a reader deals the parts out anew. So the format is the same, and no checkpoint needs a conversion.
- Whether a branch keeps its pending input as rounded totals still depends on the plain grid, since that choice shows in last digits.

## The cost

Seconds for 400 ms of 10 million synapses from parrots at 20 Hz, on one thread. Each is the least of five runs in turns, with the median in brackets. The machine had a load of about 50 on 32 cores, so small differences mean nothing. All five records were equal in both.

| Weights | 0.7.1 | Now | Planes |
| --- | --- | --- | --- |
| Static, normal with a std of 10% | 0.169 (0.211) | 0.167 (0.210) | As before |
| Static, uniform from 0 | 0.138 (0.182) | 0.150 (0.221) | Finer. The peak memory rose from 79.2 to 80.7 MB. |
| `stdp_synapse`, near 0.5 with `Wmax` 100 | 0.81 (0.99) | 0.76 (0.80) | |
| The same with `Wmax` 1e9 and a tiny `lambda` | 0.80 (0.96) | 1.03 (1.10) | Wider |
| Likewise, as doubles onto `iaf_psc_delta` | 6.2 (9.7) | 5.4 (12.9) | Wider |

## Weights without a bound

`stdp_pl_synapse_hom` has no bound. Its sums begin with room for 65,536 weights of 16 times the initial size, or of 16 if that is more.
The rule's fixed point, `alpha` to the power of 1/(`mu` − 1), would be a guess, and near `mu` = 1 it would slow down models that never get there.

- In a model that learns, the first overflow ends the epoch. The next builds all engines with room for any float32, and recovers as after a fault. Only a second overflow stops the run.
- A sum overflows when it is delivered, and its neuron notices that later. So a save looks at the pending sums too, and ends the epoch before an inexact one is saved.
- Nothing about this is stored. A later command begins narrow, and repeats the steps up to its first overflow. The widest sums' memory is not in the plan.
- The reference, `verify` and a branch's reading of its origin's input always take the widest sums.

## What remains

A sum that an earlier release saved after its overflow [still stops the run](bugs/771-old-overflowed-sum.md), also [on another grid](bugs/910-overflowed-sum-of-another-grid.md).
For drawn weights, the limit holds 65,536 of the 99.9% quantile, and at least four of the largest possible draw.
