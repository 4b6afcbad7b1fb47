# Bug 2639: passing load moves neurons again and again

**Open.** **Found** by a model that tested 0.10.0 and had not written it.

**How it shows.** Other programs load one of four machines after the other, for 4 s each. The manual promises a move only after 15 s of clear difference, but the first began after 3 s. In 64 s the run moved three times, stood for 13 to 16 s, and did 223,000 and 250,000 steps. With `--shares equal --workers 1` it did 305,000. No result changes.

**Cause.** In `MoveJudge::note`, a move is due as soon as staying has cost as much as moving would. That rule needs neither the 15 s nor the rest between moves.
And the cost of a move is only the guess of `BalancedEngine::build`, which no measured move corrects. Those moves took 2 to 9 s.

**Fix.** None has been tried. It belongs with [2638](2638-each-rank-stops-all-for-its-own-core.md): one judge, which goes by measured pauses.

**Test.** `Shares.ALoadOfFourSecondsMovesNothingHoweverCheapAMoveSeems` is a strict expected failure. It gives the judge the times of such a load.
