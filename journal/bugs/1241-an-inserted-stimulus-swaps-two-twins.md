# Bug 1241: an inserted stimulus swaps two twins

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it shows.** The origin has two equal stimuli without names, and `--set` gives the second another rate. A branch's file puts a new stimulus before them. The first twin now gets that rate, and each gets the other's noise. A further `--set` by position then hits the wrong one.

**Cause.** Equal sections at one position are paired first. That gave the first twin the past of the second, which had stood there. Both looked unedited, so neither was in doubt.

**Fix.** `pair_heirs` keeps equal sections in their order. Only asking would have left the noise swapped, also where the origin has no `--set`. If a new twin stands before the one that kept its place, then place and order disagree, and `branch` asks.
A new branch with such an edit has other spikes than in 0.8.1. One that 0.8.1 began keeps its pairing when its command is repeated with `--resume`.

**Test.** `TwinsKeepTheirOrderWithTheirOverridesAndNoise` and `ATwinIsInDoubtIfItsPlaceAndItsOrderDisagree` in `tests/model/inheritance_test.cpp`, and the second sweep of drawn edits there.
