# What a branch's changes do to the saved state

## The problem

A checkpoint is in the terms of the model that saved it: traces follow from `tau_minus`, pending sums lie on the model's grid, and
spikes in flight are passed through the rows again. A branch knew only its own model. It also knew only the origin's finished model file,
so `--model` lost what `--set` had given: 6,991 spikes for 2,336 in the reported case.

## The origin's values go with the branch

The branch's `model/` keeps the origin's values (`lineage.hpp`), and `BranchItems` rewrites the origin's items as they are loaded. The engine knows
nothing of it. Putting every parameter into each item would have cost all runs, and would not serve checkpoints that exist already.

This rests on one fact: a run never saves at the step that it loaded. So a branch of a branch that has made no step gets the
first origin's values. Machines can disagree on whether that is so, hence both sets are stored and the agreed step picks.

## Input in flight when a gain changes

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Multiply at delivery | Projections share types and rows, so a synapse would need to say which it is of. It would cost models without a gain. |
| Keep the origin's grid | A weight of 100 has a coarse quantum, on which a third of it loses digits. The branch would differ from a run with that gain. |
| Round the pending sums to the new grid | With a gain of 0 that grid holds whole numbers, and a pending 0.1 mV is lost. Counted weights would miscount. |
| A grid for all gains that a projection has ever had | Brunel's network would lose counted weights for good, and deliver three times as slowly. |
| Each neuron keeps the totals, as doubles beside the grid | Chosen. The grid stays a function of the model. A total is added to the exact sum of the new spikes; onto a potential, [before either is rounded](bugs/171-sums-after-a-change-of-gain.md). |

Where the checkpoint has spikes in place of sums, each neuron's old synapses are drawn once more. For `cortex_62k` on 8 workers, a branch of 3 ms took 45.3, 40.7 and
40.5 s of CPU time with a new gain, against 31.7, 40.1 and 35.9 without, in turns on a loaded machine. Peak memory was the same, 4.2 GB.

## A longer tau_plus

It is refused after the first 28 `tau_plus`. Counting forgotten spikes as absent would be alike on all layouts, but not NEST's result. The record could supply
them only where all targets are recorded, and lies on two machines. Keeping more spikes would cost every run for a rare branch.

## Initial values

A changed `V_m` sets the potential, as in NEST. So does one that `--set` names with the origin's own value, since resetting to the start is the usual wish.
Up to 0.7.1 that did not hold with `--model`, since scripts for 0.3.0 had to repeat the origin's overrides there. That exception was [bug 539](bugs/539-repeated-initial-value.md).
