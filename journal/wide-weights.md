# Wide weights: a sum stays in one double while that is exact

## The problem

0.5.1 was up to seven times slower than 0.4.0 on learning models with lognormal weights, with equal records. Only narrow
models had been timed. `SumBlock::add_fine` had over 40% of the profile.

The grid of a model is fixed before it runs. Its first plane must hold 65,536 large weights, where *large* is the 99.9%
quantile, times 16 for learning. That leaves 53 − 16 − 4 = 33 bits below a large weight, and a float32 needs 24 of them.
So every weight under a 512th of the large one had digits in the second plane, and with the spare digits that the grid
gives to its limit, that was most weights of a wide distribution. 0.4.0 had two planes and a fast path for them. To keep all
digits of a weight that has fallen far, 0.5.0 gave every plastic model four or five, down to 2^-126. The fast path asked
for exactly two. Each delivery then went through all planes, and each step added all of them up.

## The options

| Option | Outcome |
| --- | --- |
| Bring back the path for two planes, and list the cells that need more | Not built for float32 weights. Two cells for each delivery, twice the cache and a pass to add up: 0.4.0's cost at best. It is what given doubles use now. |
| A finer first plane, with a carry when a sum grows | Not built. It needs a guess at the usual weight, which learning moves. |
| The processor's sticky flag for inexact results, read after a batch | Not built at first, since a batch could not be undone. [It has since been added](cliffs.md#the-gains-of-071), with a log of the old sums. |
| **Add the whole weight, and check that this addition was exact** | Built. |

A cell gets 5 to 50 deliveries in a step, not 65,536. A double holds their sum exactly unless it is 2^29 times the smallest of
them. The check is two subtractions and two comparisons, and needs no knowledge of the weights. A cell that fails it has its
digits dealt out to the planes as before, and is listed in its row. So a tiny or huge weight costs only its own cell. A row with many
listed cells is added up whole, with vectors, and planes without digits are skipped.

That check cost narrow plastic models 3 to 6%: `narrow_learning` took 1.55 (1.50–1.57) where 0.5.1 has 1.43 (1.40–1.47). So a block first checks only
that a weight is large enough for the first plane, and turns to the other check for good once a row has many listed cells. That gave 1.46 (1.39–1.52).

Weights that stay doubles, onto `iaf_psc_delta`, never fit one plane. They use the first two, and only digits beyond those
list a cell. Before, a plastic one visited all planes.

A checkpoint must not depend on the layout, so a save first normalises each sum.

## A wrong guess: any exact method gives the same total

The planes of a cell now depend on the order of its deliveries, so the total must be a function of the sum's value alone.
The first version rounded it correctly. 0.5.1 adds the planes with two doubles, and that was thought to differ once in 2^50 sums.

It differed in a sample of 6 of 130 models with weights from 1e-31 to 1e15. With float32 terms that far apart, a tie is common,
and a digit more than 106 bits down decides it under correct rounding, but not with two doubles. Records must stay, so
`SumGrid::add_up` now defines a total in that way: the sum is rounded to two doubles, and then to one. The seven models that
had differed give 0.5.1's samples again.

## Gain

[The cliffs](cliffs.md) has the whole runs. On one core, the add takes about 1.8 ns, with the reading of the queue.
