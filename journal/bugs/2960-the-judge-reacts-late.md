# Bug 2960: the judge reacts late

**Open.** **Found** by a model that compared the tests of [the one judge](../one-judge.md) with those of 0.11.0, and had written neither.

**How it shows.** A slow machine sheds its neurons much later than in 0.11.0, above all if a move is dear. A recovered machine or core also gets its work back later. No result changes.
These are the seconds until the decision, on made-up machines:

| Case | A move costs | 0.11.0 | Its test allowed | Now |
| --- | ---: | ---: | ---: | ---: |
| One of 2 takes twice as long | 100 | 24 | 60 | 479 |
| One of 2 becomes much slower, after ten minutes of a small loss | 200 | 16 | 24 | 738 |
| Two of the target's 64 take 3.6 times as long | 35, after 90 of sending | 20 | 20 | 297 |
| Two of 8 take about twice as long, among lesser differences | 100 | 20 | 40 | 381 |
| One of 4 has recovered | 2 | 8 | 54 | 82 |
| One of 16 has recovered | 2 | 38 | 126 | 82 |
| The same again, after a second spell that began 126 s after the first had ended | 2 | 38 | 126 | 234 |
| One of 64 has recovered | 2 | 155 | 414 | 225 to 240 |
| Four equal machines have uneven shares | 2 | 21 | 60 | 82 |
| A core of one machine becomes busy | 2 | 6 | 6 | 14 |
| That core is free again | 2 | 31 | 32 | 77 |

The old judge took one figure for a period, and the new one takes samples of intervals, so their made-up machines are not quite the same. In the second row, a slowness of 1.33 became 2.67 then, and 1.2 becomes 4 now.
For returns and uneven shares, an old period counts as a second. The old times of cores are those that its test pinned.

Four tests of real processes now stop their slow rank for 98% of the time, and take 21 to 25 s each. With their former, milder loads they still passed, but took 51 to 172 s, in one run on a crowded computer.

On [16 real machines](../halving-the-full-size-run.md#two-slow-machines), two runs moved 80 s after two machines had become slow. A third had not moved after 285 s, and went at half its pace.

**Cause.** It is the design. A difference must have lasted for so long that a move would have repaid itself, and a stretch of under 80 s counts for little.
0.11.0 also had a quick rule, which moved for a clear difference whatever that cost. It went with the mend of [2639](2639-passing-load-moves-neurons.md).
A return that is soon undone has not earned its cost, so the next one waits longer.

**Fix.** None was tried. A quick rule would have to keep a slow machine that changes every minute within 5% of equal shares, and the journal of the judge tells how earlier moves failed at that.

**Test.** The eight tests of `LateJudge` are strict expected failures. Each also fails if the judge gets later still.
