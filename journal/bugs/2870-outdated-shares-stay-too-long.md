# Bug 2870: outdated shares stay too long

**Open.** **Found** by the model that wrote [the judge](../one-judge.md), with `bench/shares/loads.py --load wandering`. It is what is left of [2639](2639-passing-load-moves-neurons.md).

**How it shows.** One of four machines is slow, and another each minute. Runs of 156 s did 0.92, 0.95 and 0.99 of the steps of `--shares equal`. Made-up machines lose up to 6% in ten minutes, if the slowness ends just as the first move does. No result changes.

**Cause.** After a move, the other machines have more neurons, so the next slow one costs more than it would with equal shares. The next move needs a longer stretch than the first, and a return needs budget for two moves.

**Fix.** Making the first move wait for 80 s kept all made-up cases of 16 machines within 5%. But it costs a machine that stays slow a minute of its gain, and an early move is the cheapest, so it was undone.
A quicker return to equal shares, which are no guess, was not tried.

**Test.** `MoveJudge.ASlownessThatEndsWithTheFirstMoveCostsAtMostFivePercent` is a strict expected failure.
