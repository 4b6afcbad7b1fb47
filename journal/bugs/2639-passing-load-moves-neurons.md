# Bug 2639: passing load moves neurons again and again

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Other programs load one of four machines after the other, for 4 s each. The manual promises a move only after 15 s of clear difference, but the first began after 3 s. In 64 s the run moved three times, stood for 13 to 16 s, and did 223,000 and 250,000 steps. With `--shares equal --workers 1` it did 305,000. No result changes.

**Cause.** In `MoveJudge::note`, a move is due as soon as staying has cost as much as moving would. That rule needs neither the 15 s nor the rest between moves.
And the cost of a move is only the guess of `BalancedEngine::build`, which no measured move corrects. Those moves took 2 to 9 s.

**Fix.** [One rule](../one-judge.md) takes the place of three. No stretch of under 15 s counts, and a difference must show at both of its ends. A measured move takes the place of the guess, and all but the first take at most 5% of the time.

**Test.** `MoveJudge.ALoadOfSomeSecondsMovesNothingHoweverCheapAMoveSeems` was the expected failure, and now has loads that take turns too. `MovesButTheFirstTakeAtMostFivePercentWhateverWasGuessed` covers the cost.
On real processes, the finder's load now gave 208,000 steps and no stop, as did `--shares equal --workers 1`. Release 0.11.0 moved twice, and did 189,000 (one run each).
