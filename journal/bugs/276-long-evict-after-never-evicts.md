# Bug 276: with a long `--evict-after`, the ranks timed out first

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** With `--evict-after 1200`, a dead machine was never evicted. The others exited with 3 after 1,205 s.

**Cause.** Launchers count silence in ticks, and each tick's lateness added up, to 0.25%. The ranks count real time, and allowed only 5 s more.

**Fix.** A late tick is made up for. And the timeout is at least 2% longer than `--evict-after`, for the times that a launcher gets no core.

**Test.** `Agreement.LateTurnsDoNotAddUpInALongWait`.
