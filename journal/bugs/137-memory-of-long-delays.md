# Bug 137: with delays of a second, `by-source` took four times the memory, and `plan` was far off

**Found by** the model that tested the engine of 0.4.0, after an earlier record.

**How it showed.** 561 MB by source and 132 MB by target, for which `plan` said 1,450 and 102 MB.

**Cause.** Each worker held a chunk of over 1 kB in every open queue, mostly for a few items. The plan counted windows that no delay reaches, and not the lanes themselves.

**Fix.** Where there are more than 125,000 lanes, chunks shrink, down to 320 bytes. The run now takes 284 and 127 MB, and `plan` says 293 and 125 MB. By source still takes twice
as much here, since a lane for each worker is what spares appending an atomic instruction; `auto` does not choose it where that matters.

**Test.** `test_long_delays_take_what_is_planned_under_either_sharing`. By source, a run on few cores takes only 170 MB, so the test bounds that plan by the other sharing's run.
`Plan.SharesNoRowsWhereVeryLongDelaysWouldScatterTheQueues` now expects the smaller forecast.
